#include "tiers/journal/journal_segments.h"

#include "base/units.h"
#include "tiers/common/stored.h"
#include "tiers/journal/journal_frame.h"

namespace upwell {
namespace {

// One piece keeps a whole segment, so each is a small part of the disk.
constexpr std::int64_t kSegmentsPerDisk = 64;
constexpr std::int64_t kLeastSegmentsPerDisk = 48;
constexpr std::int64_t kMinSegmentBytes = 16 * kKiB;
constexpr std::int64_t kMaxSegmentBytes = 256 * kMiB;
constexpr std::int64_t kMaxSpares = 4;

constexpr std::size_t kScansInFlight = 8;
constexpr Duration kRetryInterval = 500ms;

}  // namespace

JournalSegments::JournalSegments(Runtime& runtime, Disk& disk, std::int64_t capacity_bytes)
    : runtime_(runtime),
      disk_(disk),
      capacity_bytes_(capacity_bytes),
      segment_bytes_(std::clamp(FloorToSector(capacity_bytes / kSegmentsPerDisk), kMinSegmentBytes,
                                kMaxSegmentBytes)),
      // With the segment that takes appends, they stay within a quarter of the capacity.
      max_spares_(std::min((capacity_bytes / 4 / segment_bytes_) - 1, kMaxSpares)) {}

// By halves, so that the size seldom changes.
void JournalSegments::SetCapacity(std::int64_t capacity_bytes) {
  capacity_bytes_ = capacity_bytes;
  std::int64_t bytes = most_segment_bytes_;
  while (bytes > capacity_bytes / kLeastSegmentsPerDisk && bytes >= 2 * kMinSegmentBytes)
    bytes = FloorToSector(bytes / 2);
  if (std::exchange(segment_bytes_, bytes) <= bytes) return;
  emptied_.insert(emptied_.end(), spares_.begin(), spares_.end());
  spares_.clear();
  work_.NotifyAll();
}

std::int64_t JournalSegments::spare_bytes() const {
  std::int64_t bytes = 0;
  for (const auto& spare : spares_) bytes += spare->file_bytes;
  return bytes;
}

Task<Result<std::vector<Journal::Found>>> JournalSegments::Recover() {
  UPWELL_CO_LET(files, co_await ListSegments(disk_));
  std::vector<Journal::Found> found;
  UPWELL_CO_TRY(co_await ForEach(files.size(), kScansInFlight,
                                 [&](std::size_t i) { return RecoverFile(files[i], found); }));
  spare_wanted_ = true;
  scope_.Spawn(Tidy());
  co_return found;
}

Task<Status> JournalSegments::RecoverFile(SegmentFile listed, std::vector<Journal::Found>& found) {
  const auto& [entry, salt] = listed;
  UPWELL_CO_LET(file, co_await disk_.Open(entry.name));
  // A process that was killed may have left writes in the device's cache.
  UPWELL_CO_TRY(co_await file->Sync());
  UPWELL_CO_LET(pieces, co_await ScanSegment(runtime_, file, salt, entry.size_bytes));

  const std::shared_ptr<JournalSegment> segment = NewSegment(salt, entry.size_bytes);
  segment->file = file;
  segment->holds = std::ssize(pieces) + 1;
  held_[segment->number] = segment;
  for (Journal::Found& piece : pieces) {
    piece.slot.segment = segment->number;
    found.push_back(piece);
  }
  Release(segment->number);
  co_return Status();
}

Task<Result<std::shared_ptr<JournalSegment>>> JournalSegments::Take() {
  if (spares_.empty()) {
    UPWELL_CO_LET(created, co_await Create());
    spares_.push_back(created);
  }
  std::shared_ptr<JournalSegment> segment = std::move(spares_.front());
  spares_.pop_front();
  segment->holds = 1;
  held_[segment->number] = segment;
  spare_wanted_ = true;
  work_.NotifyAll();
  co_return segment;
}

std::shared_ptr<JournalSegment> JournalSegments::Find(std::uint32_t number) const {
  const auto found = held_.find(number);
  return found == held_.end() ? nullptr : found->second;
}

void JournalSegments::Release(std::uint32_t number) {
  const auto found = held_.find(number);
  UPWELL_CHECK(found != held_.end(), "journal segment {} was released too often", number);
  if (--found->second->holds > 0) return;
  emptied_.push_back(std::move(found->second));
  held_.erase(found);
  work_.NotifyAll();
}

void JournalSegments::Extend(JournalSegment& segment, std::int64_t end_bytes) {
  segment.end_bytes = end_bytes;
  used_bytes_ += std::max<std::int64_t>(end_bytes - segment.file_bytes, 0);
  segment.file_bytes = std::max(segment.file_bytes, end_bytes);
}

std::shared_ptr<JournalSegment> JournalSegments::NewSegment(std::uint64_t salt,
                                                            std::int64_t file_bytes) {
  used_bytes_ += file_bytes;
  return std::make_shared<JournalSegment>(JournalSegment{
      .number = ++last_number_, .salt = salt, .file_bytes = file_bytes, .usual_bytes = file_bytes});
}

Task<Result<std::shared_ptr<JournalSegment>>> JournalSegments::Create() {
  std::shared_ptr<JournalSegment> segment = NewSegment(runtime_.Random(), segment_bytes_);
  const Result<std::shared_ptr<File>> file = co_await disk_.Open(SegmentName(segment->salt));
  segment->failure = file.status();
  if (file.ok()) {
    segment->file = *file;
    segment->failure = co_await segment->file->Resize(segment->usual_bytes);
  }
  if (segment->failure.ok()) co_return segment;
  emptied_.push_back(segment);
  work_.NotifyAll();
  co_return segment->failure;
}

Task<Status> JournalSegments::Retire(std::shared_ptr<JournalSegment> segment) {
  if (segment->failure.ok() && !segment->unreadable && std::ssize(spares_) < max_spares_ &&
      segment->file_bytes >= segment_bytes_) {
    const std::uint64_t salt = runtime_.Random();
    const std::int64_t bytes = segment_bytes_;
    segment->failure = co_await disk_.Rename(SegmentName(segment->salt), SegmentName(salt));
    if (segment->failure.ok()) {
      segment->salt = salt;
      segment->failure = co_await segment->file->Resize(bytes);
    } else {
      // The file may have either name now.
      emptied_.push_back(NewSegment(salt, 0));
      emptied_.back()->failure = segment->failure;
    }
    if (segment->failure.ok()) {
      spares_.push_back(NewSegment(salt, bytes));
      spares_.back()->file = segment->file;
      used_bytes_ -= segment->file_bytes;
      co_return Status();
    }
  }
  UPWELL_CO_TRY(co_await disk_.Remove(SegmentName(segment->salt)));
  used_bytes_ -= segment->file_bytes;
  co_return Status();
}

Task<> JournalSegments::Tidy() {
  while (true) {
    if (!emptied_.empty()) {
      const std::shared_ptr<JournalSegment> segment = std::move(emptied_.front());
      emptied_.pop_front();
      if (const Status status = co_await Retire(segment); !status.ok()) {
        segment->failure = status;
        emptied_.push_back(segment);
        co_await Sleep(kRetryInterval);
      }
    } else if (std::exchange(spare_wanted_, false) && spares_.empty() && max_spares_ > 0 &&
               used_bytes_ + segment_bytes_ <= capacity_bytes_) {
      // After a failure, `Take` tries for itself, and has someone to tell.
      const Result<std::shared_ptr<JournalSegment>> created = co_await Create();
      if (created.ok()) spares_.push_back(*created);
    } else {
      co_await work_.Wait();
    }
  }
}

}  // namespace upwell
