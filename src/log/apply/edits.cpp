#include "log/apply/edits.h"

#include <algorithm>
#include <set>

#include "base/bytes.h"
#include "base/limits.h"
#include "base/status.h"
#include "grid/spec.h"
#include "log/datasets/attempts.h"
#include "log/datasets/datasets.h"
#include "log/datasets/group_calls.h"
#include "log/datasets/level4/ending.h"
#include "log/datasets/level4/lateness.h"
#include "log/datasets/level7/reruns.h"
#include "log/datasets/rerun_marks.h"
#include "log/datasets/step_rules.h"
#include "log/datasets/ticket_rules.h"
#include "log/history/history_edits.h"
#include "log/history/moments.h"
#include "log/records/declarations.h"
#include "log/state/breadth.h"
#include "log/state/catalog_rules.h"
#include "log/state/edit_rights.h"
#include "log/state/encoding.h"
#include "log/state/layout_rules.h"
#include "log/state/references.h"
#include "log/state/rounding_rules.h"
#include "log/state/source_rules.h"

namespace upwell {
namespace {

// Spreads the first chunks of successive arrays, which for small ones are their only chunks.
constexpr std::uint64_t kShardOffsetStep = 7919;
// A few bytes of edit can copy the whole catalog, on every node and again at each restart.
constexpr std::int64_t kMaxCopiedBytes = 64 * kMiB;
// Names are whole paths, so every node rewrites each entry that moves, and answers nobody
// meanwhile. It must be done well within the failure timeout. See journal/long-turns.md.
constexpr std::int64_t kMaxRenamedEntries = 10'000;
// A drop may add a run of steps, and must work in a full catalog too.
constexpr std::int64_t kDropGraceBytes = kMiB;

Status CheckCopied(std::int64_t bytes) {
  if (bytes <= kMaxCopiedBytes) return {};
  return Error(Code::kLimitExceeded,
               "the edits of one commit may rewrite {} MiB of names and attributes; split it",
               kMaxCopiedBytes / kMiB);
}

Status MarkUnlabelled(ArrayEntry& array, const pb::Edit::Take& take) {
  const std::int64_t stop = std::min(take.stop(), array.spec.shape[array.layout->order_dim]);
  if (take.start() < 0) return Error(Code::kOutOfRange, "no array has a step {}", take.start());
  if (take.start() >= stop) return {};
  if (array.published.Touches({take.start(), stop})) {
    return Error(Code::kShapeChanged, "'{}' has published the step since this append was planned",
                 array.spec.name);
  }
  array.steps.unlabelled.Add(take.start(), stop);
  return {};
}

// For the end of a commit, in which one part may publish the steps that a later one takes.
Status CheckPublishedHaveLabels(const ArrayEntry& array) {
  for (const Range& steps : array.steps.unlabelled.Ranges()) {
    if (!array.published.Touches(steps)) continue;
    return Error(
        Code::kInvalidArgument,
        "step {} of '{}' cannot be published, as a restart that is under way or has failed "
        "has emptied it to give it another time; append it, or resize with its time",
        steps.start, array.spec.name);
  }
  return {};
}

class Editor {
 public:
  Editor(const LogState& state, const pb::Change& change, const Rights& rights)
      : state_(state),
        change_(change),
        rights_(rights),
        result_{*state.catalog, state.next_array, state.users},
        catalog_(result_.catalog) {}

  Status Apply(pb::Edit edit) {
    const bool tends_late = state_.level >= Level::kRelease08;
    if (tends_late && IsMoot(catalog_, rights_, edit)) return {};
    if (state_.level >= Level::kRelease04) UPWELL_TRY(ResolveReferences(catalog_, rights_, edit));
    if (edit.has_take_snapshot() && !edit.take_snapshot().lasting()) {
      adds_passing_snapshot_ = true;
    } else if (edit.has_drop() || edit.has_unpublish() || edit.has_retain() || edit.has_declare()) {
      drops_ = true;
    } else if (!edit.has_remove() && !edit.has_release_snapshot() &&
               !edit.has_release_snapshot_by_name() && !edit.has_add_user() &&
               !edit.has_revoke_user() && !edit.has_resume_user() && !edit.has_remove_layout() &&
               !edit.has_note_served() && !edit.has_history()) {
      may_grow_ = true;
    }
    if (edit.has_release_snapshot()) UPWELL_TRY(CheckStillThere(edit.release_snapshot()));
    if (!tends_late || !edit.unpublish().follows())
      UPWELL_TRY(CheckRights(rights_, catalog_, edit));
    if (state_.level >= Level::kRelease03) UPWELL_TRY(CheckPlaces(rights_, edit.attach()));
    // Every node would stand still for seconds, only to refuse it.
    if (edit.has_rename() && IsDeclared())
      UPWELL_TRY(CheckCopied(LeastChargeBelow(catalog_, edit.rename().from())));
    if (edit.has_rename()) UPWELL_TRY(CountRenamed(edit.rename().from()));
    UPWELL_TRY(Dispatch(edit));
    if (edit.has_history()) return {};  // Whatever could be deleted can be brought back.
    if (IsDeclared()) UPWELL_TRY(datasets_.Follow(edit, result_.created));
    return CheckCopied(draft_.copied_bytes() + snapshot_bytes_);
  }

