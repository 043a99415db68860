// The journal's files: made ahead of need, kept while they hold pieces, then used again or removed.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/scope.h"
#include "tiers/journal/journal_files.h"

namespace upwell {

// One use of a file. Using it again makes a new segment, with a new salt and name.
struct JournalSegment {
  std::uint32_t number = 0;  // Within this run.
  std::uint64_t salt = 0;
  std::shared_ptr<File> file;
  std::int64_t file_bytes = 0;
  std::int64_t usual_bytes = 0;  // It takes no more frames after these.

  // Pieces not yet released, and one more while it takes appends.
  std::int64_t holds = 0;
  std::int64_t end_bytes = 0;
  std::set<std::int64_t> unsynced_frames;  // Their offsets.
  std::uint64_t frames_written = 0;
  std::uint64_t frames_synced = 0;
  Status failure;           // Once set, nothing more in it is acknowledged.
  bool unreadable = false;  // Somewhere, so the file is not used again.
};

// A sync is cheapest in a file whose blocks have all been written before, because the file system
// then has nothing of its own to commit. So emptied segments are kept as spares.
class JournalSegments {
 public:
  JournalSegments(Runtime& runtime, Disk& disk, std::int64_t capacity_bytes);

  void SetCapacity(std::int64_t capacity_bytes);

  // Takes over the files of earlier runs, with a hold for each piece. They get no more appends.
  Task<Result<std::vector<Journal::Found>>> Recover();

  // An empty segment, with one hold. One call at a time.
  Task<Result<std::shared_ptr<JournalSegment>>> Take();

  // Null once its last hold is released.
  std::shared_ptr<JournalSegment> Find(std::uint32_t number) const;
  void Release(std::uint32_t number);

  // Notes that a write will reach this far. A segment's last frame may run past its usual size.
  void Extend(JournalSegment& segment, std::int64_t end_bytes);

  std::int64_t segment_bytes() const { return segment_bytes_; }
  std::int64_t spare_bytes() const;
  std::int64_t used_bytes() const { return used_bytes_; }

 private:
  std::shared_ptr<JournalSegment> NewSegment(std::uint64_t salt, std::int64_t file_bytes);
  Task<Status> RecoverFile(SegmentFile listed, std::vector<Journal::Found>& found);
  Task<Result<std::shared_ptr<JournalSegment>>> Create();
  Task<Status> Retire(std::shared_ptr<JournalSegment> segment);
  Task<> Tidy();

  Runtime& runtime_;
  Disk& disk_;
  std::int64_t capacity_bytes_;
  std::int64_t segment_bytes_;
  const std::int64_t most_segment_bytes_ = segment_bytes_;
  const std::int64_t max_spares_;

  std::uint32_t last_number_ = 0;
  std::int64_t used_bytes_ = 0;
  std::map<std::uint32_t, std::shared_ptr<JournalSegment>> held_;
  std::deque<std::shared_ptr<JournalSegment>> emptied_;
  std::deque<std::shared_ptr<JournalSegment>> spares_;
  bool spare_wanted_ = false;
  Signal work_;
  Scope scope_;
};

}  // namespace upwell
