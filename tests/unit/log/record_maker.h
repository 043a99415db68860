// Draws arbitrary records of every kind.
#pragma once

#include <random>

#include "base/limits.h"
#include "log/apply/edits.h"
#include "log/history/moments.h"
#include "log/history/revert.h"
#include "log/state/prepared.h"
#include "log/state/source_rules.h"
#include "unit/log/test_log.h"

namespace upwell {

// Mostly records that fit the state, with an extreme value here and there.
class RecordMaker {
 public:
  static constexpr int kShards = 3;  // That its log must have.

  RecordMaker(TestLog& log, std::uint64_t seed) : log_(log), state_(log.state()), random_(seed) {}

  pb::Record Next() {
    pb::Record record = Below(2) == 0 ? Change() : Upkeep();
    if (Below(8) > 0) return record;
    std::string bytes = record.SerializeAsString();
    bytes[Below(std::ssize(bytes))] = static_cast<char>(random_());
    pb::Record spoiled;
    return spoiled.ParseFromString(bytes) ? spoiled : record;
  }

  // One of the edits that move names, alone, so that most are accepted.
  pb::Record NextEditOfNames() {
    for (;;) {
      pb::Record record = log_.NewChange();
      pb::Edit& edit = *record.mutable_change()->add_edits();
      MakeEdit(edit);
      if (MayVisitCatalog(record.change()) || edit.has_create_array() || edit.has_add_layout() ||
          edit.has_take_snapshot() || edit.has_release_snapshot_by_name() || edit.has_drop()) {
        return record;
      }
    }
  }

 private:
  std::int64_t Below(std::int64_t count) { return static_cast<std::int64_t>(random_() % count); }

  template <typename T>
  T Mostly(T usual) {
    static constexpr auto kExtremes = std::to_array<std::int64_t>(
        {INT64_MIN, -1, 0, 1, INT32_MAX, UINT32_MAX, kMaxExtent, kMaxExtent + 1, INT64_MAX});
    return Below(16) > 0 ? usual : static_cast<T>(kExtremes[Below(kExtremes.size())]);
  }

  template <typename Map>
  std::uint64_t KeyOf(const Map& map) {
    return map.empty() ? 0 : Mostly(Raw(std::next(map.begin(), Below(std::ssize(map)))->first));
  }

  std::uint32_t Shard() { return Mostly<std::uint32_t>(Below(kShards)); }
  std::uint32_t Node() { return Mostly<std::uint32_t>(Below(5)); }
  std::uint64_t Array() { return KeyOf(state_.catalog->arrays); }
  std::uint64_t Position() { return Mostly(Raw(state_.version) - Below(2)); }

  std::string Name() {
    static constexpr std::array kNames{"a", "b", "g",  "g/a", "g/b", "g/h/a", "a/a",
                                       "",  "/", "..", "g/1", "g/2", "g/2/a", "g/time"};
    return kNames[Below(kNames.size())];
  }

  void MakeDeclaration(pb::Edit::Declare& declare) {
    declare.set_name(Below(2) == 0 ? "g" : Name());
    switch (Below(6)) {
      case 0:
        return declare.set_steps(Name());
      case 1:
        return declare.mutable_members()->add_patterns(Below(2) == 0 ? "*" : Name());
      case 2:
        declare.mutable_window()->set_dim(Below(2) == 0 ? "time" : "dim_0");
        return declare.mutable_window()->set_steps(Mostly(Below(9)));
      case 3:
        declare.mutable_cycles()->set_steps(Mostly(Below(3)));
        if (Below(4) == 0) declare.mutable_cycles()->add_members(Name());
        return declare.mutable_cycles()->set_format(Below(4) == 0 ? Name() : "%n");
      case 4:
        return declare.set_retained_cycles(Mostly(Below(3)));
      default:
        return declare.set_finish(true);
    }
  }

  void MakeArray(pb::Edit::CreateArray& create) {
    pb::Spec& spec = *create.mutable_spec();
    Encode(*CompleteSpec({.name = "a", .shape = {8, 8}, .dtype = "int8", .dims = {"time", "x"}}),
           &spec);
    spec.set_name(Name());
    create.set_attached(Below(8) == 0);
    create.set_orders_group(Below(4) == 0);
    for (int dim = 0; dim < 2; ++dim) {
      spec.set_shape(dim, Mostly<std::int64_t>(8));
      spec.set_chunks(dim, Mostly(1 + Below(4)));
      create.add_shard_strides(Mostly(Below(kShards)));
    }
  }

  void MakeSteps(pb::Edit::Steps& steps) {
    steps.set_array(Array());
    steps.set_start(Mostly(Below(8)));
    steps.set_stop(Mostly(Below(9)));
  }

