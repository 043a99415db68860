#include "node/replica/log_bookmark.h"

#include <absl/strings/numbers.h>

#include <ranges>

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
// A fourth holds the file's own stamp, which a copy of it does not match.
constexpr std::int64_t kStampSlot = kUnsyncedSlot + 1;
// Each restart names an empty file after a batch that it has synced. An older copy that is written
// over the directory keeps the stamp, but it leaves that file too.
constexpr std::string_view kReachedPrefix = "log-reached-";
// Unless a commit waits for it, the bookmark may lag by this much.
constexpr Duration kGapBetweenSyncs = 100ms;
constexpr Duration kGapBetweenWrites = 2ms;
// The log gets a batch about once a second.
constexpr Duration kSyncMemory = 2s;
constexpr Duration kNoteTimeout = 10s;
// A disk that has hung for this long counts as a machine that is down.
constexpr Duration kStuckAfter = kNoteTimeout / 2;
// So does one that has failed this many saves in a row. It is not merely slow.
constexpr int kStuckAfterFailures = 8;

struct StoredPlace {
  std::uint64_t checksum;
  std::uint64_t format;
  LogBookmark::Place place;
};

struct StoredStamp {
  std::uint64_t checksum;
  std::uint64_t stamp;
};

// Zero for any other file.
std::uint64_t BatchReached(const FileEntry& file) {
  std::uint64_t batch = 0;
  const bool named = file.name.starts_with(kReachedPrefix) &&
                     absl::SimpleAtoi(file.name.substr(kReachedPrefix.size()), &batch);
  return named ? batch : 0;
}

// Of the nodes that are not drained. It stops counting at `most`.
std::size_t CountMachines(const LogState& state, std::size_t most,
                          const std::function<bool(NodeId)>& counts = nullptr) {
  std::vector<NodeId> firsts;
  for (const auto& [id, node] : state.nodes) {
    if (firsts.size() == most) break;
    if (counts && !counts(id)) continue;
    const auto shares = [&](NodeId first) { return state.ShareMachine(first, id); };
    if (!node.drained && node.member != MemberId{} && std::ranges::none_of(firsts, shares))
      firsts.push_back(id);
  }
  return firsts.size();
}

bool AllNodesAreUp(const LogState& state) {
  return CountMachines(state, 1, [&](NodeId node) {
           return !state.InGoodStanding(state.nodes.at(node).member);
         }) == 0;
}

// Among fewer than five, only one may be in doubt. Of two, the second has the spare bookmark.
std::size_t SureBookmarksFor(std::size_t copies, const LogState& state, std::size_t machines) {
  if (CountMachines(state, 3) == 2) return 1;
  return machines >= VotersFor(copies) ? copies : kFewestCopies;
}

}  // namespace

bool SpansMachines(const LogState& state) { return CountMachines(state, 2) == 2; }

std::size_t SureBookmarks(const LogState& state, std::size_t machines) {
  return SureBookmarksFor(state.copies(), state, machines);
}

std::size_t BookmarksWithSpare(const LogState& state, std::size_t copies) {
  return SureBookmarksFor(copies, state, CountMachines(state, VotersFor(copies))) + 1;
}

bool MayGetSpareBookmark(const LogState& state, const LogBookmark::Backing& backing) {
  const auto is_up = [&](NodeId node) { return state.InGoodStanding(state.nodes.at(node).member); };
  const auto counts = [&](NodeId node) { return is_up(node) && backing.is_awaited(node); };
  const std::size_t needed = BookmarksWithSpare(state, state.copies());
  if (CountMachines(state, needed, counts) == needed) return true;
  // One machine's commits need no spare bookmark.
  return !SpansMachines(state) || (backing.all_nodes_suffice() && AllNodesAreUp(state));
}

Status LogWentBackwards(std::string_view evidence) {
  return Error(Code::kDataLoss,
               "the log in etcd has gone backwards: {}. It may lack acknowledged writes, so this "
               "node stops. Give etcd its newest directories back; if they are gone for good, "
               "discard etcd's data and run `upwell recover`",
               evidence);
}

