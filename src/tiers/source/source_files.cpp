#include "tiers/source/source_files.h"

#include "base/sabotage.h"
#include "base/scope.h"

namespace upwell {
namespace {

constexpr Duration kSourceTimeout = 60s;
// Linux stamps files from a clock that lags by up to 10 ms.
constexpr Duration kStampLag = 20ms;
constexpr std::size_t kFractionDigits = 9;
constexpr int kHalfStampBits = 32;

template <typename T>
Task<Result<T>> AskSource(std::string path, Task<Result<T>> call) {
  auto answer = co_await Within(Now() + kSourceTimeout, std::move(call));
  if (!answer) co_return Error(Code::kUnavailable, "the attached file {} does not answer", path);
  if (answer->code() != Code::kPermissionDenied) co_return *std::move(answer);
  co_return Error(Code::kDataLoss, "{}{}", kSourceRefuses, answer->status().message());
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

// Its upper half leaves out the fraction of a second.
Stamp StampOf(std::string_view pin) {
  if (pin.empty()) return 0;
  const std::string_view exact = pin.substr(0, pin.find('@'));
  const bool has_time = exact.size() < pin.size() && exact.size() > kFractionDigits;
  const std::string_view coarse = exact.substr(0, exact.size() - (has_time ? kFractionDigits : 0));
  return Checksum(coarse) << kHalfStampBits | Checksum(exact) >> kHalfStampBits;
}

bool HasStamp(const SourceStat& file, Stamp stamp) {
  const bool is_cut =
      Duration(file.modified_ns) % 1s == 0s && file.entry.pin.find('@') != std::string::npos;
  return (StampOf(file.entry.pin) ^ stamp) >> (is_cut ? kHalfStampBits : 0) == 0;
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

Task<Result<Bytes>> SourceFiles::ReadPinned(PinnedPart part, std::int64_t offset,
                                            std::int64_t size) {
  const std::string& path = part->path();
  auto read = co_await Read(path, offset, size);
  UPWELL_CO_TRY(read);
  if (read->stat.missing()) co_return SourceGone(path);
  if (!part.any_stamp && !HasStamp(read->stat, StampOf(part->pin())) &&
      !Sabotaged("ignore-source-pin")) {
    co_return SourceChanged(path);
  }
  if (std::ssize(read->bytes) != size) co_return SourceDamaged(path, "the file ends within it");
  co_return std::move(read->bytes);
}

}  // namespace upwell