  void MakeUnpublish(pb::Edit::Steps& steps) {
    MakeSteps(steps);
    if (state_.level < Level::kRelease07) return;
    steps.set_supersedes(Below(4) > 0);
    if (Below(3) > 0) return;
    steps.mutable_rerun()->set_axis(Mostly(static_cast<int>(Below(2))));
    steps.set_marked_from(Mostly(Below(8)));
    for (int bound = 0; bound < 2; ++bound) {
      steps.mutable_rerun()->add_superseded(Mostly(Below(8)));
      steps.mutable_rerun()->add_mixed(Mostly(Below(8)));
    }
    if (state_.level < Level::kRelease08 || Below(2) == 0) return;
    steps.mutable_rerun()->set_from(Mostly(Below(8)));
    for (int bound = 0; bound < 2; ++bound)
      steps.mutable_rerun()->mutable_asked()->add_bounds(Mostly(Below(8)));
  }

  void MakeCondition(pb::Edit::ExpectShape& expected) {
    expected.set_array(Array());
    if (state_.level < Level::kRelease08 || Below(2) == 0) return;
    expected.set_last_withdrawal(Position());
    pb::TicketBasis& basis = *expected.mutable_basis();
    basis.set_last_turn(Position());
    for (auto axes = Below(4); axes > 0; --axes) {
      basis.add_shape(Mostly(Below(9)));
      basis.add_starts(Mostly(Below(8)));
      basis.add_stops(Mostly(Below(9)));
    }
  }

  void MakeClaim(pb::Edit::LayoutClaim& claim) {
    claim.set_layout(Array());
    const auto copy = state_.catalog->Find(ArrayId{claim.layout()});
    claim.set_array(copy ? Mostly(Raw(copy->original)) : 0);
    claim.set_key(Mostly<std::uint64_t>(1));
    claim.set_start(Mostly(Below(2)));
    claim.set_stop(Mostly(Below(4)));
  }

  void MakeAttach(pb::Attach& attach) {
    attach.set_array(Array());
    const auto array = state_.catalog->Find(ArrayId{attach.array()});
    attach.set_builds_on(Mostly(array ? DigestOf(array->source.get()) : 0));
    attach.set_start(Mostly(array ? NextAttachedIndex(*array, 0) : 0));
    attach.set_renews(Below(4) == 0);
    attach.mutable_source()->set_axis(Mostly(0));
    attach.mutable_source()->set_stop(Mostly(4 * Below(4)));
  }

  void MakeHistoryEdit(pb::HistoryEdit& edit) {
    edit.set_name(Name());
    const std::vector<MomentPtr> moments = MomentsOf(*state_.catalog, "");
    switch (Below(moments.empty() ? 4 : 24)) {
      case 0:
        return edit.set_keep_us(Mostly(Below(2)));
      case 1:
        return edit.set_purge(true);
      case 2:
        return edit.set_expire(true);
      case 3:
        return edit.set_forget_through(Position() / 2);
      default:
        const SnapshotEntry& moment = *moments[Below(std::ssize(moments))];
        if (Below(3) == 0) edit.set_name(moment.subject);
        edit.mutable_revert()->set_moment(NameOfMoment(moment));
        if (const auto plan = PlanRevert(state_, edit.name(), moment); plan.ok())
          edit.mutable_revert()->set_plan(plan->digest);
    }
  }

