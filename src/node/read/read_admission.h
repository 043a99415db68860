// Gives a read the memory for its answer, in a way that lets no slow read hold up a fast one.
#pragma once

#include <optional>

#include "base/counters.h"
#include "base/limits.h"
#include "node/image/images.h"
#include "node/read/read_plan.h"
#include "wire/messages.pb.h"

namespace upwell {

// What memory has for that cut of the plan, or null. Reductions and points take whole images.
const Image* PeekCut(const Images& images, const ReadPlan& plan, const Cut& cut);

// A read that needs the disk waits for its turn there, or for the loads that it shares, before it
// takes any memory. So however many are late, they evict nothing.
//
// A read that needs the archive is cold. It too first waits for its turn, holding nothing, and then
// takes its memory from a share that only cold reads use. Each user has only a few begun at once,
// so what is begun ends soon. One that could no longer end in time is not begun: otherwise a long
// queue would spend the whole archive on answers that come too late.
class ReadAdmission {
 public:
  // Keep it until the answer has left.
  class Ticket {
   public:
    // Call as each of the read's chunks has been loaded, with its place among them.
    void NoteLoaded(std::size_t chunk);
    bool IsCold(std::size_t chunk) const {
      return !archive_bytes_.empty() && archive_bytes_[chunk] > 0;
    }
    // Whether the read has waited for the disk, though its images may be in memory by now.
    bool needed_disk() const { return !on_disk_.empty(); }

   private:
    friend class ReadAdmission;

    ReadAdmission* owner_ = nullptr;
    LoadScheduler* scheduler_ = nullptr;  // Null unless the read is cold.
    MonotonicTime began_;
    std::vector<std::int64_t> archive_bytes_;  // For each chunk. Empty unless the read is cold.
    std::int64_t bytes_left_ = 0;
    std::int64_t chunk_bytes_ = 0;
    std::vector<ChunkKey> on_disk_;  // And not in memory, when it came.
    Semaphore::Permit turn_;         // At the archive if it is cold, and otherwise at the disk.
    Semaphore::Permit memory_;
  };

  ReadAdmission(Counters& counters, TierManager& tiers, Images& images)
      : tiers_(tiers), images_(images), refused_(counters["busy_reads"]) {}

  // Call first, and keep the permit while the request's plan lasts. The plan of one that names
  // thousands of chunks takes more memory and time than its cells.
  Task<Semaphore::Permit> AwaitPlanning(const pb::ReadRequest& request);

  // Gives null if the read should be refused, since it could not be answered by the deadline, or
  // is a guess that would have to wait.
  Task<std::shared_ptr<Ticket>> Admit(const ReadPlan& plan, std::int64_t answer_bytes,
                                      MonotonicTime deadline);

  // Why reads have lately been refused, if any have.
  Status trouble() const;

 private:
  Task<> FindCold(const ReadPlan& plan, Ticket& ticket);
  Task<> BeginWarm(const ReadPlan& plan, std::int64_t answer_bytes, Ticket& ticket);
  Task<bool> BeginCold(ArrayId array, std::int64_t answer_bytes, Ticket& ticket);

  TierManager& tiers_;
  Images& images_;
  Semaphore planned_chunks_{2 * kMaxChunksPerMessage, Semaphore::Beside::kSameUser};
  Duration usual_time_{};  // From a cold read's beginning to its last load.
  std::optional<MonotonicTime> last_refusal_;
  std::int64_t& refused_;
};

}  // namespace upwell