LogBookmark::LogBookmark(const LogView& log, const NodeLimits& limits, Runtime& runtime, Disk& disk,
                         Caller& caller)
    : log_(log),
      runtime_(runtime),
      disk_(disk),
      caller_(caller),
      tree_(log, limits),
      written_{&LogBookmark::SaveUnsynced, kGapBetweenWrites},
      synced_{&LogBookmark::Save, kGapBetweenSyncs} {}

Task<Status> LogBookmark::Load() {
  UPWELL_CO_LET(files, co_await disk_.List());
  const auto entry = std::ranges::find(files, kFileName, &FileEntry::name);
  if (entry == files.end()) co_return Status();
  UPWELL_CO_LET(file, co_await disk_.Open(kFileName));
  const auto stamp = co_await ReadExactly(file, kStampSlot * kSectorBytes, sizeof(StoredStamp));
  if (stamp.code() != Code::kDataLoss) UPWELL_CO_TRY(stamp);
  is_copy_ = stamp.ok() && IsSealed(stamp->span(), 0) &&
             RecordAt<StoredStamp>(stamp->span()).stamp != entry->stamp;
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
  for (const FileEntry& other : files) is_copy_ |= loaded_ && BatchReached(other) > loaded_->batch;
  if (loaded_) found_ = {*loaded_, !is_copy_};
  co_return Status();
}

bool LogBookmark::IsOfThisLog() const {
  const pb::Found& found = log_.state().found;
  return loaded_ && loaded_->cluster_id == found.cluster_id() && loaded_->life == found.life() &&
         loaded_->era == found.era();
}

void LogBookmark::OnBatch() {
  if (std::exchange(pulse_, log_.state().pulse) != log_.state().pulse) synced_.tried.NotifyAll();
  if (log_.state().copies() == kMostCopies) thrice_through_ = log_.state().last_batch + 1;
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
  const auto stamp = [this]() -> Task<> {
    // A copy is as good as the original once it is up to date.
    while (synced_.saved_batch == 0 || !(co_await Stamp()).ok()) co_await synced_.tried.Wait();
    if (!loaded_) co_return;  // The file is new, so no earlier run's stamp matches it.
    const std::uint64_t earlier = IsOfThisLog() ? loaded_->batch : 0;
    while (synced_.saved_batch <= earlier || !(co_await NameReached(synced_.saved_batch)).ok())
      co_await synced_.tried.Wait();
  };
  syncing.Spawn(stamp());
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
    track.trying_since = std::min(track.trying_since, Now());
    // The journal reports a disk that fails.
    const bool failing = !(co_await (this->*track.save)(place)).ok();
    track.failures = failing ? std::min(track.failures + 1, kStuckAfterFailures) : 0;
    if (!failing) {
      track.saved_batch = place.batch;
      track.trying_since = kNever;
    }
    track.tried.NotifyAll();
    if (failing) {
      co_await Sleep(kGapBetweenSyncs);
    } else if (track.awaited_batch <= track.saved_batch) {
      co_await track.awaited.Wait(Now() + track.gap);
    }
  }
}

void LogBookmark::Hurry(std::uint64_t batch) {
  synced_.awaited_batch = std::max(synced_.awaited_batch, batch);
  if (synced_.saved_batch < batch) synced_.awaited.NotifyAll();
}

Task<bool> LogBookmark::AwaitSynced(Duration patience, const Backing* backing) {
  const LogState& state = log_.state();
  const std::uint64_t batch = state.last_batch;
  const Version version = state.version;
  Hurry(batch);
  // A log that is put back may say three copies, so three machines must know of any change to two.
  const std::size_t places =
      noted_thrice_ < thrice_through_ && !Sabotaged("two-bookmarks") ? kMostCopies : kFewestCopies;
  if (!SpansMachines(state) || Sabotaged("no-spare-bookmark") || Sabotaged("two-bookmarks"))
    backing = nullptr;
  const std::size_t with_spare = BookmarksWithSpare(state, places);
  const auto is_backed = [&] {
    return backing == nullptr || state.pulse >= version ||
           Noters(batch, backing).size() >= with_spare ||
           (backing->all_nodes_suffice() && IsEverywhere(batch));
  };
  // One more is asked soon, so that one which has failed hardly holds up a commit.
  std::size_t helpers = std::max(places, backing == nullptr ? 0 : with_spare) - 1;
  for (MonotonicTime widen_at = Now() + patience / 8; !IsNoted(batch, places) || !is_backed();) {
    const bool lacks_spare = !AskHelpers(batch, helpers, backing) && !is_backed();
    if (lacks_spare) backing->want_pulse(version);
    co_await synced_.tried.Wait(widen_at);
    if (Now() < widen_at) continue;
    // The pulse may never come, and then only the bookmarks of all nodes will do.
    helpers = lacks_spare && AllNodesAreUp(state) ? std::max(helpers + 1, state.members.size())
                                                  : helpers + 1;
    widen_at = Now() + patience;
  }
  if (places == kMostCopies) noted_thrice_ = std::max(noted_thrice_, batch);
  co_return backing != nullptr && backing->all_nodes_suffice() && IsEverywhere(batch);
}

