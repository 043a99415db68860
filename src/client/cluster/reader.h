// One array handle: who it is to the prefetcher, what it has learned, and how long it has waited.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "client/cluster/client.h"
#include "client/cluster/known_array.h"
#include "forecast/reader_model.h"
#include "upwell/info.h"

namespace upwell {

// Thread-safe, so it may be used with any of the process's clients.
class Reader {
 public:
  Reader(std::shared_ptr<KnownArray> array, std::optional<SnapshotInfo> snapshot, ReaderId id);

  const std::shared_ptr<KnownArray>& array() const { return array_; }
  const Layout& layout() const { return *array_->layout(); }
  ArrayId array_id() const { return layout().array; }
  const std::optional<SnapshotInfo>& snapshot() const { return snapshot_; }
  ReaderId id(const Client& client) const { return ReaderId{Raw(id_) ^ client.options().process}; }

  // Another reader of the same array, which has learned nothing.
  std::shared_ptr<Reader> Sibling() const;

  // These six pass on to its `ReaderModel`.
  Hint BeforeRead(const Box& box, std::span<const std::int64_t> shape, MonotonicTime now);
  void AfterRead(Tier slowest, Duration waited, MonotonicTime now);
  void NoteRead(const Box& box, std::span<const std::int64_t> shape, MonotonicTime now);
  Hint BeforeFetch(const Box& last, const FetchProgress& progress,
                   std::span<const std::int64_t> shape);
  Hint Declare(std::span<const Box> boxes, MonotonicTime now);
  std::vector<Box> Upcoming(std::size_t count, std::span<const std::int64_t> shape,
                            bool may_enclose = true) const;

  // What its model has learned, in plain words.
  std::string Pattern() const;
  // For a stream's block, `pattern` is the stream's. `stats` shows that of the last read counted.
  void Count(const ReadInfo& read, Duration waited, std::int64_t bytes, std::int64_t retries,
             std::string pattern = {});
  // Tells a node of the waits that were counted, once they have grown by enough to matter.
  void ReportWaits(Client& client);
  void CountAhead(std::int64_t bytes, std::int64_t vain_bytes);
  ReaderStats stats() const;

 private:
  const std::shared_ptr<KnownArray> array_;
  const std::optional<SnapshotInfo> snapshot_;
  const ReaderId id_;
  mutable std::atomic<std::uint64_t> siblings_ = 0;
  Guarded<ReaderModel> model_;
  Guarded<ReaderStats> stats_;
  // These two are under the lock of `stats_`.
  decltype(ReaderStats::reads) reported_reads_{};
  decltype(ReaderStats::waited) reported_waits_{};
};

}  // namespace upwell
