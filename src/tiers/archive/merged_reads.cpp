#include "tiers/archive/merged_reads.h"

#include <algorithm>

#include "base/units.h"

namespace upwell {
namespace {

// Larger requests gain little, and their first blocks would wait for their last.
constexpr std::int64_t kMaxMergedBytes = 2 * kMiB;
// A long read asks for its next blocks one by one, as it finishes with earlier ones.
constexpr Duration kGatheringTime = 2ms;

}  // namespace

Task<Result<Bytes>> MergedReads::Get(std::string object, std::int64_t offset,
                                     std::int64_t size_bytes) {
  const auto [entry, is_new] = objects_.try_emplace(object);
  Object& state = entry->second;
  if (state.waiting.empty()) tasks_.Spawn(Dispatch(object, is_new ? 0ms : kGatheringTime));
  const Wanted wanted = state.waiting.emplace_back(Wanted{offset, size_bytes});
  co_await wanted.bytes.Wait();
  if (const std::optional<Bytes>& bytes = wanted.bytes.value()) co_return *bytes;
  co_return co_await get_(std::move(object), offset, size_bytes);
}

Task<> MergedReads::Dispatch(std::string object, Duration delay) {
  co_await Sleep(delay);
  Object& state = objects_.at(object);
  std::vector<Wanted> waiting = std::exchange(state.waiting, {});
  std::ranges::sort(waiting, {}, &Wanted::offset);
  Scope runs;
  for (auto first = waiting.begin(), last = first; first != waiting.end(); first = last) {
    for (std::int64_t end = first->offset;
         last != waiting.end() && last->offset == end && end - first->offset < kMaxMergedBytes;) {
      end += (last++)->size_bytes;
    }
    runs.Spawn(ReadRun(object, {first, last}));
  }
  ++state.dispatches;
  co_await runs.Join();
  // The readers of this round are about to ask for more.
  co_await Sleep(kGatheringTime);
  if (--state.dispatches == 0 && state.waiting.empty()) objects_.erase(object);
}

Task<> MergedReads::ReadRun(std::string object, std::vector<Wanted> run) {
  const std::int64_t start = run.front().offset;
  const std::int64_t size_bytes = run.back().offset + run.back().size_bytes - start;
  std::optional<Result<Bytes>> read;
  if (run.size() > 1) read = co_await Within(Now() + timeout_, get_(object, start, size_bytes));
  const bool whole = read && read->ok() && std::ssize(**read) == size_bytes;
  for (const Wanted& wanted : run) {
    // A slice would keep the whole run in memory.
    wanted.bytes.Set(whole ? std::optional(Bytes::Copy(
                                 (*read)->span().subspan(wanted.offset - start, wanted.size_bytes)))
                           : std::nullopt);
  }
}

}  // namespace upwell
