#include "node/replica/log_bookmark.h"

#include "base/sabotage.h"
#include "base/scope.h"
#include "base/status.h"
#include "tiers/common/direct_io.h"
#include "tiers/common/stored.h"

namespace upwell {
namespace {

constexpr std::uint64_t kFormat = 1;
constexpr const char* kFileName = "log-bookmark";
// Written in turn, a sector each, so that a torn write leaves the place before it.
constexpr std::int64_t kSyncedSlots = 2;
// A third is written at once, and never waits for a sync, which would slow the journal's. It
// outlives the process, and also the machine unless the drive loses its cache.
constexpr std::int64_t kUnsyncedSlot = kSyncedSlots;
// Unless a commit waits for it, the bookmark may lag by this much.
constexpr Duration kGapBetweenSyncs = 100ms;
constexpr Duration kGapBetweenWrites = 2ms;
constexpr Duration kNoteTimeout = 10s;

struct StoredPlace {
  std::uint64_t checksum;
  std::uint64_t format;
  LogBookmark::Place place;
};

}  // namespace

Status LogWentBackwards(std::string_view evidence) {
  return Error(Code::kDataLoss,
               "the log in etcd has gone backwards: {}. It may lack acknowledged writes, so this "
               "node stops. Give etcd its newest directories back; if they are gone for good, "
               "discard etcd's data and run `upwell recover`",
               evidence);
}

LogBookmark::LogBookmark(const LogView& log, Runtime& runtime, Disk& disk, Caller& caller)
    : log_(log),
      runtime_(runtime),
      disk_(disk),
      caller_(caller),
      written_{&LogBookmark::SaveUnsynced, kGapBetweenWrites},
      synced_{&LogBookmark::Save, kGapBetweenSyncs} {}

Task<Status> LogBookmark::Load() {
  UPWELL_CO_LET(files, co_await disk_.List());
  if (std::ranges::count(files, kFileName, &FileEntry::name) == 0) co_return Status();
  UPWELL_CO_LET(file, co_await disk_.Open(kFileName));
  for (std::int64_t slot = 0; slot <= kUnsyncedSlot; ++slot) {
    const auto bytes = co_await ReadExactly(file, slot * kSectorBytes, sizeof(StoredPlace));
    if (bytes.code() != Code::kDataLoss) UPWELL_CO_TRY(bytes);
    if (!bytes.ok() || !IsSealed(bytes->span(), 0)) continue;
    const auto stored = RecordAt<StoredPlace>(bytes->span());
    if (stored.format != kFormat) {
      co_return Error(Code::kInvalidArgument,
                      "{} has format {}, and this release reads {}; upgrade Upwell", kFileName,
                      stored.format, kFormat);
    }
    if (loaded_ && loaded_->batch >= stored.place.batch) continue;
    loaded_ = stored.place;
    if (slot != kUnsyncedSlot) next_slot_ = (slot + 1) % kSyncedSlots;
  }
  co_return Status();
}

bool LogBookmark::IsOfThisLog() const {
  const pb::Found& found = log_.state().found;
  return loaded_ && loaded_->cluster_id == found.cluster_id() && loaded_->life == found.life() &&
         loaded_->era == found.era();
}

void LogBookmark::OnBatch() {
  if (loaded_ && loaded_->batch == log_.state().last_batch) {
    batch_differs_ = loaded_->batch_checksum != log_.state().last_checksum;
    had_left_ = !log_.state().members.contains(MemberId{loaded_->member});
  }
}

Status LogBookmark::Check() const {
  if (!IsOfThisLog() || Sabotaged("ignore-bookmark")) return {};
  const LogState& state = log_.state();
  if (state.last_batch < loaded_->batch) {
    return LogWentBackwards(fmt::format("it ends at batch {}, but this node has read batch {}",
                                        state.last_batch, loaded_->batch));
  }
  // Nodes that knew no better may have made it as long again, and even trimmed it.
  if (batch_differs_) {
    return LogWentBackwards(
        fmt::format("its batch {} is not the one that this node has read", loaded_->batch));
  }
  const auto node = state.nodes.find(NodeId{loaded_->node});
  const std::uint64_t newest_member = node == state.nodes.end() ? 0 : Raw(node->second.member);
  if (newest_member < loaded_->member) {
    return LogWentBackwards(
        fmt::format("it lacks this node's registration at version {}", loaded_->member));
  }
  return {};
}

Task<> LogBookmark::Run() {
  Scope syncing;
  syncing.Spawn(Follow(synced_));
  co_await Follow(written_);
}

Task<> LogBookmark::Follow(Track& track) {
  Place place = IsOfThisLog() ? *loaded_ : Place{};
  const LogState& state = log_.state();
  for (;;) {
    while (state.last_batch == track.saved_batch) co_await log_.NextBatch();
    place.cluster_id = state.found.cluster_id();
    place.life = state.found.life();
    place.era = state.found.era();
    place.batch = state.last_batch;
    place.batch_checksum = state.last_checksum;
    if (const auto self = state.members.find(log_.self()); self != state.members.end()) {
      place.node = Raw(self->second.node);
      place.member = Raw(self->first);
    }
    track.saving_since = Now();
    // The journal reports a disk that fails.
    track.failing = !(co_await (this->*track.save)(place)).ok();
    track.saving_since.reset();
    if (!track.failing) track.saved_batch = place.batch;
    track.tried.NotifyAll();
    if (track.failing) {
      co_await Sleep(kGapBetweenSyncs);
    } else if (track.awaited_batch <= track.saved_batch) {
      co_await track.awaited.Wait(Now() + track.gap);
    }
  }
}

Task<bool> LogBookmark::AwaitOwn(std::uint64_t batch, std::optional<Duration> patience) {
  Track& track = synced_;
  track.awaited_batch = std::max(track.awaited_batch, batch);
  if (track.saved_batch < batch) track.awaited.NotifyAll();
  while (track.saved_batch < batch) {
    if (patience && track.failing) co_return false;
    if (!co_await track.tried.Wait(patience ? track.saving_since.value_or(Now()) + *patience
                                            : kNever)) {
      co_return false;
    }
  }
  co_return true;
}

Task<> LogBookmark::AwaitSynced(Duration patience) {
  const std::uint64_t batch = log_.state().last_batch;
  if (co_await AwaitOwn(batch, patience)) co_return;
  const Future<bool> noted;
  pb::BookmarkRequest request;
  request.set_batch(batch);
  const auto ask = [&](MemberId member) -> Task<> {
    const bool done = member == log_.self()
                          ? co_await AwaitOwn(batch)
                          : (co_await caller_.Call<BookmarkMethod>(log_.AddressOf(member), request,
                                                                   Now() + kNoteTimeout))
                                .ok();
    if (!done) co_return;
    noted.Set(true);
    if (member != log_.self()) stand_in_ = member;
  };
  Scope asking;
  asking.Spawn(ask(log_.self()));
  // It begins with the member that helped last, and asks one more whenever its patience runs out.
  for (MemberId next = stand_in_; !noted.ready();) {
    const auto& members = log_.state().members;
    auto member = members.lower_bound(next);
    if (member == members.end()) member = members.begin();
    if (member != members.end()) {
      next = MemberId{Raw(member->first) + 1};
      if (member->first == log_.self() && members.size() > 1) continue;
      if (member->first != log_.self()) asking.Spawn(ask(member->first));
    }
    co_await noted.Wait(Now() + patience);
  }
}

Answered<BookmarkMethod> LogBookmark::Note(const pb::BookmarkRequest& request) {
  if (!co_await Within(Now() + kNoteTimeout, AwaitOwn(request.batch()))) {
    co_return Error(Code::kUnavailable, "its disk has not noted batch {}", request.batch());
  }
  co_return Answer<pb::Empty>{};
}

Task<Status> LogBookmark::Save(Place place) {
  UPWELL_CO_TRY(co_await Write(next_slot_, place));
  UPWELL_CO_TRY(co_await file_->Sync());
  next_slot_ = (next_slot_ + 1) % kSyncedSlots;
  co_return Status();
}

Task<Status> LogBookmark::SaveUnsynced(Place place) { return Write(kUnsyncedSlot, place); }

Task<Status> LogBookmark::Write(std::int64_t slot, Place place) {
  if (!file_) {
    UPWELL_CO_LET(opened, co_await disk_.Open(kFileName));
    if (!file_) file_ = std::move(opened);
  }
  const Bytes bytes = Bytes::Copy(BytesOf(StoredPlace{0, kFormat, place}));
  Seal(Writable(bytes), 0);
  co_return co_await WriteJoined(runtime_, file_, slot * kSectorBytes, {bytes});
}

}  // namespace upwell