  Result<EditedCatalog> Finish(const Renewal& renewal) && {
    if (result_.reverted) {  // It has seen to the rules of datasets itself.
      UPWELL_TRY(renewal.Apply(draft_));
      UPWELL_TRY(CheckLastingSize(catalog_, state_.level, kDropGraceBytes));
      return std::move(result_);
    }
    for (const pb::Edit::Steps& steps : awaiting_growth_) {
      const auto array = catalog_.Find(ArrayId{steps.array()});
      if (array && array->spec.shape[array->layout->order_dim] >= steps.stop())
        UPWELL_TRY(Mark(steps, &ArrayEntry::published));
    }
    UPWELL_TRY(renewal.Apply(draft_));
    if (IsDeclared()) UPWELL_TRY(datasets_.MarkLateness());
    for (const auto& growth : GrowthOfLateArrays(state_, catalog_, draft_.edited_arrays()))
      UPWELL_TRY(About(ArrayId{growth.array()}, Resize(growth)));
    if (adds_passing_snapshot_ ||
        (!change_.edits().empty() && change_.edits(0).has_take_snapshot())) {
      UPWELL_TRY(CheckSnapshotRoom(catalog_, state_.level, change_.author().user(),
                                   !adds_passing_snapshot_));
    }
    if (may_grow_ || drops_)
      UPWELL_TRY(CheckLastingSize(catalog_, state_.level, may_grow_ ? 0 : kDropGraceBytes));
    for (const ArrayId id : draft_.edited_arrays()) {
      const auto array = catalog_.Find(id);
      if (!array) continue;
      UPWELL_TRY(About(id, CheckSharedDims(catalog_, array->spec, rights_)));
      UPWELL_TRY(About(id, CheckHoldsSource(*array)));
      UPWELL_TRY(About(id, CheckPublishedHaveLabels(*array)));
    }
    UPWELL_TRY(CheckRoundedArrays(state_, catalog_, draft_.edited_arrays()));
    UPWELL_LET(expiry, IsDeclared() ? datasets_.Settle(published_)
                                    : level4::EndChange(draft_, published_, begun_, restores_));
    UPWELL_TRY(Expire(expiry));
    UPWELL_TRY(renewal.CheckSomeAreKept(catalog_));
    return std::move(result_);
  }

 private:
  bool IsDeclared() const { return state_.level >= Level::kRelease05; }

  Status About(ArrayId id, const Status& verdict) const {
    return verdict.ok() ? verdict : ToldTo(rights_, catalog_.Find(id)->spec.name, verdict);
  }

  Status Expire(const Expiry& expiry) {
    if (expiry.first_kept.empty() && expiry.cycles.empty()) return {};
    result_.before_expiry = catalog_;
    result_.frees_data = true;
    for (const auto& [id, first] : expiry.first_kept) {
      UPWELL_TRY(draft_.Modify(Raw(id), [first](ArrayEntry& array) {
        array.dropped.Add(0, first);
        return Status();
      }));
    }
    for (const std::string& cycle : expiry.cycles)
      std::ignore = draft_.Delete(cycle);  // It may lie in another.
    return {};
  }

