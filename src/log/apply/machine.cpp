#include "log/apply/machine.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/bytes.h"
#include "base/status.h"
#include "grid/cuts.h"
#include "log/apply/edits.h"
#include "log/apply/level.h"
#include "log/apply/membership.h"
#include "log/datasets/append_rules.h"
#include "log/datasets/group_calls.h"
#include "log/datasets/relabelling.h"
#include "log/datasets/step_rules.h"
#include "log/datasets/write_marks.h"
#include "log/history/history_clock.h"
#include "log/history/history_settings.h"
#include "log/history/moments.h"
#include "log/state/encoding.h"
#include "log/state/layout_rules.h"
#include "log/state/panel.h"
#include "log/state/prepared.h"

namespace upwell {
namespace {

constexpr std::uint32_t kMaxShards = 65'536;
constexpr std::uint64_t kFirstArrayIds = std::uint64_t{1} << 41;
constexpr std::uint64_t kHashMultiplier = 0x9e3779b97f4a7c15;  // Odd, so that it loses no bit.
// A sweep visits every decided change, so it waits until it may remove one in this many.
constexpr std::uint64_t kSweepShare = 4;
// How a serialized record begins if it is a change: its field's number, and "length-delimited".
constexpr char kChangeTag = pb::Record::kChangeFieldNumber << 3 | 2;

// One change after another reuses the same message and its lists, which halves the time.
bool ParseRecord(const std::string& bytes, pb::Record& record) {
  if (!bytes.starts_with(kChangeTag)) return record.ParseFromString(bytes);
  record.mutable_change()->Clear();
  return record.MergeFromString(bytes);
}

Status Damaged(std::uint64_t batch) {
  return Error(Code::kDataLoss, "batch {} of the log is damaged", batch);
}

Status HorizonInFuture() { return {Code::kInvalidArgument, "a horizon in the future"}; }

constexpr std::size_t kMostEqualPulses = 2;

// Two committers may each have found the last pulse in a place of their own. Only one goes on.
Status ApplyPulse(LogState& state, const pb::Pulse& pulse) {
  const Version position{pulse.position()};
  if (position == Version{}) {
    state.pulse_wanted = state.version;
  } else if (Version{pulse.follows()} == state.pulse && position > state.pulse) {
    std::vector<Version>& equals = state.equal_pulses;
    if (state.level >= Level::kRelease07) equals.insert(equals.begin(), state.pulse);
    const bool may_confirm = state.pulse <= state.pulse_wanted;
    equals.resize(may_confirm ? 0 : std::min(equals.size(), kMostEqualPulses));
    state.pulse = position;
  } else {
    return {Code::kOutdated, "another pulse came first"};
  }
  return {};
}

// A watch that a change sets begins after that change's own writes.
std::vector<ArrayId> WatchedBefore(const pb::Change& change, Level level,
                                   std::span<const ArrayId> watched) {
  std::set<ArrayId> arrays(watched.begin(), watched.end());
  for (const pb::Edit& edit : change.edits()) {
    if (edit.has_watch() && level >= Level::kRelease03) arrays.erase(ArrayId{edit.watch().array()});
  }
  return {arrays.begin(), arrays.end()};
}

CommittedWrite WithParts(CommittedWrite write, std::span<const CommittedWrite::Part> parts) {
  for (const CommittedWrite::Part& part : parts) {
    Cuts(*part.array->layout, part.box).AppendShards(write.shards);
    write.parts.push_back(part);
  }
  const std::set<ShardId> shards(write.shards.begin(), write.shards.end());
  write.shards.assign(shards.begin(), shards.end());
  return write;
}

// They come after its other clears, and before its cells.
CommittedWrite WithClears(CommittedWrite write, std::span<const CommittedWrite::Part> clears) {
  const auto first = std::ranges::count_if(write.parts, &CommittedWrite::Part::clears);
  write = WithParts(std::move(write), clears);
  std::rotate(write.parts.begin() + first, write.parts.end() - clears.size(), write.parts.end());
  return write;
}

}  // namespace

// Messages are written with any text and to any depth, but parsed only within limits. A change that
// has just been parsed lies two levels deeper in a batch.
Status CheckLoggable(const pb::Record& record) {
  google::protobuf::Arena arena;
  pb::Batch& batch = *pb::Batch::default_instance().New(&arena);
  *batch.add_records() = record;
  if (batch.ParseFromString(batch.SerializeAsString())) return {};
  return {Code::kInvalidArgument, "the record has text that is not UTF-8, or is nested too deeply"};
}

void LogMachine::Restore(LogState state, Unarchived unarchived) {
  unarchived_ = std::move(unarchived);
  state_ = std::move(state);
  state_.decided.clear();
  checkpoint_ = state_;
}

Status LogMachine::Apply(std::string_view batch, const Observer& observer) {
  const std::uint64_t number = state_.last_batch + 1;
  pb::UnparsedBatch parsed;
  if (stopped_ || !parsed.ParseFromArray(batch.data(), static_cast<int>(batch.size()))) {
    return Damaged(number);
  }
  UPWELL_TRY(CheckFollows(parsed));
  RaiseLevel(state_, Level{parsed.format()});
  state_.last_batch = number;
  state_.last_checksum = Checksum(batch);
  AdvanceClock(state_, parsed);
  pb::Record record;
  for (const std::string& bytes : parsed.records()) {
    if (!ParseRecord(bytes, record)) {
      stopped_ = true;
      --state_.last_batch;
      return Damaged(number);
    }
    state_.version = Version{Raw(state_.version) + 1};
    const CommittedWrite* write = nullptr;
    deeds_.clear();
    Status status = ApplyRecord(record, write);
    // A checkpoint has already copied the state, which must not differ from that copy.
    if (status.ok() && !record.has_checkpoint() && state_.level >= Level::kRelease02) {
      state_.accepted_hash = (state_.accepted_hash ^ Raw(state_.version)) * kHashMultiplier;
    }
    observer({record,
              std::ssize(bytes),
              parsed.nonce(),
              {state_.version, std::move(status), CreatedAt(state_.version)},
              write,
              deeds_});
  }
  return {};
}

Status LogMachine::CheckFollows(const pb::UnparsedBatch& batch) const {
  const std::uint64_t number = state_.last_batch + 1;
  UPWELL_LET(level, LevelOfFormat(batch.format(), options_.known_level));
  if (batch.previous_checksum() != state_.last_checksum ||
      (state_.founded() && level < state_.level)) {
    return Error(Code::kDataLoss, "batch {} of the log does not follow the one before", number);
  }
  if (batch.state_hash() != 0 && number > options_.ignore_hashes_through &&
      batch.state_hash() != HashOf(state_)) {
    return Error(Code::kDataLoss,
                 "this node's state differs from the committer's at batch {} of the log, so it "
                 "stops; see \"A node whose state differs\" in docs/recovery.md",
                 number);
  }
  return {};
}

Status LogMachine::ApplyRecord(const pb::Record& record, const CommittedWrite*& write) {
  if (!state_.founded()) return Found(record.found());
  UPWELL_TRY(CheckKindExists(record, state_.level));
  switch (record.kind_case()) {
    case pb::Record::kChange: {
      const auto extended = ExtendGroupCalls(state_, record.change());
      Status status = Commit(extended ? *extended : record.change(), write);
      if (status.code() == Code::kOutdated) return status;
      decided_[IdOf(record.change())] = state_.version;
      if (!status.ok()) {
        // Its tickets are left as they were, so that a corrected commit can still use them.
        refusals_[state_.version] = status;
        return status;
      }
      for (const WriteId id : PreparedIds(record.change())) decided_[id] = state_.version;
      return status;
    }
    case pb::Record::kHorizon:
      return AdvanceHorizon(Version{record.horizon()});
    case pb::Record::kWriteHorizon:
      if (Version{record.write_horizon()} >= state_.version) return HorizonInFuture();
      state_.write_horizon = std::max(state_.write_horizon, Version{record.write_horizon()});
      return {};
    case pb::Record::kCheckpoint:
      std::erase_if(state_.unsettled_cells,
                    [this](const auto& array) { return !state_.catalog->Find(array.first); });
      ForgetMarksOfDeletedArrays(state_);
      ForgetNeedlessRegions(state_);
      ForgetNeedlessSettings(state_);
      checkpoint_ = state_;
      checkpoint_.decided.reserve(decided_.size());
      for (const auto& [id, version] : decided_) {
        if (version >= state_.horizon) checkpoint_.decided.push_back(id.low);
      }
      ForgetArchivedCommits();
      return {};
    case pb::Record::kArchived:
      return AcceptRoot(record.archived());
    case pb::Record::kPulse:
      return ApplyPulse(state_, record.pulse());
    case pb::Record::kLosses:
      UPWELL_TRY(ApplyLosses(record.losses(), state_.level, state_.shards.size(), state_.lost));
      UncoverLost(state_, record.losses());
      NoteGivenUpCells(state_, record.losses());
      return {};
    case pb::Record::kDamaged:
      return ApplyLosses(record.damaged(), state_.level, state_.shards.size(), state_.damaged);
    case pb::Record::kLeaseLength:
      return LeaseLength(state_, ArrayId{record.lease_length()});
    case pb::Record::kPanel:
      return SeatPanel(state_, record.panel());
    case pb::Record::kNotaryEnded:
      return EndNotary(state_, record.notary_ended());
    case pb::Record::kDismiss:
      return DismissPanel(state_, record.dismiss());
    case pb::Record::kClosed:
      state_.closed = record.closed();
      return {};
    case pb::Record::kRecoverable:
      return AcceptRecoveryPoint(Version{record.recoverable()});
    default:
      return ApplyMembership(state_, record);
  }
}

Status LogMachine::Found(const pb::Found& found) {
  if (found.shard_count() == 0 || found.shard_count() > kMaxShards || found.lease_ns() < 0) {
    return Error(Code::kInvalidArgument, "a cluster needs 1 to {} shards", kMaxShards);
  }
  state_.found = found;
  // A handle that outlives its cluster must not find its array's id in the next one at that
  // address.
  state_.next_array = 1 + found.cluster_id() % kFirstArrayIds;
  state_.shards.resize(found.shard_count());
  state_.map_version = state_.version;
  return {};
}

Status LogMachine::Commit(const pb::Change& change, const CommittedWrite*& write) {
  const Version began{change.began()};
  if (state_.HasExpired(change)) return {Code::kOutdated, "the change began too long ago"};
  if (began >= state_.version) return {Code::kInvalidArgument, "the change began in the future"};
  for (const pb::Edit& edit : change.edits()) UPWELL_TRY(CheckKindExists(edit, state_.level));

  if (change.give_up()) return {Code::kCancelled, "its writer gave the change up"};
  UPWELL_TRY(state_.CheckOpenFor(change));

  std::optional<EditedCatalog> edited;
  if (!EditsCatalog(change)) {
    for (const pb::Edit& edit : change.edits())
      UPWELL_TRY(CheckShape(state_.level, *state_.catalog, edit.expect_shape()));
  } else {
    UPWELL_LET(result, ApplyEdits(state_, change));
    edited = std::move(result);
  }
  const Catalog* written = edited ? &edited->written() : state_.catalog.get();
  UPWELL_LET(checked, checker_.Check(state_, *written, change));
  UPWELL_LET(renewal, Renewal::Of(state_, *written, change, *checked));
  if (!renewal.empty()) {  // Which is rare, so the edits are simply made again.
    UPWELL_LET(result, ApplyEdits(state_, change, renewal));
    written = &edited.emplace(std::move(result)).written();
    checked = &(extended_write_ = WithClears(*checked, renewal.clears()));
  }
  if (edited) UPWELL_TRY(CheckAppendedRuns(state_, *written, change, *checked));
  const Reverted* reverted = edited && edited->reverted ? &*edited->reverted : nullptr;
  if (reverted != nullptr) checked = &(extended_write_ = WithParts(*checked, reverted->clears));
  // A revert has given its arrays the marks that they had.
  UPWELL_LET(marks, reverted != nullptr
                        ? NewMarks()
                        : MarkWrittenSteps(edited ? edited->catalog : *state_.catalog, state_.level,
                                           change, *checked));

  const std::shared_ptr<const Catalog> before = state_.catalog;
  if (edited) {
    state_.catalog = std::make_shared<const Catalog>(std::move(edited->catalog));
    state_.users = std::move(edited->users);
    state_.next_array = edited->next_array;
    if (edited->history) state_.history = *std::move(edited->history);
    if (edited->created != 0) created_[state_.version] = edited->created;
    if (edited->frees_data) state_.last_freed = state_.version;
  }
  if (!checked->shards.empty()) {
    write = checked;
    if (!checker_.watched().empty())
      EndWatches(state_, WatchedBefore(change, state_.level, checker_.watched()));
    if (!state_.catalog->with_layouts().empty()) UncoverWritten(state_, *write);
    for (const ShardId shard : write->shards)
      state_.shards[Raw(shard)].last_commit = write->version;
    for (const auto& part : write->parts) {
      if (!part.clears()) SettleSteps(state_, part.array->id(), part.box);
    }
    unarchived_.Add(*write);
  }
  NoteWrittenSteps(state_, change, marks);
  NoteChangedCells(state_, *before, change, *checked);
  if (reverted != nullptr) NoteRevertedCells(state_, reverted->arrays);
  if (state_.level >= Level::kRelease05) NoteHistory(*before, change, *checked, reverted);
  if (state_.level >= Level::kRelease06)
    NoteRelabelled(state_, *before, *checked, checker_.compared());
  return {};
}

void LogMachine::NoteHistory(const Catalog& before, const pb::Change& change,
                             const CommittedWrite& write, const Reverted* reverted) {
  tracker_.Judge(state_, before, write, reverted != nullptr);
  if (EditsCatalog(change)) FindDeeds(before, state_, change, deeds_);
  if (reverted != nullptr) {
    std::erase_if(deeds_,
                  [&](const pb::Deed& one) { return IsWithin(one.name(), reverted->name); });
    deeds_.emplace_back(MakeDeed(pb::Deed::REVERTED, reverted->name))
        .mutable_taken()
        ->Assign(reverted->taken.begin(), reverted->taken.end());
  } else {
    for (std::size_t i = 0; i < write.parts.size(); ++i) {
      const CommittedWrite::Part& part = write.parts[i];
      if (tracker_.Overwrites(i)) AddOverwrite(*before.Find(part.array->id()), part.box, deeds_);
    }
  }
  for (pb::Deed& deed : deeds_) deed.set_user(UserOf(state_.users, change));
  if (!deeds_.empty()) KeepMoments(state_, before, deeds_, change);
  tracker_.Record(state_, write);
}

Status LogMachine::AdvanceHorizon(Version horizon) {
  if (horizon >= state_.version) return HorizonInFuture();
  if (horizon <= state_.horizon) return {};
  state_.horizon = horizon;
  if (Raw(horizon) - Raw(swept_to_) >= decided_.size() / kSweepShare) {
    absl::erase_if(decided_, [horizon](const auto& entry) { return entry.second < horizon; });
    swept_to_ = horizon;
  }
  refusals_.erase(refusals_.begin(), refusals_.lower_bound(horizon));
  created_.erase(created_.begin(), created_.lower_bound(horizon));
  return {};
}

Status LogMachine::AcceptRoot(const pb::Archived& archived) {
  if (archived.shard() >= state_.shards.size()) return {Code::kInvalidArgument, "no such shard"};
  ShardEntry& shard = state_.shards[archived.shard()];
  const Version through{archived.through()};
  if (Version{archived.builds_on()} != shard.revision || through < shard.archived_through ||
      through > checkpoint_.version) {
    return {Code::kOutdated, "the shard's root has moved on"};
  }
  shard.revision = state_.version;
  shard.archived_through = through;
  shard.root = archived.root();
  roots_moved_ = true;
  return {};
}

Status LogMachine::AcceptRecoveryPoint(Version taken_at) {
  const auto has_newer_root = [taken_at](const ShardEntry& shard) {
    return shard.revision > taken_at;
  };
  if (checkpoint_.version > taken_at || std::ranges::any_of(state_.shards, has_newer_root)) {
    return {Code::kOutdated, "the archive has moved on since the recovery point was taken"};
  }
  state_.recoverable = checkpoint_.version;
  ForgetArchivedCommits();
  return {};
}

void LogMachine::ForgetArchivedCommits() {
  if (roots_moved_) roots_moved_ = !unarchived_.ForgetArchived(state_.shards);
}

std::optional<Outcome> LogMachine::Decided(WriteId id) const {
  const auto decided = decided_.find(id);
  if (decided == decided_.end() || decided->second < state_.horizon) return std::nullopt;
  const auto refusal = refusals_.find(decided->second);
  return Outcome{decided->second, refusal == refusals_.end() ? Status() : refusal->second,
                 CreatedAt(decided->second)};
}

std::uint64_t LogMachine::CreatedAt(Version version) const {
  const auto created = created_.find(version);
  return created == created_.end() ? 0 : created->second;
}

bool LogMachine::BehindCheckpoint(ShardId shard) const {
  if (!checkpoint_.founded()) return false;
  const ShardEntry& now = state_.shard(shard);
  return checkpoint_.shard(shard).last_commit > now.archived_through ||
         (checkpoint_.last_freed > now.archived_through && !now.root.empty());
}

std::int64_t LogMachine::ShardsBehindCheckpoint() const {
  std::int64_t behind = 0;
  for (std::uint32_t shard = 0; shard < state_.shards.size(); ++shard) {
    behind += BehindCheckpoint(ShardId{shard}) ? 1 : 0;
  }
  return behind;
}

}  // namespace upwell
