#include "tiers/archive/page_store.h"

#include "tiers/common/block.h"
#include "tiers/common/compute.h"
#include "tiers/common/loss.h"

namespace upwell {
namespace {

constexpr std::int64_t kMaxFetches = 64;
// Later misses join a load, so one that hung would hang them all for good.
constexpr Duration kFetchTimeout = 30s;
constexpr std::int64_t kBookkeepingBytes = 256;
constexpr Duration kWaitBeforeCopy = 250ms;

}  // namespace

Bytes EncodePage(const Bytes& page, std::int64_t record_bytes, std::uint64_t seal) {
  return EncodeBlock(page, Codec::kZstd, record_bytes, seal);
}

PageStore::PageStore(Runtime& runtime, Archive& archive, std::int64_t cache_bytes,
                     Counters& counters)
    : runtime_(runtime),
      archive_(archive),
      capacity_bytes_(cache_bytes),
      cached_bytes_now_(counters["index_cache_bytes_now"]),
      loads_(counters["index_page_loads"]),
      twin_loads_(counters["index_twin_loads"]),
      written_bytes_(counters["archive_written_bytes"]),
      parity_bytes_(counters["archive_parity_bytes"]),
      fetching_(kMaxFetches) {}

Task<Result<Bytes>> PageStore::Load(ShardId shard, PageRef ref, std::int64_t record_bytes,
                                    Caching caching) {
  if (ref.count == 0) co_return Bytes();
  if (const auto found = cached_.find(ref.place); found != cached_.end()) {
    if (caching == Caching::kKeep) {
      by_recency_.splice(by_recency_.begin(), by_recency_, found->second);
    }
    co_return found->second->page;
  }
  const auto [loading, first] = loading_.try_emplace(ref.place);
  loading->second.keep |= caching == Caching::kKeep;
  if (first) {
    loading_bytes_ += ref.count * record_bytes;
    scope_.Spawn(Share(shard, ref, ref.count * record_bytes));
  }
  const Future<Result<Bytes>> page = loading->second.page;
  co_await page.Wait();
  co_return page.value();
}

Task<Result<Bytes>> PageStore::LoadNear(ShardId shard, PageRef ref, std::int64_t record_bytes) {
  if (const auto found = cached_.find(ref.place); found != cached_.end())
    co_return found->second->page;
  co_return co_await ReadCopy(shard, ref, ref.count * record_bytes);
}

Task<Result<Bytes>> PageStore::ReadCopy(ShardId shard, PageRef ref, std::int64_t size_bytes) {
  UPWELL_CO_LET(block, co_await copies_->Read(shard, ref));
  Result<Bytes> page = co_await Decode(block, ref.seal, size_bytes);
  if (!page.ok()) copies_->Drop(shard, ref);
  co_return page;
}

void PageStore::RestoreCopy(ShardId shard, const PageRef& ref, std::int64_t record_bytes) {
  const auto found = cached_.find(ref.place);
  if (found != cached_.end() && !copies_->is_full() && copies_->Wants(shard, ref))
    copies_->Store(shard, ref, EncodePage(found->second->page, record_bytes, ref.seal));
}

Task<Result<Bytes>> PageStore::Decode(Bytes block, std::uint64_t seal, std::int64_t size_bytes) {
  return Compute(runtime_, size_bytes, [=] { return DecodeBlock(block, size_bytes, seal); });
}

Task<Result<bool>> PageStore::BothCopiesAreSound(ShardId shard, PageRef ref,
                                                 std::int64_t record_bytes) {
  for (const BlockPlace place : {ref.place, ref.twin}) {
    const Result<Bytes> page = co_await Fetch(shard, place, ref.seal, ref.count * record_bytes);
    if (page.code() == Code::kUnavailable) co_return page.status();
    if (!page.ok()) co_return false;
  }
  co_return true;
}

Task<Status> PageStore::Upload(std::string name, std::vector<Bytes> blocks) {
  const auto size_bytes = static_cast<std::int64_t>(TotalSize(blocks));
  UPWELL_CO_TRY(co_await archive_.Put(std::move(name), std::move(blocks)));
  written_bytes_ += size_bytes;
  co_return Status();
}

void PageStore::Keep(BlockPlace place, Bytes page) {
  if (cached_.contains(place)) return;
  cached_bytes_ += SizeOf(page) + kBookkeepingBytes;
  by_recency_.push_front({place, std::move(page)});
  cached_[place] = by_recency_.begin();
  while (cached_bytes_ > capacity_bytes_) {
    cached_bytes_ -= SizeOf(by_recency_.back().page) + kBookkeepingBytes;
    cached_.erase(by_recency_.back().place);
    by_recency_.pop_back();
  }
  cached_bytes_now_ = cached_bytes_;
}

Task<Result<Bytes>> PageStore::Fetch(ShardId shard, BlockPlace place, std::uint64_t seal,
                                     std::int64_t size_bytes, Bytes* sound_block) {
  const Semaphore::Permit permit = co_await fetching_.Acquire();
  ++loads_;
  const std::string name = ObjectName(shard, place.object);
  const Result<Bytes> page = co_await ReadTwiceIfDamaged([&]() -> Task<Result<Bytes>> {
    const std::optional<Result<Bytes>> block =
        co_await Within(Now() + kFetchTimeout, Get(shard, place.object, place.offset, place.size_bytes));
    if (!block) co_return Error(Code::kUnavailable, "the archive is not answering");
    UPWELL_CO_TRY(*block);
    UPWELL_CO_LET(decoded, co_await Decode(**block, seal, size_bytes));
    if (sound_block != nullptr) *sound_block = **block;
    co_return decoded;
  });
  if (page.ok()) co_return page;
  co_return Error(IsLoss(page.code()) ? Code::kDataLoss : page.code(),
                  "cannot read the index page in archive object {}: {}", name,
                  page.status().message());
}

Task<Result<Bytes>> PageStore::Get(ShardId shard, ObjectId object, std::int64_t offset,
                                   std::int64_t size_bytes) {
  const std::string name = ObjectName(shard, object);
  const Result<Bytes> bytes = co_await archive_.Get(name, offset, size_bytes);
  if (bytes.ok() || !giving_up_.contains(shard)) co_return bytes;
  co_return co_await TakeFailingForLost(archive_, name, bytes.status());
}

Task<Result<Bytes>> PageStore::FetchEither(ShardId shard, PageRef ref, std::int64_t size_bytes) {
  Bytes block;
  Result<Bytes> page = co_await Fetch(shard, ref.place, ref.seal, size_bytes, &block);
  // Only a node, which keeps copies, can tell an outage from one object that does not answer.
  const bool twin_may_help = page.code() != Code::kUnavailable || copies_ == nullptr ||
                             archive_.Hangs(ObjectName(shard, ref.place.object));
  if (!page.ok() && twin_may_help && ref.twin.size_bytes > 0) {
    ++twin_loads_;
    Result<Bytes> twin = co_await Fetch(shard, ref.twin, ref.seal, size_bytes, &block);
    // The page is lost only if both copies are.
    if (twin.code() != Code::kDataLoss) page = std::move(twin);
    if (page.code() == Code::kDataLoss) shards_with_lost_pages_.insert(shard);
  }
  if (page.ok() && copies_ != nullptr && ref.twin.size_bytes > 0 && loading_.at(ref.place).keep)
    copies_->Store(shard, ref, std::move(block));
  co_return page;
}

Task<Result<Bytes>> PageStore::FetchOrUseCopy(ShardId shard, PageRef ref, std::int64_t size_bytes) {
  Result<Bytes> page = Bytes();
  Scope fetching;
  fetching.Spawn(Into(FetchEither(shard, ref, size_bytes), page));
  if (!co_await fetching.Join(Now() + kWaitBeforeCopy) || page.code() == Code::kUnavailable) {
    if (Result<Bytes> copy = co_await ReadCopy(shard, ref, size_bytes); copy.ok()) co_return copy;
  }
  co_await fetching.Join();
  co_return page;
}

Task<> PageStore::Share(ShardId shard, PageRef ref, std::int64_t size_bytes) {
  const bool has_copy = copies_ != nullptr && copies_->Has(shard, ref);
  Result<Bytes> page = co_await (has_copy ? FetchOrUseCopy(shard, ref, size_bytes)
                                          : FetchEither(shard, ref, size_bytes));
  loading_bytes_ -= size_bytes;
  const Loading loading = std::move(loading_.extract(ref.place).mapped());
  if (page.ok() && loading.keep) Keep(ref.place, *page);
  loading.page.Set(std::move(page));
}

}  // namespace upwell