// One node does not stand for its machine, since an older log may name only another there. And a
// start may leave out one that is expelled, whatever it has noted.
bool LogBookmark::IsEverywhere(std::uint64_t batch) const {
  const LogState& state = log_.state();
  const auto lacks_it = [&](NodeId node) {
    const MemberId member = state.nodes.at(node).member;
    if (!state.InGoodStanding(member)) return true;
    if (member == log_.self()) return synced_.saved_batch < batch;
    const auto helper = helpers_.find(member);
    return helper == helpers_.end() || helper->second.noted_batch < batch;
  };
  return CountMachines(state, 1, lacks_it) == 0;
}

bool LogBookmark::IsApart(MemberId member, std::span<const MemberId> others,
                          bool by_machine) const {
  const LogState& state = log_.state();
  return std::ranges::none_of(others, [&](MemberId other) {
    return other == member || (by_machine && state.ShareMachine(state.members.at(member).node,
                                                                state.members.at(other).node));
  });
}

bool LogBookmark::IsStuck() const {
  return synced_.trying_since < Now() - kStuckAfter || synced_.failures == kStuckAfterFailures;
}

bool LogBookmark::IsAwaited(MemberId member, const Backing* backing) const {
  return backing == nullptr || backing->is_awaited(log_.state().members.at(member).node);
}

// One of each machine.
std::vector<MemberId> LogBookmark::Noters(std::uint64_t batch, const Backing* backing) const {
  const LogState& state = log_.state();
  std::vector<MemberId> noters;
  const auto add = [&, by_machine = SpansMachines(state)](MemberId member) {
    if (state.members.contains(member) && IsAwaited(member, backing) &&
        IsApart(member, noters, by_machine))
      noters.push_back(member);
  };
  if (synced_.saved_batch >= batch) add(log_.self());
  for (const auto& [member, helper] : helpers_) {
    if (helper.noted_batch >= batch) add(member);
  }
  return noters;
}

bool LogBookmark::IsNoted(std::uint64_t batch, std::size_t places) {
  const LogState& state = log_.state();
  std::erase_if(helpers_, [&](const auto& helper) {
    return !helper.second.asked && !state.members.contains(helper.first);
  });
  const std::vector<MemberId> noted = Noters(batch);
  const auto is_apart = [&, by_machine = SpansMachines(state)](MemberId other) {
    return IsApart(other, noted, by_machine);
  };
  if (noted.empty() && synced_.saved_batch < batch) return false;
  if (noted.size() >= places) return true;
  const auto is_stuck = [&](MemberId member) {
    if (member == log_.self()) return IsStuck();
    const auto helper = helpers_.find(member);
    return helper != helpers_.end() && helper->second.refused_batch >= batch;
  };
  return std::ranges::none_of(state.members, [&](const auto& member) {
    return state.InGoodStanding(member.first) && is_apart(member.first) && !is_stuck(member.first);
  });
}