  Status Dispatch(const pb::Edit& edit) {
    switch (edit.kind_case()) {
      case pb::Edit::kCreateArray:
        return CreateArray(edit.create_array());
      case pb::Edit::kCreateGroup:
        return CreateGroup(edit.create_group().name(), Decode(edit.create_group().attributes()));
      case pb::Edit::kRemove:
        result_.frees_data = true;
        return draft_.Delete(edit.remove());
      case pb::Edit::kRename:
        if (edit.rename().replace() && IsDeclared()) UPWELL_TRY(MakeWay(edit.rename()));
        return Rename(edit.rename().from(), edit.rename().to());
      case pb::Edit::kSetAttributes:
        return SetAttributes(edit.set_attributes());
      case pb::Edit::kResize:
        return Resize(edit.resize());
      case pb::Edit::kDrop:
        result_.frees_data = true;
        return Mark(edit.drop(), &ArrayEntry::dropped);
      case pb::Edit::kPublish:
        if (!edit.publish().if_grown() || state_.level < Level::kRelease04)
          return Mark(edit.publish(), &ArrayEntry::published);
        awaiting_growth_.push_back(edit.publish());
        return {};
      case pb::Edit::kUnpublish:
        return Unpublish(state_.level >= Level::kRelease08
                             ? AlongItsRun(*state_.catalog, change_, edit.unpublish())
                             : edit.unpublish());
      case pb::Edit::kTake:
        return draft_.Modify(edit.take().array(), [&](ArrayEntry& array) {
          if (change_.only_empties() && edit.take().start() < edit.take().stop())
            return MarkUnlabelled(array, edit.take());
          if (edit.take().relabels()) draft_.EndName(array.spec.name);
          // Writes that were planned under the old labels must look again. The append that
          // empties a label beforehand is such a write.
          if (edit.take().relabels() && !change_.only_empties()) {
            array.shape_version = state_.version;
            if (!IsVariableOfGroup(array)) ++array.steps.restarts;  // `TakeSteps` counts those.
          }
          return TakeSteps(state_, array, edit.take());
        });
      case pb::Edit::kWatch:
        return draft_.Modify(edit.watch().array(), [&](ArrayEntry& array) {
          array.watch_key = edit.watch().key();
          return Status();
        });
      case pb::Edit::kNoteServed: {  // log/datasets/write_marks.h does the rest.
        const ArrayId id{edit.note_served().array()};
        return catalog_.Find(id) ? Status() : NoSuchArray(id);
      }
      case pb::Edit::kExpectUnwritten:
        return CheckUnwritten(edit.expect_unwritten());
      case pb::Edit::kRetain:
        return Retain(edit.retain());
      case pb::Edit::kClearCells:  // `WriteChecker` does the rest.
        return draft_.Modify(edit.clear_cells().array(), [&](ArrayEntry& array) {
          NoteRestart(state_, array);
          return Status();
        });
      case pb::Edit::kDeclare:
        return datasets_.Declare(edit.declare());
      case pb::Edit::kAttach:
        return draft_.Modify(edit.attach().array(), [&](ArrayEntry& array) {
          const std::int64_t stop = array.source ? array.source->stop() : 0;
          UPWELL_TRY(Attach(array, edit.attach()));
          if (state_.level >= Level::kRelease04 && array.source && array.source->stop() > stop)
            UncoverAttached(array, array.source->axis(), edit.attach().start());
          return Status();
        });
      case pb::Edit::kAddLayout:
        return AddLayout(edit.add_layout());
      case pb::Edit::kRemoveLayout:
        return RemoveLayout(ArrayId{edit.remove_layout()});
      case pb::Edit::kClaimSteps:
        return draft_.Revise(edit.claim_steps().array(), [&](ArrayEntry& array) {
          return ClaimSteps(array, edit.claim_steps());
        });
      case pb::Edit::kEndClaim:
        return draft_.Revise(edit.end_claim().array(),
                             [&](ArrayEntry& array) { return EndClaim(array, edit.end_claim()); });
      case pb::Edit::kTakeSnapshot:
        return TakeSnapshot(edit.take_snapshot());
      case pb::Edit::kReleaseSnapshotByName:
        return ReleaseSnapshot(edit.release_snapshot_by_name());
      case pb::Edit::kReleaseSnapshot:
        return ReleaseSnapshot(edit.release_snapshot().name());
      case pb::Edit::kAddUser: {
        pb::User user = edit.add_user();
        if (state_.level < Level::kRelease03) user.clear_attach();
        return result_.users.Add(user, state_.version);
      }
      case pb::Edit::kRevokeUser:
        return result_.users.Revoke(edit.revoke_user());
      case pb::Edit::kResumeUser:
        return result_.users.Resume(edit.resume_user());
      case pb::Edit::kExpectShape:
        return CheckShape(state_.level, catalog_, edit.expect_shape());
      case pb::Edit::kHistory:
        return EditHistory(edit.history());
      case pb::Edit::KIND_NOT_SET:
        break;
    }
    return Error(Code::kInvalidArgument, "this release does not know one of the edits");
  }

