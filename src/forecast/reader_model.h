// Learns one reader's pattern from its whole reads, and tells owners what it will need, and when.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "forecast/pace.h"
#include "forecast/tier.h"
#include "grid/layout.h"

namespace upwell {

// An encoded forecast, for `Policy::OnHint`.
struct Hint {
  std::string payload;  // Goes with each request of the read. May be empty.
  // The owners of these shards must get it too, even if the read does not ask them.
  std::vector<ShardId> also_tell;
};

// How a reader that fetches ahead stands. All counts are of boxes.
struct FetchProgress {
  std::int64_t ahead = 0;  // Fetched beyond its last read, this fetch included.
  std::int64_t batch = 1;  // In this fetch, and so presumably in the next.
  Pace pace = {};
};

// Lives in an array handle. Reads no clock and does no I/O. Not thread-safe.
class ReaderModel {
 public:
  explicit ReaderModel(std::shared_ptr<const Layout> layout);
  ~ReaderModel();

  // Hints go to the owners that this layout of the array names. It must outlive the model.
  void SetOwners(const Layout& layout);

  // Call as a read begins. It is on the reader's critical path.
  Hint BeforeRead(const Box& box, std::span<const std::int64_t> shape, MonotonicTime now);
  void AfterRead(Tier slowest, Duration waited, MonotonicTime now);

  // For a read whose cells were fetched before. The owners have heard of it by that fetch.
  void NoteRead(const Box& box, std::span<const std::int64_t> shape, MonotonicTime now);
  // Call as a fetch begins that ends with the box `last`.
  Hint BeforeFetch(const Box& last, const FetchProgress& progress,
                   std::span<const std::int64_t> shape);

  // The reader promises to read these boxes, in order, after those that it declared before. Its
  // `BeforeRead` calls show its progress. Declaring none withdraws the promise.
  Hint Declare(std::span<const Box> boxes, MonotonicTime now);

  // Up to `count` boxes that it expects next, in order. They are cut to `shape` as the reader would
  // cut them, but those that begin past the last step are not: the array may yet grow. If its reads
  // keep missing their pattern by a little, these boxes are larger, and are expected to hold them,
  // unless `may_enclose` is false.
  std::vector<Box> Upcoming(std::size_t count, std::span<const std::int64_t> shape,
                            bool may_enclose = true) const;

  // What it has learned, in plain words. `dims` are the dimensions' names.
  std::string Describe(std::span<const std::string> dims) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace upwell
