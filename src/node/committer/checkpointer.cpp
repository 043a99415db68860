#include "node/committer/checkpointer.h"

#include "base/limits.h"
#include "log/state/backlog.h"

namespace upwell {
namespace {

// The log's size is known to one part in this many of its limit.
constexpr std::int64_t kByteMarks = 256;
// A checkpoint that one shard cannot finish must not hold back the others for ever.
// Write-back that is only slow must be left to finish, or there would never be a recovery point.
// So the wait counts from the last root, and doubles whenever a root or a point has come too late.
constexpr int kStuckIntervals = 3;
constexpr int kMaxPatience = 64;
constexpr int kStuckTimeouts = 2;  // The same, once its owner has said that it fails.
constexpr std::int64_t kLogReserveDivisor = 4;
// Past the recovery point, the log is trimmed once it holds this part of its limit, if what is
// unarchived takes no more than this in memory. That is some 400,000 commits.
constexpr std::int64_t kStuckTrimDivisor = 8;
constexpr std::int64_t kMaxStoredBacklogBytes = 16 * kMiB;
constexpr int kTicksPerPeriod = 40;
// A trim may write this many bytes of catalog for each that it frees. A record counts as so many.
constexpr std::int64_t kTrimCostFactor = 8;
constexpr std::int64_t kRecordBytes = 256;

}  // namespace

Checkpointer::Checkpointer(const LogView& log, const NodeOptions& options, Runtime& runtime,
                           GuardedArchive& archive, PulseKeeper& pulse, LogStore& log_store,
                           Appender& appender, Counters& counters)
    : log_(log),
      options_(options),
      runtime_(runtime),
      archive_(archive),
      pulse_(pulse),
      log_store_(log_store),
      appender_(appender),
      backlog_(options.flush_time, log, counters),
      last_checkpoint_(Now()),
      last_progress_(Now()) {
  appender_.Obey({.late = [this] { return horizons_.DueWriteHorizon(); },
                  .old = [this] { return horizons_.MidWindow(); }});
}

void Checkpointer::OnRecord(const AppliedRecord& applied) {
  // The changes before the log's snapshot are not replayed, and the archive may still lack them.
  if (last_change_ == Version{}) last_change_ = log_.machine().checkpoint().version;
  if (!log_.IsCommitter()) followed_until_ = log_.state().version;
  CountChange(applied.record.has_change() ? applied.size_bytes : 0);
  overtook_ |= applied.record.has_recoverable() && !applied.outcome.status.ok();
  backlog_.OnRecord(applied, Now());
  if (!applied.outcome.status.ok()) return;
  if (applied.record.has_lead() && log_.IsCommitter()) horizons_.InheritHolds();
  if (applied.record.has_archived()) {
    last_archived_ = applied.outcome.version;
    last_progress_ = Now();
    archived_since_checkpoint_ = true;
    overtook_ |= Version{applied.record.archived().through()} < log_.machine().checkpoint().version;
  } else if (applied.record.has_recoverable()) {
    patience_ = 1;
  }
  // A cluster that has changed nothing needs a recovery point too, since its archive is marked.
  if (applied.record.has_change() || applied.record.has_found()) {
    last_change_ = applied.outcome.version;
    if (!dirty_since_) dirty_since_ = Now();
    // History has given way, so its room is wanted now.
    const auto& edits = applied.record.change().edits();
    if (!edits.empty() && edits[0].history().has_forget_through()) {
      last_gave_way_ = last_change_;
      Want(last_change_);
    }
  } else if (IsRepair(applied.record)) {
    last_repair_ = applied.outcome.version;
    if (!dirty_since_) dirty_since_ = Now();
  } else if (applied.record.has_checkpoint()) {
    last_checkpoint_ = last_progress_ = Now();
    dirty_since_.reset();
    // The scrub logs one when the recovery point is damaged, so the next must stand alone.
    if (!appending_checkpoint_) base_.credit_bytes = 0;
    if (std::exchange(overtook_, false)) patience_ = std::min(2 * patience_, kMaxPatience);
    if (!trim_point_ && ShouldTrimPastRecoveryPoint()) SetTrimPoint(log_.machine().unarchived());
    previous_checkpoint_ = applied.outcome.version;
    archived_since_checkpoint_ = false;
  } else if (applied.record.has_recoverable() && !trim_point_) {
    SetTrimPoint({});
  }
}

void Checkpointer::SetTrimPoint(Unarchived backlog) {
  trim_point_ = log_.machine().checkpoint();
  trim_point_->decided = {};
  trim_backlog_ = std::move(backlog);
}

// While some shards are stuck and the others are archived, most of the log is of no more use. The
// few commits that still matter then go into its snapshot.
bool Checkpointer::ShouldTrimPastRecoveryPoint() const {
  return log_.IsCommitter() && archived_since_checkpoint_ &&
         log_.state().recoverable < previous_checkpoint_ &&
         HeldBytes() > options_.limits.log_bytes / kStuckTrimDivisor &&
         log_.machine().unarchived().memory_bytes() <= kMaxStoredBacklogBytes;
}

// Whether the recovery point is out of date after it, although nothing was written.
bool Checkpointer::IsRepair(const pb::Record& record) const {
  if (record.has_drain()) return record.drain().done();
  if (record.has_homes()) return record.homes().copies() != 0;
  // After a recovery, a new node would pass for the drained one whose address it has.
  if (record.has_register_member()) {
    const auto& nodes = log_.state().nodes;
    const std::string& address = record.register_member().address();
    const auto had_address = [&](const auto& node) {
      return node.second.drained && node.second.registration.address() == address;
    };
    return record.register_member().empty_disk() && std::ranges::any_of(nodes, had_address);
  }
  if (record.has_losses()) return record.losses().action() != pb::Losses::NOTE;
  return record.has_archived() && log_.state().recoverable >= log_.machine().checkpoint().version;
}

Task<> Checkpointer::Run(Lighten lighten) {
  Scope scope;
  scope.Spawn(AdvanceHorizon());
  scope.Spawn(KeepRecoveryPoint(std::move(lighten)));
  for (;;) {
    co_await Sleep(options_.upkeep_period / (log_.IsCommitter() ? kTicksPerPeriod : 4));
    if (!log_.IsCommitter()) continue;
    if (std::exchange(noticed_change_, last_change_) != last_change_) last_change_at_ = Now();
    if (!CheckpointIsDue()) continue;
    pb::Record checkpoint;
    checkpoint.set_checkpoint(true);
    appending_checkpoint_ = true;
    (void)co_await appender_.Append(std::move(checkpoint));
    appending_checkpoint_ = false;
  }
}

bool Checkpointer::Flushed(Version version) const {
  return log_.state().recoverable >= std::max(std::min(version, last_change_), last_repair_);
}

void Checkpointer::WantRoom() {
  if (log_.state().recoverable == log_.machine().checkpoint().version || IsStuck())
    Want(log_.state().version);
}

bool Checkpointer::IsStuck() const {
  const Duration patience = kStuckTimeouts * options_.failure_timeout;
  return stuck_at_ > Now() - patience && Now() - last_checkpoint_ >= patience;
}

// Refused changes take room too.
void Checkpointer::CountChange(std::int64_t bytes) {
  const LogState& state = log_.state();
  change_bytes_ += bytes;
  if (change_bytes_ >= (byte_marks_.empty() ? trimmable_bytes_ : byte_marks_.back().second) +
                           options_.limits.log_bytes / kByteMarks) {
    byte_marks_.emplace_back(state.version, change_bytes_);
  }
  while (!byte_marks_.empty() &&
         byte_marks_.front().first <=
             std::min(std::max(state.recoverable, trimmed_through_), state.horizon)) {
    trimmable_bytes_ = byte_marks_.front().second;
    byte_marks_.pop_front();
  }
}

bool Checkpointer::LogIsFull() const {
  return change_bytes_ - trimmable_bytes_ > options_.limits.log_bytes;
}

bool Checkpointer::ReserveIsFull() const {
  const std::int64_t limit_bytes = options_.limits.log_bytes;
  return change_bytes_ - trimmable_bytes_ >
         limit_bytes + limit_bytes / kLogReserveDivisor + kMaxChangeBytes;
}

bool Checkpointer::CheckpointIsDue() const {
  const LogState& state = log_.state();
  const Version newest = log_.machine().checkpoint().version;
  const Duration interval = options_.checkpoint_interval;
  if (state.recoverable < newest &&
      Now() - last_progress_ < patience_ * kStuckIntervals * interval && !IsStuck())
    return false;
  const std::uint64_t records = Raw(state.version) - Raw(newest);
  if (records > options_.limits.records_since_checkpoint) return true;
  if (LogIsFull() && byte_marks_.back().first > newest) return true;
  if (!dirty_since_) return false;
  if (state.last_freed > newest && obstacles_.ArchiveIsFull()) return true;
  if (wanted_ > newest || backlog_.IsHalfSpent() || Now() - *dirty_since_ >= interval) return true;
  // Either limit tends to be reached in a step's burst, where write-back does the most harm. So a
  // checkpoint that is nearly due starts once a burst, and the reads that wait for it, are over.
  const bool nearly_due = records > options_.limits.records_since_checkpoint / 2 ||
                          last_change_at_ - *dirty_since_ >= interval * 2 / 3;
  return nearly_due && Now() - last_change_at_ >= options_.upkeep_period / 2;
}

// The record is also the committer's sign of life, so it is logged even if nothing moves.
Task<> Checkpointer::AdvanceHorizon() {
  horizons_.Start();
  for (;;) {
    co_await Sleep(options_.horizon_period());
    const LogState& state = log_.state();
    const Version horizon = horizons_.Advance(HeldBytes() <= options_.limits.log_bytes / 2);
    if (trim_point_ && !log_.IsCommitter() && horizon > trim_point_->version) trim_point_.reset();
    if (!log_.IsCommitter()) continue;
    pb::Record record;
    record.set_horizon(Raw(horizon));
    std::vector records{std::move(record)};
    if (const Version due = horizons_.DueWriteHorizon(); due > state.write_horizon)
      records.emplace_back().set_write_horizon(Raw(due));
    (void)co_await appender_.AppendAll(std::move(records));
  }
}

Task<> Checkpointer::KeepRecoveryPoint(Lighten lighten) {
  for (;;) {
    co_await log_.NextBatch();
    if (!log_.IsCommitter()) {
      trouble_ = {};
      continue;
    }
    const bool whole = log_.state().recoverable < log_.machine().checkpoint().version &&
                       log_.machine().ShardsBehindCheckpoint() == 0;
    if (whole) {
      const Status stored = co_await StoreRecoveryPoint();
      const bool archive_failed =
          stored.code() == Code::kIoError || stored.code() == Code::kNoSpace;
      trouble_ = archive_failed ? stored : Status();
      if (!stored.ok()) co_await Sleep(options_.upkeep_period);
    } else if (!trouble_.ok() && log_.state().recoverable >= log_.machine().checkpoint().version) {
      const Version first = FirstVersionOfEra(log_.state().found.era());
      if ((co_await RemoveRecoveryPoints(archive_, first, log_.state().recoverable, base_.taken_at))
              .ok())
        trouble_ = {};
    }
    if (!whole && obstacles_.ArchiveIsFull() && log_.IsCommitter() &&
        !(co_await lighten(log_.state(), base_.taken_at)).ok()) {
      co_await Sleep(options_.upkeep_period);
    }
    co_await Trim();
  }
}

Task<Status> Checkpointer::StoreRecoveryPoint() {
  const Version taken_at = log_.state().version;
  LogState point = log_.machine().checkpoint();
  for (const ShardId id : log_.AllShards()) {
    ShardEntry& shard = point.shards[Raw(id)];
    shard.root = log_.state().shard(id).root;
    shard.revision = log_.state().shard(id).revision;
    shard.archived_through = point.version;
  }
  point.lost = log_.state().lost;  // It explains the holes in those roots.
  for (const auto& [key, piece] : log_.state().lost) {
    if (key.version > point.version) point.lost.Erase(key);
  }
  const auto uploads = archive_.BeginUploads(std::string(kRecoveryFolder));
  CatalogBase base = base_;
  if (point.level < Level::kRelease03 ||
      point.catalog->charge_bytes() < options_.limits.least_catalog_base_bytes) {
    base = {};
  } else if (base.credit_bytes <= 0 || base.taken_at <= followed_until_) {
    // A large catalog takes most of a second to encode.
    const Bytes whole = co_await runtime_.Offload([level = point.level, catalog = point.catalog] {
      return EncodeRecoveryPoint({.level = level, .catalog = catalog});
    });
    base = {taken_at, point.catalog, std::ssize(whole)};
    UPWELL_CO_TRY(co_await PutCopies(archive_, CatalogBaseCopies(taken_at), whole));
    // `recover` takes the newest point that it finds, logged or not, so its base must be there
    // first.
    UPWELL_CO_TRY(co_await pulse_.Confirm(*uploads));
  }
  Bytes object;
  std::tie(object, base) = co_await runtime_.Offload([point, base]() mutable {
    const Bytes encoded = EncodeRecoveryPoint(point, &base);
    return std::pair(encoded, base);
  });
  UPWELL_CO_TRY(co_await PutCopies(archive_, RecoveryPointCopies(taken_at), std::move(object)));
  UPWELL_CO_TRY(co_await pulse_.Confirm(*uploads));
  pb::Record record;
  record.set_recoverable(Raw(taken_at));
  UPWELL_CO_LET(outcome, co_await appender_.Append(std::move(record)));
  UPWELL_CO_TRY(outcome.status);

  base_ = base;
  co_return co_await RemoveRecoveryPoints(archive_, FirstVersionOfEra(point.found.era()), taken_at,
                                          base.taken_at);
}

// A trim sends the whole catalog through etcd, so beside a large one the log is left to grow first.
bool Checkpointer::IsTrimWorthIt(const LogState& point) const {
  const auto records = static_cast<std::int64_t>(Raw(point.version) - Raw(trimmed_through_));
  const std::int64_t cost_bytes =
      std::min(point.catalog->charge_bytes(), options_.limits.log_bytes);
  return options_.ignore_hashes_through > 0 ||
         records >= (cost_bytes / kTrimCostFactor - (change_bytes_ - change_bytes_at_trim_)) /
                        kRecordBytes;
}

// A snapshot lists no decided changes, so it must wait until they are all behind the horizon.
Task<> Checkpointer::Trim() {
  if (!trim_point_ || log_.state().horizon < trim_point_->version) co_return;
  const LogState point = *std::exchange(trim_point_, std::nullopt);
  if (!IsTrimWorthIt(point)) co_return;
  std::string state =
      co_await runtime_.Offload([point, backlog = std::exchange(trim_backlog_, {})] {
        return Encode(point).SerializeAsString() + EncodeBacklog(backlog);
      });
  const Status trimmed = co_await log_store_.Trim({point.last_batch, std::move(state)});
  if (!trimmed.ok()) co_return;
  trimmed_through_ = point.version;
  change_bytes_at_trim_ = change_bytes_;
}

}  // namespace upwell