  Status EditHistory(const pb::HistoryEdit& edit) {
    if (change_.edits_size() != 1)
      return {Code::kInvalidArgument, "a commit that edits the history may make no other edit"};
    result_.frees_data = true;
    if (!edit.has_revert()) {
      return upwell::EditHistory(state_, rights_, edit, catalog_,
                                 result_.history.emplace(state_.history));
    }
    UPWELL_LET(reverted, Revert(draft_, rights_, edit));
    result_.next_array = reverted.next_id;
    for (const pb::Edit::AddLayout& layout : reverted.layouts) UPWELL_TRY(AddLayout(layout));
    result_.reverted = std::move(reverted);
    return {};
  }

  // Checks that the name is free, and creates the groups above it.
  Status Claim(const std::string& name) {
    UPWELL_TRY(CheckName(name));
    if (catalog_.names.contains(name) || catalog_.groups.contains(name)) {
      return Error(Code::kAlreadyExists, "'{}' already exists; delete it or pick another name",
                   name);
    }
    const std::string parent = ParentOf(name);
    return parent.empty() || catalog_.groups.contains(parent) ? Status() : CreateGroup(parent, {});
  }

  // Only the log sets a group's id, which takes none of the room for attributes.
  std::uint64_t TakeId(Attributes& attributes) const {
    if (state_.level < Level::kRelease04) return 0;
    const std::uint64_t id = GroupIdIn(attributes);
    attributes.erase(kGroupIdKey);
    return id;
  }

  Status CreateGroup(const std::string& name, Attributes attributes, bool is_moved = false) {
    const std::uint64_t id = TakeId(attributes);
    if (!is_moved || state_.level < Level::kRelease08)
      UPWELL_TRY(CheckAttributes(attributes, state_.level));
    UPWELL_TRY(Claim(name));
    if (state_.level >= Level::kRelease04) {
      if (!is_moved) result_.created = result_.next_array++;
      attributes[kGroupIdKey] = std::to_string(is_moved ? id : result_.created);
    }
    draft_.PutGroup(name, std::move(attributes));
    return {};
  }

  std::int64_t ShardOffsetOf(std::uint64_t array) const {
    return static_cast<std::int64_t>(array * kShardOffsetStep % state_.shards.size());
  }

  Status CreateArray(const pb::Edit::CreateArray& create) {
    const std::uint64_t id = result_.next_array++;
    pb::ArrayEntry encoded;
    encoded.set_id(id);
    *encoded.mutable_spec() = create.spec();
    if (state_.level < Level::kRelease04) encoded.mutable_spec()->clear_keep_bits();
    if (state_.level < Level::kRelease05) encoded.mutable_spec()->clear_packed();
    *encoded.mutable_shard_strides() = create.shard_strides();
    encoded.set_shard_count(std::ssize(state_.shards));
    encoded.set_shard_offset(ShardOffsetOf(id));
    if (state_.level >= Level::kRelease02) encoded.set_slice_steps(create.slice_steps());
    if (state_.level >= Level::kRelease02 && create.attached()) encoded.mutable_source();
    if (state_.level >= Level::kRelease03) encoded.set_settled_steps(0);
    encoded.set_length_unleased(state_.level >= Level::kRelease04);
    encoded.set_shape_version(Raw(state_.version));
    UPWELL_TRY(CheckSpec(Decode(encoded.spec()), state_.level));
    UPWELL_LET(entry, Decode(encoded));
    UPWELL_TRY(Claim(entry.spec.name));
    NoteGrowth(state_, entry, 0);
    const bool is_told = create.has_late() && state_.level >= Level::kRelease04;
    entry.steps.late = is_told && create.late();
    if (!IsDeclared()) {
      if (!is_told) entry.steps.late = level4::JoinsLate(state_, entry, labels_ahead_);
      UPWELL_TRY(OutdateRestarts(draft_, entry));
    }
    draft_.Put(std::make_shared<const ArrayEntry>(std::move(entry)));
    result_.created = id;
    return {};
  }

  Status AddLayout(const pb::Edit::AddLayout& edit) {
    return draft_.Revise(edit.array(), [&](ArrayEntry& array) {
      const std::uint64_t id = result_.next_array++;
      UPWELL_LET(copy, NewCopyOf(array, edit, ArrayId{id}, ShardOffsetOf(id)));
      if (catalog_.names.contains(copy.spec.name)) {
        return Error(Code::kAlreadyExists, "array '{}' has that layout", array.spec.name);
      }
      if (std::ssize(array.layouts) >= kMaxLayouts) {
        return Error(Code::kLimitExceeded, "array '{}' has {} second layouts already; remove one",
                     array.spec.name, kMaxLayouts);
      }
      SecondLayout& layout = array.layouts.emplace_back(SecondLayout{.layout = copy.layout});
      layout.unbuilt.Add(0, array.spec.shape[array.layout->order_dim]);
      draft_.Put(std::make_shared<const ArrayEntry>(std::move(copy)));
      return Status();
    });
  }

