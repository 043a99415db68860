// Tells which cells were written since some version. Nothing is kept for this: each piece and each
// archived image has its version, and the index knows the newest one below each of its links.
#pragma once

#include "node/access/access_control.h"
#include "node/write/dirty_chunks.h"
#include "tiers/archive/archive_index.h"
#include "wire/change_methods.h"

namespace upwell {

class ChangeService {
 public:
  ChangeService(const LogView& log, Barriers& barriers, const AccessControl& access,
                ArchiveIndex& index, const DirtyChunks& dirty)
      : log_(log), barriers_(barriers), access_(access), index_(index), dirty_(dirty) {}

  Answered<LogPlaceMethod> Place(const pb::LogPlaceRequest& request);
  Answered<WrittenMethod> Written(const pb::WrittenRequest& request, const Call& call);

 private:
  const LogView& log_;
  Barriers& barriers_;
  const AccessControl& access_;
  ArchiveIndex& index_;
  const DirtyChunks& dirty_;
};

}  // namespace upwell
