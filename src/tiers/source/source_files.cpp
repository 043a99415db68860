#include "tiers/source/source_files.h"

#include "base/sabotage.h"
#include "base/scope.h"

namespace upwell {
namespace {

constexpr Duration kSourceTimeout = 60s;

template <typename T>
Task<Result<T>> Await(const std::string& path, Task<Result<T>> call) {
  auto result = co_await Within(Now() + kSourceTimeout, std::move(call));
  if (!result) co_return Error(Code::kUnavailable, "the attached file {} does not answer", path);
  if (result->code() == Code::kPermissionDenied)
    co_return Status(Code::kDataLoss, result->status().message());
  co_return *std::move(result);
}

}  // namespace

Status SourceChanged(const std::string& path) {
  return Error(Code::kDataLoss, "{} has changed since it was attached; attach it again", path);
}

Status SourceGone(const std::string& path) {
  return Error(Code::kDataLoss,
               "the attached file {} has gone; mount it or put it back, or attach the rest again",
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

Task<Result<SourceBytes>> SourceFiles::ReadBelow(std::string folder, std::string name,
                                                 std::int64_t offset, std::int64_t size) {
  return Count(folder + "/" + name, store_.ReadBelow(folder, name, offset, size));
}

Task<Result<SourceBytes>> SourceFiles::Count(std::string path, Task<Result<SourceBytes>> reading) {
  const MonotonicTime began = Now();
  auto read = co_await Await(path, std::move(reading));
  UPWELL_CO_TRY(read);
  read_bytes_ += std::ssize(read->bytes);
  if (!read->bytes.empty()) on_read_(std::ssize(read->bytes), Now() - began);
  co_return read;
}

Task<Result<std::vector<SourceStat>>> SourceFiles::Stat(std::vector<std::string> paths) {
  co_return co_await Await(paths.front(), store_.Stat(paths));
}

Task<Result<Bytes>> SourceFiles::ReadPinned(std::string path, std::string pin, std::int64_t offset,
                                            std::int64_t size) {
  auto read = co_await Count(path, store_.Read(path, offset, size));
  UPWELL_CO_TRY(read);
  if (read->stat.missing()) co_return SourceGone(path);
  if (read->stat.entry.pin != pin && !Sabotaged("ignore-source-pin")) co_return SourceChanged(path);
  if (std::ssize(read->bytes) != size) co_return SourceDamaged(path, "the file ends within it");
  co_return std::move(read->bytes);
}

}  // namespace upwell