  void MakeEdit(pb::Edit& edit) {
    // Field numbers have gaps, which the draw skips.
    std::int64_t kind = Below(pb::Edit::kAttach + 1);
    while ((kind > pb::Edit::kResumeUser && kind < pb::Edit::kUnpublish) ||
           (kind > pb::Edit::kExpectUnwritten && kind < pb::Edit::kAddLayout) ||
           (kind > pb::Edit::kEndClaim && kind < pb::Edit::kAttach)) {
      kind = Below(pb::Edit::kAttach + 1);
    }
    if (Below(20) == 0) kind = pb::Edit::kTake;
    if (Below(20) == 0) kind = pb::Edit::kClearCells;
    if (Below(20) == 0) kind = pb::Edit::kNoteServed;
    if (Below(12) == 0) kind = pb::Edit::kDeclare;
    if (Below(8) == 0) kind = pb::Edit::kHistory;
    switch (static_cast<pb::Edit::KindCase>(kind)) {
      case pb::Edit::KIND_NOT_SET:
      case pb::Edit::kCreateArray:
        return MakeArray(*edit.mutable_create_array());
      case pb::Edit::kCreateGroup:
        return edit.mutable_create_group()->set_name(Name());
      case pb::Edit::kHistory:
        return MakeHistoryEdit(*edit.mutable_history());
      case pb::Edit::kRemove:
        return edit.set_remove(Name());
      case pb::Edit::kRename:
        edit.mutable_rename()->set_from(Name());
        edit.mutable_rename()->set_replace(Below(2) == 0);
        return edit.mutable_rename()->set_to(Name());
      case pb::Edit::kSetAttributes:
        edit.mutable_set_attributes()->set_array(Below(2) * Array());
        edit.mutable_set_attributes()->set_group(Name());
        return edit.mutable_set_attributes()->add_set()->set_key(Name());
      case pb::Edit::kResize:
        edit.mutable_resize()->set_array(Array());
        edit.mutable_resize()->add_shape(Mostly(Below(20)));
        return edit.mutable_resize()->add_shape(Mostly<std::int64_t>(-1));
      case pb::Edit::kDrop:
        return MakeSteps(*edit.mutable_drop());
      case pb::Edit::kPublish:
        edit.mutable_publish()->set_if_written(Below(3) == 0);
        if (state_.level >= Level::kRelease08)
          edit.mutable_publish()->set_needs_write(Below(9) == 0);
        return MakeSteps(*edit.mutable_publish());
      case pb::Edit::kTake:
        edit.mutable_take()->set_start(Mostly(Below(8)));
        edit.mutable_take()->set_stop(Mostly(Below(9)));
        edit.mutable_take()->set_emptied(Below(2) == 0);
        edit.mutable_take()->set_relabels(Below(2) == 0);
        return edit.mutable_take()->set_array(Array());
      case pb::Edit::kUnpublish:
        return MakeUnpublish(*edit.mutable_unpublish());
      case pb::Edit::kRetain:
        edit.mutable_retain()->set_is_own(Below(2) == 0);
        edit.mutable_retain()->set_steps(Mostly(Below(9)));
        return edit.mutable_retain()->set_array(Array());
      case pb::Edit::kDeclare:
        return MakeDeclaration(*edit.mutable_declare());
      case pb::Edit::kClearCells:
        Encode(Box{{Mostly(Below(4)), Mostly(4 + Below(5))}, {0, Mostly<std::int64_t>(8)}},
               edit.mutable_clear_cells()->mutable_box());
        return edit.mutable_clear_cells()->set_array(Array());
      case pb::Edit::kNoteServed:
        edit.mutable_note_served()->set_start(Mostly(Below(8)));
        edit.mutable_note_served()->set_stop(Mostly(Below(9)));
        edit.mutable_note_served()->set_as_published(Below(2) == 0);
        edit.mutable_note_served()->set_opened_levels(static_cast<int>(Below(5)));
        return edit.mutable_note_served()->set_array(Array());
      case pb::Edit::kWatch:
        edit.mutable_watch()->set_key(Below(2));
        return edit.mutable_watch()->set_array(Array());
      case pb::Edit::kExpectUnwritten:
        edit.mutable_expect_unwritten()->set_key(Below(2));
        return edit.mutable_expect_unwritten()->set_array(Array());
      case pb::Edit::kAttach:
        return MakeAttach(*edit.mutable_attach());
      case pb::Edit::kAddLayout:
        for (int dim = 0; dim < 2; ++dim) {
          edit.mutable_add_layout()->add_chunks(Mostly(1 + Below(8)));
          edit.mutable_add_layout()->add_shard_strides(Mostly(Below(kShards)));
        }
        return edit.mutable_add_layout()->set_array(Array());
      case pb::Edit::kRemoveLayout:
        return edit.set_remove_layout(Array());
      case pb::Edit::kClaimSteps:
        return MakeClaim(*edit.mutable_claim_steps());
      case pb::Edit::kEndClaim:
        return MakeClaim(*edit.mutable_end_claim());
      case pb::Edit::kTakeSnapshot:
        edit.mutable_take_snapshot()->set_array(Below(2) * Array());
        edit.mutable_take_snapshot()->set_group(Name());
        edit.mutable_take_snapshot()->set_lasting(Below(2) == 0);
        return edit.mutable_take_snapshot()->set_name(Name());
      case pb::Edit::kReleaseSnapshotByName:
        return edit.set_release_snapshot_by_name(Name());
      case pb::Edit::kReleaseSnapshot:
        edit.mutable_release_snapshot()->set_version(Position());
        return edit.mutable_release_snapshot()->set_name(Name());
      case pb::Edit::kAddUser:
        edit.mutable_add_user()->set_token_digest(std::string(32, static_cast<char>(Below(9))));
        edit.mutable_add_user()->add_write(Name());
        return edit.mutable_add_user()->set_name(Name());
      case pb::Edit::kRevokeUser:
        return edit.set_revoke_user(Name());
      case pb::Edit::kResumeUser:
        return edit.set_resume_user(Name());
      case pb::Edit::kExpectShape:
        return MakeCondition(*edit.mutable_expect_shape());
    }
  }

