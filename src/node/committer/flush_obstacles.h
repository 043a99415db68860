// What the members have told the committer that keeps their writes from the archive.
#pragma once

#include <map>
#include <string>

#include "node/replica/log_view.h"
#include "placement/heartbeat.pb.h"

namespace upwell {

class FlushObstacles {
 public:
  explicit FlushObstacles(const LogView& log) : log_(log) {}

  void Hear(const pb::HeartbeatRequest& vitals);

  bool ArchiveIsFull() const;
  // In plain words, with the way on. Empty if none is known.
  std::string Describe() const;

 private:
  struct Report {
    std::string obstacle;
    bool archive_is_full = false;
    bool lacks_pieces = false;
    MonotonicTime at = Now();
  };

  bool Counts(MemberId member, const Report& report) const;

  const LogView& log_;
  std::map<MemberId, Report> reports_;
};

}  // namespace upwell
