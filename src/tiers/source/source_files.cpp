#include "tiers/source/source_files.h"

#include "base/sabotage.h"
#include "base/scope.h"

namespace upwell {
namespace {

constexpr Duration kSourceTimeout = 60s;

}  // namespace

Status SourceChanged(const std::string& path) {
  return Error(Code::kDataLoss,
               "{} has changed since it was attached; attach it again or, if it was only moved, "
               "copied back or "
               "given another owner or mode, run `upwell attach --refresh`",
               path);
}

Status SourceGone(const std::string& path) {
  return Error(Code::kDataLoss,
               "the attached file {} has gone; mount it, or put it back and run `upwell attach "
               "--refresh`",
               path);
}

Status SourceDamaged(const std::string& path, std::string_view why) {
  return Error(Code::kDataLoss,
               "a chunk in the attached file {} is damaged: {}; restore it, and attach it again",
               path, why);
}

Status SourceOversized(const std::string& path, std::uint64_t size_bytes, std::int64_t most_bytes) {
  return SourceDamaged(path, fmt::format("it takes {} bytes, but its cells need at most {}",
                                         size_bytes, most_bytes));
}

bool PinnedPart::Pins(const SourceStat& file) const {
  const auto kept = [&](std::string_view pin) {
    return file.changed_ns < vouched_at_ns ? pin.substr(0, pin.find('@')) : pin;
  };
  return kept(file.entry.pin) == kept(part->pin());
}

std::int64_t PinnedPart::ChangedNs(const SourceStat& stat) const {
  return stat.changed_ns < vouched_at_ns ? std::min(stat.modified_ns, stat.changed_ns)
                                         : stat.changed_ns;
}

Task<Result<SourceBytes>> SourceFiles::ReadBelow(std::string folder, std::string name,
                                                 std::int64_t offset, std::int64_t size) {
  return Count(folder + "/" + name, store_.ReadBelow(folder, name, offset, size));
}

Task<Result<SourceBytes>> SourceFiles::Count(std::string path, Task<Result<SourceBytes>> reading) {
  const MonotonicTime began = Now();
  auto answer = co_await Within(began + kSourceTimeout, std::move(reading));
  if (!answer) co_return Error(Code::kUnavailable, "the attached file {} does not answer", path);
  Result<SourceBytes> read = *std::move(answer);
  if (read.code() == Code::kPermissionDenied)
    co_return Status(Code::kDataLoss, read.status().message());
  UPWELL_CO_TRY(read);
  read_bytes_ += std::ssize(read->bytes);
  if (!read->bytes.empty()) on_read_(std::ssize(read->bytes), Now() - began);
  co_return read;
}

Task<Result<Bytes>> SourceFiles::ReadPinned(PinnedPart part, std::int64_t offset,
                                            std::int64_t size) {
  const std::string& path = part->path();
  auto read = co_await Count(path, store_.Read(path, offset, size));
  UPWELL_CO_TRY(read);
  if (read->stat.missing()) co_return SourceGone(path);
  if (!part.Pins(read->stat) && !Sabotaged("ignore-source-pin")) co_return SourceChanged(path);
  if (std::ssize(read->bytes) != size) co_return SourceDamaged(path, "the file ends within it");
  co_return std::move(read->bytes);
}

}  // namespace upwell
