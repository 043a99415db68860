#include "node/read/hot_sources.h"

#include <absl/cleanup/cleanup.h>

namespace upwell {
namespace {

// Further fetches wait. With every helper's window full, a member's link stays busy.
constexpr std::int64_t kWindowBytes = 256 * kKiB;
constexpr std::size_t kMaxArrays = 4096;
// For a member that answers probes but not the request, as when one connection is dead.
constexpr int kLongestWaitTimeouts = 4;

}  // namespace

Task<Result<HotSources::Fetched>> HotSources::Fetch(const Layout& layout, const ChunkKey& chunk,
                                                    const pb::FetchImagesRequest& request) {
  const ShardId shard = layout.ShardOf(chunk);
  if (request.images(0).held() || !WasJustWritten(shard, chunk)) {
    co_return co_await Ask(log_.state().shard(shard).Owner(), request);
  }
  const std::int64_t bytes = layout.chunk_bytes();
  const MemberId source = co_await AwaitRoom(shard, bytes);
  coming_bytes_[source] += bytes;
  const absl::Cleanup arrive = [&] {
    if ((coming_bytes_[source] -= bytes) == 0) coming_bytes_.erase(source);
    arrived_.NotifyAll();
  };
  co_return co_await Ask(source, request);
}

void HotSources::OnCommit(const CommittedWrite& write) {
  if (last_written_.size() >= kMaxArrays) last_written_.clear();
  for (const auto& [array, box, id, number] : write.parts) {
    const Layout& layout = *array->layout;
    const std::int64_t step =
        (box[layout.order_dim].stop - 1) / layout.chunk_shape[layout.order_dim];
    last_written_[layout.array] = {static_cast<std::uint32_t>(step), write.version};
  }
}

// The writers may have begun the step after it.
bool HotSources::WasJustWritten(ShardId shard, const ChunkKey& chunk) const {
  const auto last = last_written_.find(chunk.array);
  return last != last_written_.end() && last->second.step - chunk.step <= 1 &&
         last->second.version > log_.state().shard(shard).archived_through;
}

Task<MemberId> HotSources::AwaitRoom(ShardId shard, std::int64_t bytes) {
  const Semaphore::Permit turn = co_await turns_.try_emplace(shard, 1).first->second.Acquire();
  for (;; co_await arrived_.Wait()) {
    if (const auto member = MemberWithRoom(shard, bytes)) co_return *member;
  }
}

// The owner comes first, since it has merged the step in memory. An image that is larger than the
// window takes longer to send than to merge, so then any idle member will do.
std::optional<MemberId> HotSources::MemberWithRoom(ShardId shard, std::int64_t bytes) const {
  const ShardEntry& entry = log_.state().shard(shard);
  if (entry.Owner() == MemberId{}) return MemberId{};
  std::vector<MemberId> idle;
  for (const Seat& seat : entry.write_set) {
    if (seat.role != pb::ROLE_SERVING) continue;
    const auto coming = coming_bytes_.find(seat.member);
    const std::int64_t coming_bytes = coming == coming_bytes_.end() ? 0 : coming->second;
    if (coming_bytes + bytes <= kWindowBytes) return seat.member;
    if (coming_bytes == 0) idle.push_back(seat.member);
  }
  if (idle.empty()) return std::nullopt;
  return idle[runtime_.Random() % idle.size()];
}

// Giving up on a member that is only busy would waste the work that it has queued, and would send
// it the whole crowd besides.
Task<Result<HotSources::Fetched>> HotSources::Ask(MemberId source,
                                                  const pb::FetchImagesRequest& request) {
  if (source == MemberId{}) co_return Error(Code::kWrongNode, "no node serves the chunk");
  if (source == log_.self()) {
    auto answer = co_await local_.FetchImages(request, Call());
    UPWELL_CO_TRY(answer);
    co_return Fetched{
        {std::move(answer->message), answer->cells.empty() ? Bytes() : answer->cells.front()},
        true};
  }
  const Duration timeout = options_.failure_timeout;
  const MonotonicTime deadline = Now() + kLongestWaitTimeouts * timeout;
  const std::string& address = log_.AddressOf(source);
  std::optional<Result<Reply<pb::FetchImagesResponse>>> reply;
  Scope call;
  call.Spawn(Into(request.images(0).held()
                      ? caller_.Call<CheckImagesMethod>(address, request, deadline)
                      : caller_.Call<FetchImagesMethod>(address, request, deadline),
                  reply));
  while (!co_await call.Join(Now() + timeout / 4)) {
    const bool alive = co_await probes_.Run(source, [&] { return IsAlive(source); });
    if (!alive && !reply) co_return Error(Code::kUnavailable, "the chunk's member is silent");
  }
  UPWELL_CO_TRY(*reply);
  co_return Fetched{**std::move(reply)};
}

Task<bool> HotSources::IsAlive(MemberId source) {
  if (!log_.state().InGoodStanding(source)) co_return false;
  const MonotonicTime deadline = Now() + options_.failure_timeout / 2;
  co_return (co_await caller_.Call<PollMethod>(log_.AddressOf(source), {}, deadline)).ok();
}

}  // namespace upwell
