// Reads sources with a deadline, and counts what that takes.
#pragma once

#include <string>
#include <vector>

#include "base/counters.h"
#include "base/time.h"
#include "log/source.pb.h"
#include "runtime/source_store.h"

namespace upwell {

// These are kDataLoss, since trying again at once will not help.
Status SourceChanged(const std::string& path);
Status SourceGone(const std::string& path);
Status SourceDamaged(const std::string& path, std::string_view why);
Status SourceOversized(const std::string& path, std::uint64_t size_bytes, std::int64_t most_bytes);

// A part, and `pb::Source::vouched_at_ns`.
struct PinnedPart {
  const pb::SourcePart* operator->() const { return part.get(); }
  const pb::SourcePart& operator*() const { return *part; }
  // Whether it is the file that the part's pin names.
  bool Pins(const SourceStat& file) const;
  // When it last changed, but for changes that have been vouched for.
  std::int64_t ChangedNs(const SourceStat& stat) const;

  std::shared_ptr<const pb::SourcePart> part;
  std::int64_t vouched_at_ns = 0;
};

// As `SourceStore`, but a path that may not be read fails with kDataLoss too, so that it cannot
// pass for a lack of the reader's own rights.
class SourceFiles {
 public:
  // Called after each read.
  using OnRead = std::function<void(std::int64_t bytes, Duration took)>;

  SourceFiles(SourceStore& store, Counters& counters, OnRead on_read)
      : store_(store), read_bytes_(counters["source_read_bytes"]), on_read_(std::move(on_read)) {}

  Task<Result<SourceBytes>> ReadBelow(std::string folder, std::string name, std::int64_t offset,
                                      std::int64_t size);
  // Gives just `size` bytes, of the part's file, if it is unchanged.
  Task<Result<Bytes>> ReadPinned(PinnedPart part, std::int64_t offset, std::int64_t size);

 private:
  Task<Result<SourceBytes>> Count(std::string path, Task<Result<SourceBytes>> reading);

  SourceStore& store_;
  std::int64_t& read_bytes_;
  const OnRead on_read_;
};

}  // namespace upwell
