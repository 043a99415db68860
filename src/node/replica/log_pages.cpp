#include "node/replica/log_pages.h"

namespace upwell {
namespace {

constexpr std::size_t kChildren = 8;
// For so many timeouts, pages are kept and a silent ancestor is passed over.
constexpr int kPageTimeouts = 10;
// Past either bound, the oldest pages are dropped.
constexpr std::int64_t kMaxKeptPageBytes = 64 * kMiB;
constexpr std::int64_t kPageMemoryDivisor = 16;

}  // namespace

Result<std::vector<Bytes>> BatchesOf(const Reply<pb::FollowResponse>& reply) {
  std::vector<Bytes> batches;
  std::size_t offset = 0;
  for (const std::uint32_t size : reply.message.batch_bytes()) {
    if (size > reply.cells.size() - offset) return Error(Code::kUnavailable, "malformed batches");
    batches.push_back(reply.cells.Slice(offset, size));
    offset += size;
  }
  return batches;
}

Task<LogPages::Page> LogPages::Read(std::uint64_t first) {
  if (const auto kept = std::ranges::find(kept_, first, &Kept::first); kept != kept_.end())
    co_return kept->page;
  co_return co_await fetches_.Run(first, [this, first] { return Fetch(first); });
}

Answered<LogPageMethod> LogPages::Serve(const pb::FollowRequest& request) {
  if (request.cluster_id() != log_.state().found.cluster_id())
    co_return Error(Code::kWrongNode, "this node is of another cluster");
  Answer<pb::FollowResponse> answer;
  answer.cells = co_await Read(request.last_batch() + 1);
  for (const Bytes& batch : answer.cells) answer.message.add_batch_bytes(batch.size());
  co_return answer;
}

// The parent comes first. A new node hangs from one of the root's children.
std::vector<std::string> LogPages::Ancestors() const {
  if (!HasTree()) return {};
  std::vector<std::string_view> addresses;
  for (const auto& [id, node] : log_.state().nodes) {
    if (!node.drained) addresses.push_back(node.registration.address());
  }
  std::size_t place = std::ranges::find(addresses, options_.address) - addresses.begin();
  if (place == addresses.size())
    place = std::min(place, 1 + kChildren * (1 + Checksum(options_.address) % kChildren));
  std::vector<std::string> ancestors;
  while (place > 0) {
    place = (place - 1) / kChildren;
    ancestors.emplace_back(addresses[place]);
  }
  return ancestors;
}

Task<LogPages::Page> LogPages::Fetch(std::uint64_t first) {
  std::erase_if(silent_until_, [](const auto& silent) { return silent.second < Now(); });
  for (const std::string& address : Ancestors()) {
    if (silent_until_.contains(address)) continue;
    if (auto page = co_await AskFor(first, address); page.ok())
      co_return Keep(first, *std::move(page));
  }
  Page page;
  if (const auto stored = co_await log_store_.Read(first); stored.ok()) {
    for (const std::string& batch : *stored) page.push_back(Bytes::Copy(batch));
  }
  co_return Keep(first, std::move(page));
}

// One that refuses may be about to listen, and costs no time, so it is asked again for each page.
Task<Result<LogPages::Page>> LogPages::AskFor(std::uint64_t first, std::string address) {
  pb::FollowRequest request;
  request.set_cluster_id(log_.state().found.cluster_id());
  request.set_last_batch(first - 1);
  const MonotonicTime deadline = Now() + 2 * options_.failure_timeout;
  const auto reply = co_await caller_.Call<LogPageMethod>(address, request, deadline);
  if (!reply.ok() && Now() >= deadline)
    silent_until_[address] = Now() + kPageTimeouts * options_.failure_timeout;
  UPWELL_CO_TRY(reply);
  co_return BatchesOf(*reply);
}

LogPages::Page LogPages::Keep(std::uint64_t first, Page page) {
  if (page.empty() || !HasTree()) return page;
  kept_.push_back({first, page, Now() + kPageTimeouts * options_.failure_timeout});
  kept_bytes_ += static_cast<std::int64_t>(TotalSize(page));
  while (kept_bytes_ > std::min(kMaxKeptPageBytes, options_.memory_bytes / kPageMemoryDivisor))
    DropOldest();
  if (expiry_.size() == 0) expiry_.Spawn(Expire());
  return page;
}

void LogPages::DropOldest() {
  kept_bytes_ -= static_cast<std::int64_t>(TotalSize(kept_.front().page));
  kept_.pop_front();
}

Task<> LogPages::Expire() {
  while (!kept_.empty()) {
    co_await SleepUntil(kept_.front().until);
    while (!kept_.empty() && kept_.front().until <= Now()) DropOldest();
  }
}

}  // namespace upwell
