#include "node/archive/archive_names.h"

#include <boost/endian/conversion.hpp>
#include <charconv>

#include "base/scope.h"
#include "base/status.h"

namespace upwell {
namespace {

constexpr std::size_t kChecksumBytes = 8;

}  // namespace

std::string RecoveryPointName(Version taken_at) {
  return fmt::format("{}{:020}", kRecoveryFolder, Raw(taken_at));
}

std::array<std::string, 2> RecoveryPointCopies(Version taken_at) {
  return {RecoveryPointName(taken_at), RecoveryPointName(taken_at) + ".copy"};
}

std::optional<Version> ParseRecoveryPointName(const std::string& name) {
  std::uint64_t number = 0;
  std::from_chars(name.data() + kRecoveryFolder.size(), name.data() + name.size(), number);
  if (std::ranges::count(RecoveryPointCopies(Version{number}), name) == 0) return std::nullopt;
  return Version{number};
}

Task<Status> PutRecoveryPoint(Archive& archive, Version taken_at, Bytes object) {
  const auto names = RecoveryPointCopies(taken_at);
  co_return co_await ForEach(names.size(), names.size(),
                             [&](std::size_t i) { return archive.Put(names[i], {object}); });
}

Task<Status> RemoveRecoveryPoints(Archive& archive, Version first, Version stop) {
  const auto points = co_await archive.List(std::string(kRecoveryFolder));
  UPWELL_CO_TRY(points);
  for (const ObjectEntry& point : *points) {
    const std::optional<Version> taken_at = ParseRecoveryPointName(point.name);
    if (!taken_at || *taken_at < first || *taken_at >= stop) continue;
    UPWELL_CO_TRY(co_await archive.Remove(point.name));
  }
  co_return Status();
}

Bytes EncodeRecoveryPoint(const LogState& state) {
  std::string text = Encode(state).SerializeAsString();
  std::array<unsigned char, kChecksumBytes> checksum{};
  boost::endian::store_little_u64(checksum.data(), Checksum(text));
  text.append(checksum.begin(), checksum.end());
  return Bytes::Copy(text);
}

bool IsSoundRecoveryPoint(const Bytes& object) {
  if (object.size() < kChecksumBytes) return false;
  const std::string_view text = object.text().substr(0, object.size() - kChecksumBytes);
  const auto* checksum = reinterpret_cast<const unsigned char*>(text.data() + text.size());
  return boost::endian::load_little_u64(checksum) == Checksum(text);
}

Result<LogState> DecodeRecoveryPoint(const Bytes& object) {
  pb::State state;
  if (!IsSoundRecoveryPoint(object) ||
      !state.ParseFromArray(object.data(), static_cast<int>(object.size() - kChecksumBytes))) {
    return Error(Code::kDataLoss, "the recovery point is damaged");
  }
  return Decode(state);
}

}  // namespace upwell
