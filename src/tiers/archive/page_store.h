// Loads index pages from the archive, and keeps the recent ones in memory.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <cstdint>
#include <list>
#include <map>
#include <set>
#include <span>

#include "base/counters.h"
#include "base/scope.h"
#include "base/semaphore.h"
#include "runtime/archive.h"
#include "runtime/runtime.h"
#include "tiers/archive/index_format.h"
#include "tiers/archive/page_copies.h"
#include "tiers/common/stored.h"

namespace upwell {

// A page's records, in place. Valid while `page` lives.
template <Stored Record>
std::span<const Record> PageRecords(const Bytes& page) {
  return {reinterpret_cast<const Record*>(page.data()), page.size() / sizeof(Record)};
}

// One pass over many pages should not push out those that readers use.
enum class Caching : std::uint8_t { kKeep, kOnce };

// Shuffled by record, a page's fields become columns, and most of those are nearly constant.
Bytes EncodePage(const Bytes& page, std::int64_t record_bytes, std::uint64_t seal);

class PageStore {
 public:
  PageStore(Runtime& runtime, Archive& archive, std::int64_t cache_bytes, Counters& counters);

  // Gives `ref.count` records. Concurrent misses share a load. Fails with kDataLoss if
  // both copies are missing or damaged.
  Task<Result<Bytes>> Load(ShardId shard, PageRef ref, std::int64_t record_bytes, Caching caching);

  // From memory or the disk alone. Fails with kNotFound if neither has it.
  Task<Result<Bytes>> LoadNear(ShardId shard, PageRef ref, std::int64_t record_bytes);

  // Reads both copies of a tree's page, whatever is cached, and gives whether both are sound.
  Task<Result<bool>> BothCopiesAreSound(ShardId shard, PageRef ref, std::int64_t record_bytes);

  // As `Archive::Get`, for one of the shard's objects.
  Task<Result<Bytes>> Get(ShardId shard, ObjectId object, std::int64_t offset,
                          std::int64_t size_bytes);
  // While what it gives is kept, the shard's objects that keep failing count as damaged. That is
  // for a rebuild, which gives nothing up, and for the operator who is to decide on one.
  [[nodiscard]] auto GiveUpOnFailing(ShardId shard) {
    return absl::Cleanup([this, place = giving_up_.insert(shard)] { giving_up_.erase(place); });
  }

  // Stores a pack, its parity, or an object of pages.
  Task<Status> Upload(std::string name, std::vector<Bytes> blocks);
  void CountParity(std::int64_t uploaded_bytes) { parity_bytes_ += uploaded_bytes; }

  void Keep(BlockPlace place, Bytes page);
  // The trees' pages then also go to the disk. They are read from there only if the archive is slow
  // or away, so that its losses still come to light.
  void UseCopies(PageCopies& copies) { copies_ = &copies; }
  PageCopies* copies() const { return copies_; }
  // Stores the copy of a page that is in memory, if the disk lacks it and has room.
  void RestoreCopy(ShardId shard, const PageRef& ref, std::int64_t record_bytes);
  // Counts the pages on their way too.
  bool half_empty() const { return cached_bytes_ + loading_bytes_ < capacity_bytes_ / 2; }

  // Where `Load` has found both copies of a page bad. Whoever looks into one takes it out.
  std::set<ShardId>& shards_with_lost_pages() { return shards_with_lost_pages_; }

  Runtime& runtime() const { return runtime_; }
  Archive& archive() const { return archive_; }

 private:
  struct Cached {
    BlockPlace place;
    Bytes page;
  };
  struct Loading {
    Future<Result<Bytes>> page;
    bool keep = false;
  };

  Task<Result<Bytes>> Fetch(ShardId shard, BlockPlace place, std::uint64_t seal,
                            std::int64_t size_bytes, Bytes* sound_block = nullptr);
  Task<Result<Bytes>> Decode(Bytes block, std::uint64_t seal, std::int64_t size_bytes);
  Task<Result<Bytes>> FetchEither(ShardId shard, PageRef ref, std::int64_t size_bytes);
  Task<Result<Bytes>> FetchOrUseCopy(ShardId shard, PageRef ref, std::int64_t size_bytes);
  Task<Result<Bytes>> ReadCopy(ShardId shard, PageRef ref, std::int64_t size_bytes);
  Task<> Share(ShardId shard, PageRef ref, std::int64_t size_bytes);

  Runtime& runtime_;
  Archive& archive_;
  PageCopies* copies_ = nullptr;
  const std::int64_t capacity_bytes_;
  std::int64_t cached_bytes_ = 0;
  std::int64_t loading_bytes_ = 0;
  std::int64_t& cached_bytes_now_;
  std::int64_t& loads_;
  std::int64_t& twin_loads_;
  std::int64_t& written_bytes_;
  std::int64_t& parity_bytes_;

  std::list<Cached> by_recency_;  // The most recent first.
  std::map<BlockPlace, std::list<Cached>::iterator> cached_;
  std::map<BlockPlace, Loading> loading_;
  std::set<ShardId> shards_with_lost_pages_;
  std::multiset<ShardId> giving_up_;
  Semaphore fetching_;
  Scope scope_;
};

}  // namespace upwell
