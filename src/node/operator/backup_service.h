// Lets a backup read the archive, and keeps what it copies from being collected.
#pragma once

#include "base/semaphore.h"
#include "node/archive/guarded_archive.h"
#include "node/operator/backup_methods.h"
#include "node/writeback/collector.h"
#include "rpc/reply.h"

namespace upwell {

class BackupService {
 public:
  BackupService(GuardedArchive& archive, Collector& collector, Counters& counters)
      : archive_(archive), collector_(collector), sent_bytes_(counters["backup_sent_bytes"]) {}

  Answered<ListObjectsMethod> List(const pb::ListObjectsRequest& request);
  Answered<ReadObjectMethod> Read(const pb::ReadObjectRequest& request);
  Answered<SpareMethod> Spare(const pb::SpareRequest& request);

 private:
  static constexpr std::int64_t kMaxReadingBytes = 4 * kMaxObjectReadBytes;  // More must wait.

  GuardedArchive& archive_;
  Collector& collector_;
  std::int64_t& sent_bytes_;
  Semaphore reading_{kMaxReadingBytes};
};

}  // namespace upwell
