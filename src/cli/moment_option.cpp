#include "cli/moment_option.h"

#include <absl/strings/numbers.h>
#include <absl/time/civil_time.h>
#include <absl/time/time.h>

#include "base/status.h"
#include "host/services/open_archive.h"

namespace upwell {
namespace {

constexpr absl::CivilSecond kUnixEpoch(1970);

using Period = std::pair<absl::Time, absl::Time>;

template <typename Unit>
std::optional<Period> PeriodOf(const std::string& text) {
  Unit unit;
  if (!absl::ParseCivilTime(text, &unit)) return std::nullopt;
  // The parser would carry February 30 over into March.
  if (absl::FormatCivilTime(unit) != text) return std::nullopt;
  return Period(absl::FromCivil(unit, absl::UTCTimeZone()),
                absl::FromCivil(unit + 1, absl::UTCTimeZone()));
}

std::optional<Period> PeriodOfTime(std::string text) {
  std::ranges::replace(text, ' ', 'T');
  const std::size_t clock = text.find('T');
  std::int64_t ahead_s = 0;
  if (const std::size_t zone = text.find_first_of("+-", clock); zone != std::string::npos) {
    absl::Time epoch_there;
    if (!absl::ParseTime("%Y %Ez", "1970 " + text.substr(zone), &epoch_there, nullptr)) return {};
    ahead_s = -absl::ToUnixSeconds(epoch_there);
    text.resize(text[zone - 1] == 'T' ? zone - 1 : zone);  // That was a space.
  } else if (text.ends_with('Z')) {
    text.pop_back();
  }
  const std::size_t fraction = text.find_last_not_of("0123456789");
  const bool has_fraction = fraction < text.size() - 1 && std::ranges::count(text, ':') == 2 &&
                            (text[fraction] == '.' || text[fraction] == ',');
  auto period = PeriodOf<absl::CivilSecond>(has_fraction ? text.substr(0, fraction) : text);
  if (!period) period = PeriodOf<absl::CivilMinute>(text);
  if (!period) period = PeriodOf<absl::CivilDay>(text);
  if (!period) return std::nullopt;
  absl::Duration into;
  if (has_fraction) absl::ParseDuration("0." + text.substr(fraction + 1) + "s", &into);
  return Period(period->first + into - absl::Seconds(ahead_s),
                period->second - absl::Seconds(ahead_s));
}

Result<BackupMoment> ChooseMoment(const std::vector<BackupMoment>& moments, const std::string& at) {
  std::uint64_t version = 0;
  const bool is_version = absl::SimpleAtoi(at, &version);
  UPWELL_LET(period, is_version ? Period() : ParsePeriod(at));
  const std::int64_t by_unix_s = absl::ToUnixSeconds(period.second) - 1;
  const BackupMoment* undated = nullptr;  // Unless an older one is too late, it may be the one.
  for (const BackupMoment& moment : moments) {
    if (is_version) {
      if (Raw(moment.version) == version) return moment;
    } else if (moment.made_unix_s == 0) {
      undated = &moment;
    } else if (moment.made_unix_s > by_unix_s) {
      undated = nullptr;
    } else if (undated == nullptr) {
      return moment;
    }
  }
  if (undated != nullptr) {
    return Error(Code::kNotFound,
                 "it does not know whether its moment {} was made by {}; give a version from "
                 "`upwell backup --list`",
                 Raw(undated->version), at);
  }
  return Error(Code::kNotFound, "it keeps no moment {} {}; `upwell backup --list` shows them",
               is_version ? "of version" : "made by", at);
}

}  // namespace

Result<Period> ParsePeriod(const std::string& at) {
  if (const auto period = PeriodOfTime(at)) return *period;
  return Error(Code::kInvalidArgument,
               "{:?} is not a moment; give a version, or a time in UTC such as 2027-01-05T06:00",
               at);
}

std::string FormatUtc(std::chrono::system_clock::time_point time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", absl::FromChrono(time), absl::UTCTimeZone());
}

Task<Result<OpenedMoment>> OpenMoment(HostRuntime& runtime, const Arguments& arguments,
                                      std::string key) {
  UPWELL_CO_LET(archive, OpenArchive(runtime, arguments.at(key)));
  UPWELL_CO_LET(moments, co_await ListMoments(runtime, *archive));
  UPWELL_CO_LET(moment, arguments.contains("at") ? ChooseMoment(moments, arguments.at("at"))
                                                 : Result<BackupMoment>(moments.front()));
  co_return OpenedMoment{moment, AsOf(std::move(archive), moment.taken_at)};
}

std::string TimeOf(const BackupMoment& moment) {
  if (moment.made_unix_s == 0) return "";
  return absl::FormatCivilTime(kUnixEpoch + moment.made_unix_s) + "Z";
}

std::string ToString(const BackupMoment& moment) {
  return fmt::format("version {}{}{}", Raw(moment.version),
                     moment.made_unix_s == 0 ? "" : ", backed up at ", TimeOf(moment));
}

}  // namespace upwell
