#include "log/state/edit_rights.h"

#include "base/status.h"

namespace upwell {
namespace {

Status CheckWrite(const Rights& rights, const Catalog& catalog, std::uint64_t id) {
  const auto array = catalog.Find(ArrayId{id});
  return array ? rights.CheckWriteFound(array->spec.name) : Status();
}

// A lasting snapshot keeps data stored, so it takes a right to write: to its subject, or to its
// name.
Status CheckTake(const Rights& rights, const Catalog& catalog, const pb::Edit::TakeSnapshot& take) {
  const auto array = catalog.Find(ArrayId{take.array()});
  if (take.array() != 0 && !array) return {};
  const std::string& subject = array ? array->spec.name : take.group();
  UPWELL_TRY(array ? rights.CheckReadFound(subject) : rights.CheckRead(subject));
  // Otherwise a reader could sit on the name that a writer is about to use.
  if (!take.lasting() && take.name().starts_with(kTemporaryPrefix)) return {};
  return rights.MayWrite(take.name()) ? Status() : rights.CheckWrite(subject);
}

// Many people share the reader's token, so its snapshots belong to whoever knows their key.
Status CheckRelease(const Rights& rights, const Catalog& catalog, const std::string& name,
                    std::uint64_t key) {
  const auto* found = catalog.snapshots.Get(name);
  if (found == nullptr) return {};
  const SnapshotEntry& snapshot = **found;
  const bool allowed = rights.user() != nullptr
                           ? rights.user()->user.name == snapshot.owner
                           : rights.MayWrite("") || (key != 0 && key == snapshot.release_key);
  if (allowed) return {};
  return Error(Code::kPermissionDenied,
               "snapshot '{}' is someone else's; releasing it needs the writer's token", name);
}

}  // namespace

Status CheckRights(const Rights& rights, const Catalog& catalog, const pb::Edit& edit) {
  switch (edit.kind_case()) {
    case pb::Edit::kCreateArray:
      return rights.CheckWrite(edit.create_array().spec().name());
    case pb::Edit::kCreateGroup:
      return rights.CheckWrite(edit.create_group().name());
    case pb::Edit::kRemove:
      return rights.CheckWrite(edit.remove());
    case pb::Edit::kRename:
      UPWELL_TRY(rights.CheckWrite(edit.rename().from()));
      return rights.CheckWrite(edit.rename().to());
    case pb::Edit::kSetAttributes:
      return edit.set_attributes().array() != 0
                 ? CheckWrite(rights, catalog, edit.set_attributes().array())
                 : rights.CheckWrite(edit.set_attributes().group());
    case pb::Edit::kDeclare:
      return rights.CheckWrite(edit.declare().name());
    case pb::Edit::kHistory:
      if (edit.history().kind_case() >= pb::HistoryEdit::kExpire) break;
      return rights.CheckWrite(edit.history().name());
    case pb::Edit::kResize:
      return CheckWrite(rights, catalog, edit.resize().array());
    case pb::Edit::kDrop:
      return CheckWrite(rights, catalog, edit.drop().array());
    case pb::Edit::kPublish:
      return CheckWrite(rights, catalog, edit.publish().array());
    case pb::Edit::kUnpublish:
      return CheckWrite(rights, catalog, edit.unpublish().array());
    case pb::Edit::kClearCells:
      return CheckWrite(rights, catalog, edit.clear_cells().array());
    case pb::Edit::kTake:
      return CheckWrite(rights, catalog, edit.take().array());
    case pb::Edit::kWatch:
      return CheckWrite(rights, catalog, edit.watch().array());
    case pb::Edit::kExpectUnwritten:
      return CheckWrite(rights, catalog, edit.expect_unwritten().array());
    case pb::Edit::kRetain:
      return CheckWrite(rights, catalog, edit.retain().array());
    case pb::Edit::kAttach:
      return CheckWrite(rights, catalog, edit.attach().array());
    case pb::Edit::kAddLayout:
      return CheckWrite(rights, catalog, edit.add_layout().array());
    case pb::Edit::kRemoveLayout:
      return CheckWrite(rights, catalog, edit.remove_layout());
    case pb::Edit::kTakeSnapshot:
      return CheckTake(rights, catalog, edit.take_snapshot());
    case pb::Edit::kReleaseSnapshotByName:
      return CheckRelease(rights, catalog, edit.release_snapshot_by_name(), 0);
    case pb::Edit::kReleaseSnapshot:
      return CheckRelease(rights, catalog, edit.release_snapshot().name(),
                          edit.release_snapshot().key());
    case pb::Edit::kNoteServed: {
      const auto array = catalog.Find(ArrayId{edit.note_served().array()});
      return array ? rights.CheckReadFound(array->spec.name) : Status();
    }
    case pb::Edit::kExpectShape:
      return {};
    case pb::Edit::kClaimSteps:
    case pb::Edit::kEndClaim:
    case pb::Edit::kAddUser:
    case pb::Edit::kRevokeUser:
    case pb::Edit::kResumeUser:
    case pb::Edit::KIND_NOT_SET:
      break;
  }
  return rights.CheckAdminister();
}

Status ToldTo(const Rights& rights, std::string_view name, const Status& verdict) {
  if (verdict.ok() || rights.MaySee(name)) return verdict;
  return {verdict.code(),
          "this does not fit another array of the dataset, which the user may not list; someone "
          "who may read the whole dataset is told why",
          verdict.cause()};
}

Status CheckSeesArraysOf(const Rights& rights, const Catalog& catalog, const pb::Change& change) {
  if (rights.MayRead("")) return {};
  const auto check = [&](std::uint64_t id) {
    const auto array = catalog.Find(ArrayId{id});
    return array ? rights.CheckSeeFound(array->spec.name) : Status();
  };
  for (const pb::Edit& edit : change.edits()) UPWELL_TRY(check(edit.expect_shape().array()));
  for (const pb::Part& part : change.parts()) UPWELL_TRY(check(part.array()));
  for (const pb::Change& prepared : change.prepared()) {
    for (const pb::Part& part : prepared.parts()) UPWELL_TRY(check(part.array()));
  }
  return {};
}

Status CheckPlaces(const Rights& rights, const pb::Attach& attach) {
  for (const pb::SourcePart& part : attach.source().top().parts()) {
    UPWELL_LET(confined, rights.Confine(part.path()));
    if (confined != part.path())
      return {Code::kPermissionDenied, "no node has checked where this source lies"};
  }
  return {};
}

}  // namespace upwell