  pb::Record Change() {
    pb::Record record = log_.NewChange();
    pb::Change& change = *record.mutable_change();
    change.set_began(Position());
    for (auto edits = Below(3); edits > 0; --edits) MakeEdit(*change.add_edits());
    for (auto parts = Below(3); parts > 0; --parts) {
      const auto range = [this] {
        return Range{Mostly(Below(4)), Mostly(3 + Below(6)), Mostly(1 + Below(3))};
      };
      pb::Part* part = change.add_parts();
      part->set_array(Array());
      Encode(Box{range(), range()}, part->mutable_box());
    }
    for (std::uint32_t shard = 0; shard < kShards; ++shard) {
      for (const Seat& seat : state_.shards[shard].write_set) {
        change.add_ack_shards(shard);
        change.add_ack_members(Raw(seat.member));
      }
    }
    if (Below(4) == 0) AddPrepared(change);
    return record;
  }

  // Copies of the change's own boxes, whose packed form is sometimes damaged.
  void AddPrepared(pb::Change& change) {
    pb::Change part = change;
    for (auto count = 1 + Below(3); count > 0; --count) {
      part.set_id_high(Below(9));
      *change.add_prepared() = part;
    }
    PackPrepared(change);
    std::string& packed = *change.mutable_packed_prepared();
    if (Below(3) == 0) packed[Below(std::ssize(packed))] = static_cast<char>(Below(256));
  }

  pb::Record Move() {
    const int shard = static_cast<int>(Below(kShards));
    const MemberId member{KeyOf(state_.members)};
    const Seat* seat = state_.shards[shard].SeatOf(member);
    const auto role = static_cast<pb::Role>(Below(pb::Role_ARRAYSIZE + 1));
    if (seat != nullptr) return TestLog::Move(shard, member, role, seat->since);
    return TestLog::Move(Mostly(shard), member, pb::ROLE_JOINING);
  }

  pb::Record Upkeep() {
    pb::Record record;
    switch (static_cast<pb::Record::KindCase>(Below(3 * pb::Record::kRecoverable))) {
      case pb::Record::kFound:
        record.mutable_found()->set_shard_count(Shard());
        break;
      case pb::Record::kChange:
      case pb::Record::kRegisterMember:
        record.mutable_register_member()->set_node(Node());
        record.mutable_register_member()->set_nonce(Below(4));
        record.mutable_register_member()->set_machine(std::string(Below(8), 'm'));
        break;
      case pb::Record::kLead:
        record.set_lead(KeyOf(state_.members));
        break;
      case pb::Record::kHorizon:
        record.set_horizon(Position());
        if (Below(4) == 0) record.set_write_horizon(Position());
        break;
      case pb::Record::kExpel:
        record.set_expel(KeyOf(state_.members));
        break;
      case pb::Record::kGone:
        record.set_gone(KeyOf(state_.members));
        if (Below(4) == 0) record.set_kernel_runs(record.gone());
        break;
      case pb::Record::kHomes:
        record.mutable_homes()->add_shards(Shard());
        record.mutable_homes()->add_owners(Node());
        record.mutable_homes()->add_seconds(Node());
        for (auto thirds = Below(3); thirds > 0; --thirds)
          record.mutable_homes()->add_thirds(Node());
        if (Below(2) == 0) record.mutable_homes()->set_copies(Below(5));
        break;
      case pb::Record::kDrain:
        record.mutable_drain()->set_node(Node());
        record.mutable_drain()->set_done(Below(2) == 0);
        break;
      case pb::Record::kPulse:  // Stands in for a number that the draw does not reach.
        if (Below(2) == 0) {
          record.set_lease_length(Position());
          break;
        }
        if (state_.closed || Below(8) == 0) {
          record.set_closed(!state_.closed);
          break;
        }
        record.mutable_quarantine()->set_node(Node());
        record.mutable_quarantine()->set_member(KeyOf(state_.members));
        record.mutable_quarantine()->set_reason(std::string(Below(2), 'r'));
        break;
      case pb::Record::kLosses: {
        pb::Losses& list = Below(2) == 0 ? *record.mutable_losses() : *record.mutable_damaged();
        list.set_action(static_cast<pb::Losses::Action>(Below(pb::Losses::Action_ARRAYSIZE)));
        Encode({.key = {{ArrayId(Below(3))}}, .shard = ShardId(Shard()), .box = {{0, 1}}},
               list.add_pieces());
        break;
      }
      case pb::Record::kCheckpoint:
        record.set_checkpoint(true);
        break;
      case pb::Record::kArchived:
        record.mutable_archived()->set_shard(Shard());
        record.mutable_archived()->set_builds_on(Raw(state_.shards[Below(kShards)].revision));
        record.mutable_archived()->set_through(Mostly(Raw(log_.machine.checkpoint().version)));
        break;
      case pb::Record::kRecoverable:
        record.set_recoverable(Position());
        break;
      default:
        return Move();
    }
    return record;
  }

  TestLog& log_;
  const LogState& state_;
  std::mt19937_64 random_;
};

}  // namespace upwell
