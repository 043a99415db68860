// Deletes the manifests of arrays that are gone, and mends a damaged copy from its twin.
#pragma once

#include <memory>

#include "node/common/options.h"
#include "node/replica/log_view.h"
#include "node/writeback/collector.h"
#include "runtime/archive.h"

namespace upwell {

// Only the owner of the first shard acts. An array's id is never used again, so once the recovery
// point has forgotten an array, nothing can need its manifest.
class ManifestKeeper {
 public:
  ManifestKeeper(const LogView& log, const NodeOptions& options, Archive& archive,
                 Collector& collector)
      : log_(log), options_(options), archive_(archive), collector_(collector) {}

  void OnRecord(const AppliedRecord& applied);

  Task<> Run();

 private:
  struct Point {
    std::shared_ptr<const Catalog> catalog;
    std::uint64_t next_array = 0;
    Version last_freed{};
  };

  Task<Status> Tend(Point point, bool scrub);
  Task<Status> Scrub(const ObjectEntry& object);

  const LogView& log_;
  const NodeOptions& options_;
  Archive& archive_;
  Collector& collector_;
  Point point_;  // The recovery point.
};

}  // namespace upwell