  Status RemoveLayout(ArrayId id) {
    const auto copy = catalog_.Find(id);
    if (!copy || copy->original == ArrayId{}) return {Code::kNotFound, "there is no such layout"};
    result_.frees_data = true;
    catalog_.Preserve(copy->spec.name, state_.version);
    catalog_.Remove(id);
    draft_.NoteDeleted(Raw(id), copy->spec.name);
    return draft_.Revise(Raw(copy->original), [id](ArrayEntry& array) {
      std::erase_if(array.layouts, [id](const SecondLayout& layout) { return layout.id() == id; });
      return Status();
    });
  }

  // A dataset that has been written whole must still get its name.
  Status CountRenamed(const std::string& from) {
    if (state_.level < Level::kRelease07 || IsStaged(from)) return {};
    renamed_entries_ += CountBelow(catalog_, from);
    if (renamed_entries_ <= kMaxRenamedEntries) return {};
    return Error(Code::kLimitExceeded,
                 "the groups that one commit renames may hold {} arrays and groups; rename what "
                 "is in '{}' a part at a time",
                 kMaxRenamedEntries, from);
  }

  Status MakeWay(const pb::Edit::Rename& rename) {
    const std::string& to = rename.to();
    if (!catalog_.Has(rename.from()) || !catalog_.Has(to)) return {};
    if (IsWithin(rename.from(), to) || IsWithin(to, rename.from())) {
      return Error(Code::kInvalidArgument, "'{}' cannot replace '{}', since one holds the other",
                   rename.from(), to);
    }
    result_.frees_data = true;
    return draft_.Delete(to);
  }

  Status Rename(const std::string& from, const std::string& to) {
    UPWELL_LET(part, draft_.Extract(from));
    for (const auto& [group, attributes] : part.groups) {
      UPWELL_TRY(CreateGroup(to + group.substr(from.size()), *attributes, /*is_moved=*/true));
    }
    for (const auto& array : part.arrays) {
      auto moved = std::make_shared<ArrayEntry>(*array);
      moved->watch_key = 0;
      if (!moved->published.runs().empty()) begun_.insert(to);
      moved->spec.name = to + array->spec.name.substr(from.size());
      if (!IsDeclared()) {
        moved->steps.late = level4::JoinsLate(state_, *moved, labels_ahead_, from);
        UPWELL_TRY(OutdateRestarts(draft_, *moved));
      }
      // A copy's name lies below its array's, which has just been claimed.
      UPWELL_TRY(moved->original == ArrayId{} ? Claim(moved->spec.name)
                                              : CheckName(moved->spec.name));
      draft_.Put(std::move(moved));
    }
    return {};
  }

  Status SetAttributes(const pb::Edit::SetAttributes& edit) {
    restores_ |= state_.level >= Level::kRelease04 &&
                 std::ranges::count(edit.set(), kKeptKey, &pb::Attribute::key) > 0;
    const auto update = [&](Attributes& attributes) {
      for (const pb::Attribute& expected : edit.expected()) {
        const auto found = attributes.find(expected.key());
        if (state_.level >= Level::kRelease06 &&
            expected.value() != (found == attributes.end() ? "" : found->second))
          return Status(Code::kShapeChanged, "an attribute has changed meanwhile");
      }
      for (const std::string& key : edit.erase()) attributes.erase(key);
      for (const pb::Attribute& set : edit.set()) attributes[set.key()] = set.value();
      return CheckAttributes(attributes, state_.level);
    };
    if (edit.array() != 0) {
      return draft_.Modify(edit.array(), [&](ArrayEntry& array) {
        Attributes attributes = array.attributes.Unpack();
        UPWELL_TRY(update(attributes));
        array.attributes = PackedAttributes(attributes);
        NoteNewMarkers(state_, *catalog_.Find(array.id()), array);
        NoteNewEpoch(state_, *catalog_.Find(array.id()), array);
        if (ChangesMeaning(*catalog_.Find(array.id()), array)) draft_.EndName(array.spec.name);
        return Status();
      });
    }
    const auto group = catalog_.groups.find(edit.group());
    if (group == catalog_.groups.end()) return NoSuch("group", edit.group());
    Attributes attributes = *group->second;
    const std::uint64_t id = TakeId(attributes);
    UPWELL_TRY(update(attributes));
    if (id != 0) attributes[kGroupIdKey] = std::to_string(id);
    draft_.PutGroup(edit.group(), std::move(attributes));
    return {};
  }

