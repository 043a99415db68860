#include "tiers/source/source_files.h"

#include "base/sabotage.h"
#include "base/scope.h"
#include "base/status.h"

namespace upwell {
namespace {

constexpr Duration kSourceTimeout = 60s;
// Linux stamps files from a clock that lags by up to 10 ms.
constexpr Duration kStampLag = 20ms;
constexpr std::size_t kFractionDigits = 9;
// The bits of a stamp that leave out the change time, and also the fraction of a second.
constexpr Stamp kModifiedBits = ~Stamp{0} << 24;
constexpr Stamp kSecondsBits = ~Stamp{0} << 40;

template <typename T>
Task<Result<T>> AskSource(std::string path, Task<Result<T>> call) {
  auto answer = co_await Within(Now() + kSourceTimeout, std::move(call));
  if (!answer) co_return Error(Code::kUnavailable, "the attached file {} does not answer", path);
  if (answer->code() != Code::kPermissionDenied) co_return *std::move(answer);
  const bool may_be_whole = answer->status().cause() == Cause::kNoAccess;
  co_return Status(may_be_whole ? Code::kUnavailable : Code::kDataLoss,
                   "the source refuses: " + answer->status().message(), Cause::kSourceRefuses);
}

}  // namespace

Status SourceChanged(const std::string& path) {
  return Error(Code::kDataLoss,
               "{} has changed since it was attached; put it back with its modification time, or "
               "attach it again with --replace",
               path);
}

Status SourceGone(const std::string& path) {
  return Error(Code::kDataLoss,
               "the attached file {} has gone; mount it, or put it back with its modification time",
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

Stamp StampOf(std::string_view pin) {
  if (pin.empty()) return 0;
  const std::string_view exact = pin.substr(0, pin.find('@'));
  const bool has_time = exact.size() < pin.size() && exact.size() > kFractionDigits;
  const std::string_view coarse = exact.substr(0, exact.size() - (has_time ? kFractionDigits : 0));
  return (Checksum(coarse) & kSecondsBits) | (Checksum(exact) & kModifiedBits & ~kSecondsBits) |
         (Checksum(pin) & ~kModifiedBits);
}

Status PinnedPart::Check(const SourceStat& file, Stamp stamp) const {
  const std::string& path = file.entry.name;
  const Stamp differences = StampOf(file.entry.pin) ^ stamp;
  if (differences == 0 || any_stamp) return {};
  if (file.missing()) return SourceGone(path);
  const bool is_cut =  // As by tar.
      Duration(file.modified_ns) % 1s == 0s && file.entry.pin.find('@') != std::string::npos;
  if ((differences & (is_cut ? kSecondsBits : kModifiedBits)) != 0) return SourceChanged(path);
  if (file.changed_ns < vouched_at_ns) return {};
  return Error(Code::kDataLoss,
               "{} has changed under its old size and modification time, before the nodes had a "
               "checksum of these cells. If it was only moved, linked or given another owner or "
               "mode, run `upwell attach --refresh --trust-times`; if not, --replace",
               path);
}

Task<> OutwaitStamp(SourceStat file) {
  if (file.missing() || !file.is_recent()) co_return;
  co_await Sleep(kStampLag + (Duration(file.changed_ns) % 1s == 0s ? 1s : 0s));
}

Task<Result<SourceStat>> SourceFiles::Stat(std::string path) {
  return AskSource(path, store_.Stat(path));
}

Task<Result<SourceBytes>> SourceFiles::Read(std::string path, std::int64_t offset,
                                            std::int64_t size) {
  const MonotonicTime began = Now();
  auto read = co_await AskSource(path, store_.Read(path, offset, size));
  UPWELL_CO_TRY(read);
  read_bytes_ += std::ssize(read->bytes);
  if (!read->bytes.empty()) on_read_(std::ssize(read->bytes), Now() - began);
  co_return read;
}

Task<Result<SourceBytes>> SourceFiles::ReadPinned(PinnedPart part, std::int64_t offset,
                                                  std::int64_t size) {
  const std::string& path = part->path();
  UPWELL_CO_LET(read, co_await Read(path, offset, size));
  if (!Sabotaged("ignore-source-pin")) UPWELL_CO_TRY(part.Check(read.stat, StampOf(part->pin())));
  if (std::ssize(read.bytes) != size) co_return SourceDamaged(path, "the file ends within it");
  co_return std::move(read);
}

}  // namespace upwell
