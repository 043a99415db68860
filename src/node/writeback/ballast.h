// Occupies the room that it takes to free the archive, so that nobody else can take it.
#pragma once

#include "node/writeback/collector.h"

namespace upwell {

// `ArchiveRoom` only leaves that room free, which is no use under a quota, or once other programs
// have filled the file system. Each node stores as many of these objects as it needs, and deletes
// them when a full archive has something to free.
class Ballast {
 public:
  static constexpr std::string_view kFolder = "ballast/";

  Ballast(const LogView& log, const NodeOptions& options, RootWriter& roots,
          const Collector& collector)
      : log_(log), options_(options), roots_(roots), collector_(collector) {}

  Task<> Run();

 private:
  std::int64_t WantedPieces() const;
  Task<bool> IsInTheWay();
  Task<Status> Resize(std::int64_t pieces);

  const LogView& log_;
  const NodeOptions& options_;
  RootWriter& roots_;
  const Collector& collector_;
};

}  // namespace upwell