  Status Resize(const pb::Edit::Resize& edit) {
    return draft_.Modify(edit.array(), [&](ArrayEntry& array) {
      ArraySpec& spec = array.spec;
      if (edit.shape_size() != std::ssize(spec.shape)) {
        return Error(Code::kInvalidArgument, "array '{}' has {} dimensions, not {}", spec.name,
                     spec.shape.size(), edit.shape_size());
      }
      for (int dim = 0; dim < edit.shape_size(); ++dim) {
        const std::int64_t extent = edit.shape(dim);
        if (extent == -1 || extent == spec.shape[dim]) continue;
        if (extent < spec.shape[dim]) {
          return Error(Code::kInvalidArgument,
                       "array '{}': shapes only grow, and '{}' is {} long, not {}; use drop to "
                       "free old steps",
                       spec.name, spec.dims[dim], spec.shape[dim], extent);
        }
        const std::int64_t old_extent = std::exchange(spec.shape[dim], extent);
        if (dim == array.layout->order_dim) NoteGrowth(state_, array, old_extent);
        array.shape_version = state_.version;
        if (array.first_grown == Version{} && state_.level >= Level::kRelease03)
          array.first_grown = state_.version;
      }
      UPWELL_TRY(CheckSpec(spec));
      return CheckLength(spec, *array.layout);
    });
  }

  Status Mark(const pb::Edit::Steps& steps, RangeSet ArrayEntry::* set) {
    return draft_.Modify(steps.array(), [&](ArrayEntry& array) {
      const std::int64_t length = array.spec.shape[array.layout->order_dim];
      if (steps.start() < 0 || steps.start() > steps.stop() || steps.stop() > length) {
        return Error(Code::kOutOfRange, "array '{}': steps {}:{} are outside '{}', which has {}",
                     array.spec.name, steps.start(), steps.stop(), array.spec.order, length);
      }
      // `NoteWrittenSteps` publishes the others, once it knows the change's own writes.
      const bool at_once = !steps.if_written() || state_.level < Level::kRelease04;
      if (set == &ArrayEntry::dropped) {
        array.dropped.Add(steps.start(), steps.stop());
      } else if (at_once && steps.start() < steps.stop()) {
        if (array.published.runs().empty()) begun_.insert(array.spec.name);
        PublishSteps(state_, array, steps.start(), steps.stop());
      }
      DropUnretained(array);
      return Status();
    });
  }

  Status CheckUnwritten(const pb::Edit::Watch& watch) const {
    const auto array = catalog_.Find(ArrayId{watch.array()});
    if (!array) return NoSuchArray(ArrayId{watch.array()});
    if (watch.key() != 0 && array->watch_key == watch.key()) return {};
    return Error(Code::kShapeChanged, "array '{}' has changed meanwhile", array->spec.name);
  }

  Status Unpublish(const pb::Edit::Steps& steps) {
    if (steps.start() < 0) return Error(Code::kOutOfRange, "no array has a step {}", steps.start());
    return draft_.Modify(steps.array(), [&](ArrayEntry& array) {
      if (state_.level >= Level::kRelease07) {
        const int axis = MarkedAxis(array, steps);
        if (axis < 0 || axis >= array.layout->rank || steps.marked_from() < 0)
          return Error(Code::kOutOfRange, "array '{}' has no such steps", array.spec.name);
        if (state_.level == Level::kRelease07)  // From then on, `Renewal` marks them.
          Remark(array, axis, [&](RerunMarks& marks) { level7::Supersede(array, steps, marks); });
        if (steps.rerun().has_axis()) return Status();
      }
      if (array.settled_steps) array.settled_steps = SettledSteps(array);
      WithdrawSteps(state_, array, steps.start());
      return Status();
    });
  }

  Status Retain(const pb::Edit::Retain& edit) {
    if (edit.steps() < 0)
      return Error(Code::kInvalidArgument, "cannot keep {} steps", edit.steps());
    return draft_.Modify(edit.array(), [&](ArrayEntry& array) {
      array.retained_steps = edit.steps();
      DropUnretained(array);
      return Status();
    });
  }

