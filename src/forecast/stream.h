// One forecast on one owner: the chunks that it claims there, and when each is due.
#pragma once

#include <deque>
#include <functional>

#include "forecast/chunk_table.h"
#include "forecast/forecast.h"
#include "forecast/loads.h"

namespace upwell {

// How many reads ahead a forecast is good enough to act on.
struct Reach {
  std::int64_t claim = 0;  // To keep what is cached.
  std::int64_t even = 0;   // The odds are even here.
  std::int64_t load = 0;   // To load into memory what would otherwise be late.
  std::int64_t fetch = 0;  // To ask the archive for it.
  // Whatever the reads, so many bytes at most are asked for: in memory, and in either cache.
  std::int64_t memory_bytes = INT64_MAX;
  std::int64_t total_bytes = INT64_MAX;
  int loads = Outlook().loads;  // That are under way at once.
  bool past_disk = false;       // What comes from the archive goes into memory, or else waits.
  // How long before its read to start a load from each.
  Duration disk_lead{};
  Duration archive_lead{};
};

// Its reads follow a pattern, or else are an announced list of chunks that anybody may read.
class ReaderStream {
 public:
  using Owns = std::function<bool(const Layout&, const ChunkKey&)>;

  ReaderStream(ChunkTable& chunks, std::shared_ptr<const Layout> layout, StreamId id)
      : chunks_(chunks), layout_(std::move(layout)), id_(id) {}
  ReaderStream(const ReaderStream&) = delete;
  ReaderStream& operator=(const ReaderStream&) = delete;
  ~ReaderStream() { ReleaseAll(); }

  // Takes the latest forecast, and gives up the claims that are past or no longer part of it.
  void Hear(Forecast forecast, Requester requester, MonotonicTime now);
  // Makes it a list, if it was none, and adds to that. Each chunk counts as one read.
  void Announce(std::span<const ChunkKey> chunks, Requester requester, MonotonicTime now);
  // Ticks the chunk off the first list that claims it, and gives that stream, or null.
  static ReaderStream* TakeAnnounced(Chunk& chunk, MonotonicTime now);

  // Claims the owned chunks of further reads, up to `max_claims` in all. Its work is bounded.
  void Extend(Reach reach, const Owns& owns, std::int64_t max_claims);
  // Asks for the loads that cannot wait until the reader is next heard. Returns when to call again.
  MonotonicTime RequestLoads(Loads& loads, MonotonicTime now);
  // Whether it would ask for more if fewer of its loads were under way.
  bool held_up() const { return held_up_; }

  // The chance that a stream reads the chunk, over the seconds until it would. Zero without claims.
  // Once it has found `enough`, it looks no further.
  static double ReadsPerSecond(const Chunk& chunk, MonotonicTime now, double enough);

  // A reader that is silent until then has gone.
  MonotonicTime Expiry() const;
  // Whether it has probably gone. Its claims are kept for longer, in case it has not.
  bool IsOverdue(MonotonicTime now) const;
  StreamId id() const { return id_; }
  Rank rank() const { return requester_.rank; }
  const Forecast& forecast() const { return forecast_; }
  const Layout& layout() const { return *layout_; }
  // Whether the forecast foresaw the read that brought it.
  bool foresaw() const { return foresaw_; }
  // When that read's first request came.
  MonotonicTime heard() const { return heard_; }
  bool looping() const { return period_ > 0; }
  bool listed() const { return list_ != nullptr; }
  // The chunks that it claims, or has listed.
  std::int64_t claim_count() const { return std::ssize(claims_); }
  std::int64_t unclaimed_count() const { return listed() ? std::ssize(*list_) : 0; }

 private:
  // The reads from `first` to `last` touch the chunk. One that is ticked off a list is unlinked.
  struct Claim : ClaimLink {
    Ref<Chunk> chunk;
    ReaderStream* stream = nullptr;
    std::int64_t first = 0;
    std::int64_t last = 0;
  };

  void Add(const Ref<Chunk>& chunk, std::int64_t index);
  void ReleaseFirst();
  void ReleaseAll();
  // 1 for the next read, and for any that is overdue.
  std::int64_t ReadsUntil(const Claim& claim) const;
  // The same, to the end of its batch.
  std::int64_t ReadsUntilAsked(const Claim& claim) const;
  MonotonicTime Expected(const Claim& claim) const;

  ChunkTable& chunks_;
  std::shared_ptr<const Layout> layout_;
  StreamId id_;
  Requester requester_;
  Forecast forecast_;
  std::unique_ptr<std::deque<ChunkKey>> list_;  // The part that it has yet to claim.
  bool foresaw_ = false;
  bool held_up_ = false;
  std::int64_t period_ = 0;
  MonotonicTime heard_{};
  MonotonicTime contact_{};  // When the reader should next ask this owner.
  Reach reach_;
  std::deque<Claim> claims_;         // In the order of their reads.
  std::int64_t claimed_until_ = 0;   // An index into the pattern.
  PerCache<std::size_t> requested_;  // How many of the claims have had their loads asked for.
};

}  // namespace upwell
