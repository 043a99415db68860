// The archive as a copy reads it, without taking it from readers and writers.
#pragma once

#include "node/archive/guarded_archive.h"

namespace upwell {

// A copy queues with the readers' loads as one more user. While it is told that writers wait, it
// reads one piece at a time, and rests many times as long.
class CopySource final : public Archive {
 public:
  explicit CopySource(GuardedArchive& archive) : archive_(archive) {}

  void SetWritersWait(bool wait) { writers_wait_ = wait; }

  // Fails with kDataLoss if the object ends within a range of several requests.
  Task<Result<Bytes>> Get(std::string name, std::int64_t offset, std::int64_t size) override;
  Task<Result<std::vector<ObjectEntry>>> List(std::string folder) override {
    return archive_.ListToRead(std::move(folder));
  }
  Task<Status> Put(std::string name, std::vector<Bytes> /*parts*/) override { return Remove(name); }
  Task<Status> Remove(std::string name) override;

 private:
  Task<Result<Bytes>> GetPiece(std::string name, std::int64_t offset, std::int64_t size);

  GuardedArchive& archive_;
  bool writers_wait_ = false;
  Semaphore yielding_{1};
  MonotonicTime rested_at_ = MonotonicTime::min();
};

}  // namespace upwell
