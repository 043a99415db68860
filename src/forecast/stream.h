// One forecast on one owner: the chunks that it claims there, and when each is due.
#pragma once

#include <deque>
#include <functional>

#include "forecast/chunk_table.h"
#include "forecast/forecast.h"
#include "forecast/load_queue.h"

namespace upwell {

// How many reads ahead a forecast is good enough to act on.
struct Reach {
  std::int64_t claim = 0;  // To keep what is cached.
  std::int64_t even = 0;   // The odds are even here.
  std::int64_t load = 0;   // To load what would otherwise be late.
  std::int64_t fetch = 0;  // To do so from the archive.
  std::int64_t stage = 0;  // To copy from the archive to disk well before need.
  // Whatever the reads, so many bytes at most are asked for: in memory, and in either cache.
  std::int64_t memory_bytes = INT64_MAX;
  std::int64_t total_bytes = INT64_MAX;
};

class ReaderStream {
 public:
  using Owns = std::function<bool(const Layout&, const ChunkKey&)>;

  ReaderStream(ChunkTable& chunks, std::shared_ptr<const Layout> layout)
      : chunks_(chunks), layout_(std::move(layout)) {}
  ReaderStream(const ReaderStream&) = delete;
  ReaderStream& operator=(const ReaderStream&) = delete;
  ~ReaderStream() { ReleaseAll(); }

  // Takes the latest forecast, and gives up the claims that are past or no longer part of it.
  void Hear(Forecast forecast, Wanter wanter, MonotonicTime now);
  // Claims the owned chunks of further reads, up to `max_claims` in all. Its work is bounded.
  void Extend(Reach reach, const Owns& owns, std::int64_t max_claims);
  // Asks for the loads that cannot wait until the reader is next heard. Returns when to call again.
  MonotonicTime RequestLoads(LoadQueue& queue, MonotonicTime now);
  // Asks at once for every chunk within reach of loading.
  void RequestEagerly(LoadQueue& queue, MonotonicTime now);

  // The chance that a stream reads the chunk, over the seconds until it would. Zero without claims.
  // Once it has found `enough`, it looks no further.
  static double ReadsPerSecond(const Chunk& chunk, MonotonicTime now, double enough);

  // A reader that is silent until then has gone.
  MonotonicTime Expiry() const;
  const Forecast& forecast() const { return forecast_; }
  const Layout& layout() const { return *layout_; }
  // Whether the forecast foresaw the read that brought it.
  bool foresaw() const { return foresaw_; }
  // When that read's first request came.
  MonotonicTime heard() const { return heard_; }
  bool looping() const { return period_ > 0; }
  std::int64_t claim_count() const { return std::ssize(claims_); }

 private:
  // The reads from `first` to `last` touch the chunk.
  struct Claim : ClaimLink {
    Ref<Chunk> chunk;
    const ReaderStream* stream = nullptr;
    std::int64_t first = 0;
    std::int64_t last = 0;
  };

  void Add(const Ref<Chunk>& chunk, std::int64_t index);
  void ReleaseFirst();
  void ReleaseAll();
  // 1 for the next read, and for any that is overdue.
  std::int64_t ReadsUntil(const Claim& claim) const;
  MonotonicTime Expected(const Claim& claim) const;

  ChunkTable& chunks_;
  std::shared_ptr<const Layout> layout_;
  Wanter wanter_;
  Forecast forecast_;
  bool foresaw_ = false;
  std::int64_t period_ = 0;
  MonotonicTime heard_{};
  MonotonicTime contact_{};  // When the reader should next ask this owner.
  Reach reach_;
  std::deque<Claim> claims_;         // In the order of their reads.
  std::int64_t claimed_until_ = 0;   // An index into the pattern.
  PerCache<std::size_t> requested_;  // How many of the claims were passed to the load queue.
};

}  // namespace upwell