  // From level 3 on, windows move once all the edits are made.
  void DropUnretained(ArrayEntry& array) {
    if (array.retained_steps == 0 || array.published.runs().empty()) return;
    published_.insert(array.id());
    if (state_.level >= Level::kRelease03) return;
    const std::int64_t first_kept = array.published.runs().rbegin()->second - array.retained_steps;
    if (first_kept <= 0 || array.dropped.Covers(0, first_kept)) return;
    array.dropped.Add(0, first_kept);
    result_.frees_data = true;
  }

  Status TakeSnapshot(const pb::Edit::TakeSnapshot& edit) {
    UPWELL_TRY(CheckName(edit.name()));
    if (IsDeclared() && edit.name().starts_with(kMomentPrefix))
      return Error(Code::kInvalidArgument, "a snapshot's name cannot begin with {}", kMomentPrefix);
    if (catalog_.snapshots.contains(edit.name())) {
      return Error(Code::kAlreadyExists, "snapshot '{}' already exists; pick another name",
                   edit.name());
    }
    std::string target = edit.group();
    if (edit.array() != 0) {
      const auto array = catalog_.Find(ArrayId{edit.array()});
      if (!array) return NoSuchArray(ArrayId{edit.array()});
      target = array->spec.name;
    } else if (!target.empty() && !catalog_.groups.contains(target)) {
      return NoSuch("group", target);
    }
    SnapshotEntry snapshot{.version = state_.version,
                           .lasting = edit.lasting(),
                           .owner = change_.author().user(),
                           .release_key = edit.release_key(),
                           .time_us = state_.history.now_us};
    // Its id comes from the key, which a client of 0.4.0 gives only to unnamed ones.
    if (snapshot.release_key == 0 && state_.level >= Level::kRelease06)
      snapshot.release_key = Checksum(std::to_string(change_.id_high()), change_.id_low());
    if (state_.level < Level::kRelease02) {
      snapshot.copy = CopyOf(target);
      snapshot_bytes_ += snapshot.copy->charge_bytes();
    } else if (change_.edits_size() == 1) {
      snapshot.subject = target;
    } else {
      // The history tells snapshots and edits apart by their versions.
      return {Code::kLimitExceeded, "a commit that takes a snapshot may make no other edit"};
    }
    catalog_.PutSnapshot(edit.name(), std::make_shared<const SnapshotEntry>(std::move(snapshot)));
    return {};
  }

  std::shared_ptr<const Catalog> CopyOf(const std::string& name) const {
    const Subtree tree = Below(catalog_, name);
    auto copy = std::make_shared<Catalog>();
    for (const auto& array : tree.arrays) copy->Put(array);
    for (const auto& [group, attributes] : tree.groups) copy->PutGroup(group, attributes);
    return copy;
  }

  Status CheckStillThere(const pb::Edit::ReleaseSnapshot& edit) const {
    const auto* snapshot = catalog_.snapshots.Get(edit.name());
    if (snapshot == nullptr || (*snapshot)->version == Version{edit.version()}) return {};
    return Error(Code::kNotFound, "snapshot '{}' of version {} was released", edit.name(),
                 edit.version());
  }

  Status ReleaseSnapshot(const std::string& name) {
    const auto snapshot = catalog_.snapshots.find(name);
    if (snapshot == catalog_.snapshots.end() || snapshot->second->moment)
      return NoSuch("snapshot", name);
    if (change_.by_reader() && snapshot->second->lasting) return Rights::ToRead().CheckWrite(name);
    result_.frees_data = true;
    if (snapshot->second->lasting) draft_.EndName(name, EndedNames::Of::kSnapshot);
    catalog_.PutSnapshot(name, nullptr);
    return {};
  }