// Relays get a batch long before their followers do. Then those that answered last come first.
bool LogBookmark::AskHelpers(std::uint64_t batch, std::size_t count, const Backing* backing) {
  const LogState& state = log_.state();
  const bool by_machine = SpansMachines(state);
  const std::set<MemberId>& relays = tree_.place().all_relays;
  std::vector<std::tuple<bool, bool, std::uint64_t, std::uint64_t>> ranked;
  for (const auto& [id, member] : state.members) {
    if (id != log_.self() && state.InGoodStanding(id))
      ranked.emplace_back(!IsAwaited(id, backing), !relays.contains(id), ~helpers_[id].noted_batch,
                          Raw(id));
  }
  std::ranges::sort(ranked);
  std::vector<MemberId> members;
  if (state.members.contains(log_.self())) members.push_back(log_.self());
  std::vector<MemberId> neighbours;  // Of those, so they come last.
  for (const auto& [is_new, follows, lag, id] : ranked) {
    if (members.size() > count) break;
    (IsApart(MemberId{id}, members, by_machine) ? members : neighbours).push_back(MemberId{id});
  }
  const auto awaited =
      std::ranges::count_if(members, [&](MemberId member) { return IsAwaited(member, backing); });
  std::erase(members, log_.self());
  members.insert(members.end(), neighbours.begin(), neighbours.end());
  for (const MemberId member : members | std::views::take(count)) {
    Helper& helper = helpers_[member];
    if (std::max(helper.noted_batch, helper.refused_batch) < batch &&
        !std::exchange(helper.asked, true))
      asking_.Spawn(Ask(member));
  }
  return std::cmp_greater(awaited, count);
}

Task<> LogBookmark::Ask(MemberId member) {
  pb::BookmarkRequest request;
  request.set_batch(log_.state().last_batch);
  const auto reply =
      co_await caller_.Call<BookmarkMethod>(log_.AddressOf(member), request, Now() + kNoteTimeout);
  const bool refused = reply.code() == Code::kIoError;
  if (!reply.ok() && !refused) co_await Sleep(kGapBetweenSyncs);
  helpers_[member] = {.noted_batch = reply.ok() ? request.batch() : 0,
                      .refused_batch = refused ? request.batch() : 0};
  synced_.tried.NotifyAll();
}

Answered<BookmarkMethod> LogBookmark::Note(const pb::BookmarkRequest& request) {
  Hurry(request.batch());
  for (const MonotonicTime end = Now() + kNoteTimeout; synced_.saved_batch < request.batch();) {
    if (IsStuck()) co_return Error(Code::kIoError, "its disk has failed or hangs");
    if (Now() >= end)
      co_return Error(Code::kUnavailable, "its disk has not noted batch {}", request.batch());
    co_await synced_.tried.Wait(Now() + kGapBetweenSyncs);
  }
  co_return Answer<pb::Empty>{};
}

Task<Status> LogBookmark::Stamp() {
  UPWELL_CO_LET(files, co_await disk_.List());
  const auto entry = std::ranges::find(files, kFileName, &FileEntry::name);
  if (entry == files.end()) co_return Status();
  const Bytes bytes = Bytes::Copy(BytesOf(StoredStamp{0, entry->stamp}));
  Seal(Writable(bytes), 0);
  co_return co_await WriteJoined(runtime_, file_, kStampSlot * kSectorBytes, {bytes});
}

Task<Status> LogBookmark::NameReached(std::uint64_t batch) {
  UPWELL_CO_TRY(co_await disk_.Open(fmt::format("{}{}", kReachedPrefix, batch)));
  UPWELL_CO_LET(files, co_await disk_.List());
  for (const FileEntry& file : files) {
    if (const std::uint64_t reached = BatchReached(file); reached != 0 && reached != batch)
      UPWELL_CO_TRY(co_await disk_.Remove(file.name));
  }
  co_return Status();
}

Duration LogBookmark::LatestSync() const {
  const MonotonicTime now = Now();
  return std::max(now - std::min(sync_began_, now),
                  last_sync_ended_ > now - kSyncMemory ? last_sync_ : 0ns);
}

Task<Status> LogBookmark::Save(Place place) {
  UPWELL_CO_TRY(co_await Write(next_slot_, place));
  sync_began_ = Now();
  const Status synced = co_await file_->Sync();
  last_sync_ended_ = Now();
  last_sync_ = last_sync_ended_ - std::exchange(sync_began_, kNever);
  UPWELL_CO_TRY(synced);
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