  const LogState& state_;
  const pb::Change& change_;
  const Rights& rights_;
  EditedCatalog result_;
  Catalog& catalog_;
  CatalogDraft draft_{state_, catalog_};
  DatasetEditor datasets_{draft_, rights_};
  std::vector<pb::Edit::Steps> awaiting_growth_;
  std::set<ArrayId> published_;
  std::set<std::string> begun_;  // As `level4::EndChange` takes them.
  level4::LabelsAhead labels_ahead_;
  std::int64_t snapshot_bytes_ = 0;
  std::int64_t renamed_entries_ = 0;
  bool may_grow_ = false;
  bool drops_ = false;
  bool restores_ = false;
  bool adds_passing_snapshot_ = false;
};

}  // namespace

Result<EditedCatalog> ApplyEdits(const LogState& state, const pb::Change& change,
                                 const Renewal& renewal) {
  UPWELL_LET(rights, Rights::OfAuthor(state.users, change));
  Editor editor(state, change, rights);
  for (const pb::Edit& edit : change.edits()) UPWELL_TRY(editor.Apply(edit));
  return std::move(editor).Finish(renewal);
}

void EndWatches(LogState& state, std::span<const ArrayId> written) {
  Catalog catalog = *state.catalog;
  for (const ArrayId id : written) {
    if (!catalog.Find(id)) continue;  // The same change has expired it.
    auto entry = std::make_shared<ArrayEntry>(*catalog.Find(id));
    entry->watch_key = 0;
    catalog.Put(std::move(entry));
  }
  state.catalog = std::make_shared<const Catalog>(std::move(catalog));
}

void SettleSteps(LogState& state, ArrayId id, const Box& box) {
  const auto old = state.catalog->Find(id);
  if (!old || !old->settled_steps || box.cell_count() == 0) return;
  const int order = old->layout->order_dim;
  std::int64_t steps = box[order].stop - 1;
  if (steps < *old->settled_steps) return;
  std::int64_t& written = state.unsettled_cells[id];
  written = (steps == *old->settled_steps ? written : 0) + box.cell_count() / box[order].count();
  std::int64_t steps_worth = written;  // Cells that are written twice only settle it early.
  for (int dim = 0; dim < old->layout->rank; ++dim)
    steps_worth /= dim == order ? 1 : old->spec.shape[dim];
  if (steps_worth > 0) {
    state.unsettled_cells.erase(id);
    ++steps;
  }
  if (steps == *old->settled_steps) return;
  auto entry = std::make_shared<ArrayEntry>(*old);
  entry->settled_steps = steps;
  Catalog catalog = *state.catalog;
  catalog.Put(std::move(entry));
  state.catalog = std::make_shared<const Catalog>(std::move(catalog));
}

Status LeaseLength(LogState& state, ArrayId id) {
  const auto old = state.catalog->Find(id);
  if (!old || !old->length_unleased || old->first_grown != Version{})
    return {Code::kOutdated, "the array's length needs no lease, or can have none"};
  auto entry = std::make_shared<ArrayEntry>(*old);
  entry->length_unleased = false;
  Catalog catalog = *state.catalog;
  catalog.Put(std::move(entry));
  state.catalog = std::make_shared<const Catalog>(std::move(catalog));
  return {};
}

bool EditsCatalog(const pb::Change& change) {
  return !std::ranges::all_of(change.edits(), &pb::Edit::has_expect_shape);
}

bool MayVisitCatalog(const pb::Change& change) {
  return std::ranges::any_of(change.edits(), [](const pb::Edit& edit) {
    return edit.has_remove() || edit.has_rename() || edit.has_declare() || edit.has_history();
  });
}

Status CheckShape(Level level, const Catalog& catalog, const pb::Edit::ExpectShape& expected) {
  const auto array = catalog.Find(ArrayId{expected.array()});
  if (!array) return NoSuchArray(ArrayId{expected.array()});
  const bool is_new_level = level >= Level::kRelease04;
  if (is_new_level && expected.has_last_withdrawal()) {
    if (array->steps.LastWithdrawal(expected.steps_stop()) <= Version{expected.last_withdrawal()})
      return level >= Level::kRelease08 ? CheckTicketBasis(catalog, array, expected.basis())
                                        : Status();
    return Error(Code::kInvalidArgument,
                 "'{}' has restarted since a part that writes or publishes it was made, so nothing "
                 "was committed; make the parts again",
                 array->spec.name);
  }
  const bool same_shape =
      array->shape_version == Version{expected.shape_version()} ||
      (is_new_level && expected.has_restarts() && expected.restarts() == array->steps.restarts);
  const Range judged{expected.judged_start(), expected.judged_stop()};
  if (same_shape &&
      (!is_new_level || expected.untouched() == UntouchedSteps(array->steps.unwritten,
                                                               array->steps.rewritten, judged))) {
    return {};
  }
  if (expected.of_part()) {  // Whoever commits it cannot plan it again.
    return Error(
        Code::kInvalidArgument,
        "the steps of '{}' have changed since a part that relies on them was made, so nothing "
        "was committed; make the parts again",
        array->spec.name);
  }
  return Error(Code::kShapeChanged, "array '{}' has grown meanwhile", array->spec.name);
}

}  // namespace upwell
