#include "client/write/edit_encoding.h"

#include "base/limits.h"
#include "base/status.h"
#include "grid/defaults.h"
#include "grid/reference.h"
#include "grid/spec.h"
#include "log/records/declarations.h"
#include "log/state/encoding.h"

namespace upwell {
namespace {

Status EncodeKind(const edit::CreateArray& edit, pb::Edit& out) {
  UPWELL_LET(spec, CompleteSpec(edit.spec));
  Encode(spec, out.mutable_create_array()->mutable_spec());
  out.mutable_create_array()->set_attached(spec.attached);
  out.mutable_create_array()->set_orders_group(edit.orders_group);
  if (edit.late) out.mutable_create_array()->set_late(*edit.late);
  // Each slice of an attached chunk would load all of it.
  out.mutable_create_array()->set_slice_steps(
      spec.attached ? edit.stored_steps : SliceSteps(spec, std::ssize(spec.fill_value)));
  return {};
}

Status EncodeKind(const edit::CreateGroup& edit, pb::Edit& out) {
  UPWELL_TRY(CheckNameOrReference(edit.name));
  UPWELL_TRY(CheckAttributes(edit.attributes));
  out.mutable_create_group()->set_name(edit.name);
  Encode(edit.attributes, out.mutable_create_group()->mutable_attributes());
  return {};
}

Status EncodeKind(const edit::Remove& edit, pb::Edit& out) {
  UPWELL_TRY(CheckNameOrReference(edit.name));
  out.set_remove(edit.name);
  return {};
}

Status EncodeKind(const edit::Rename& edit, pb::Edit& out) {
  UPWELL_TRY(CheckNameOrReference(edit.from));
  UPWELL_TRY(CheckNameOrReference(edit.to));
  out.mutable_rename()->set_from(edit.from);
  out.mutable_rename()->set_to(edit.to);
  out.mutable_rename()->set_replace(edit.replace);
  return {};
}

Status EncodeKind(const edit::SetAttributes& edit, pb::Edit& out) {
  if (!edit.group.empty()) UPWELL_TRY(CheckNameOrReference(edit.group));
  UPWELL_TRY(CheckAttributes(edit.set));
  UPWELL_TRY(CheckAttributes(edit.expected));
  Attributes erased;
  for (const std::string& key : edit.erase) erased[key];
  UPWELL_TRY(CheckAttributes(erased));
  pb::Edit::SetAttributes& message = *out.mutable_set_attributes();
  message.set_array(edit.array);
  message.set_group(edit.group);
  Encode(edit.set, message.mutable_set());
  Encode(edit.expected, message.mutable_expected());
  message.mutable_erase()->Add(edit.erase.begin(), edit.erase.end());
  return {};
}

Status EncodeKind(const edit::Resize& edit, pb::Edit& out) {
  out.mutable_resize()->set_array(edit.array);
  out.mutable_resize()->set_if_there(edit.if_there);
  out.mutable_resize()->mutable_shape()->Add(edit.shape.begin(), edit.shape.end());
  return {};
}

void EncodeSteps(std::uint64_t array, std::int64_t start, std::int64_t stop, pb::Edit::Steps& out) {
  out.set_array(array);
  out.set_start(start);
  out.set_stop(stop);
}

Status EncodeKind(const edit::Drop& edit, pb::Edit& out) {
  EncodeSteps(edit.array, edit.start, edit.stop, *out.mutable_drop());
  out.mutable_drop()->set_is_declared(true);
  return {};
}

Status EncodeKind(const edit::Publish& edit, pb::Edit& out) {
  std::int64_t stop = 0;
  if (__builtin_add_overflow(edit.step, edit.count, &stop)) {
    return Error(Code::kOutOfRange, "no array has {} steps from step {}", edit.count, edit.step);
  }
  EncodeSteps(edit.array, edit.step, stop, *out.mutable_publish());
  out.mutable_publish()->set_if_written(edit.if_written);
  out.mutable_publish()->set_needs_write(edit.needs_write);
  out.mutable_publish()->set_group(edit.group);
  return {};
}

Status EncodeKind(const edit::Take& edit, pb::Edit& out) {
  pb::Edit::Take& take = *out.mutable_take();
  take.set_array(edit.array);
  take.set_start(edit.start);
  take.set_stop(edit.stop);
  take.set_emptied(edit.emptied);
  take.set_relabels(edit.relabels);
  return {};
}

Status EncodeKind(const edit::Clear& edit, pb::Edit& out) {
  out.mutable_clear_cells()->set_array(edit.array);
  Encode(edit.box, out.mutable_clear_cells()->mutable_box());
  return {};
}

Status EncodeKind(const edit::Unpublish& edit, pb::Edit& out) {
  pb::Edit::Steps& steps = *out.mutable_unpublish();
  // Below level 7 no axis is looked at, so it must withdraw nothing.
  EncodeSteps(edit.array, edit.axis ? kMaxExtent : edit.step, 0, steps);
  steps.set_supersedes(!edit.keep_cells);
  steps.set_keeps_cells(edit.keep_cells);
  steps.set_group(edit.group);
  steps.set_follows(edit.follows);
  if (edit.axis) {
    steps.mutable_rerun()->set_axis(*edit.axis);
    steps.set_marked_from(edit.step);
  }
  for (const Range& run : edit.superseded) {
    steps.mutable_rerun()->add_superseded(run.start);
    steps.mutable_rerun()->add_superseded(run.stop);
  }
  for (const Range& run : edit.mixed) {
    steps.mutable_rerun()->add_mixed(run.start);
    steps.mutable_rerun()->add_mixed(run.stop);
  }
  if (edit.asked) {
    auto& bounds = *steps.mutable_rerun()->mutable_asked()->mutable_bounds();
    for (const Range& run : *edit.asked) {
      bounds.Add(run.start);
      bounds.Add(run.stop);
    }
  }
  if (edit.restarted_from) steps.mutable_rerun()->set_from(*edit.restarted_from);
  return {};
}

Status EncodeKind(const edit::Retain& edit, pb::Edit& out) {
  out.mutable_retain()->set_array(edit.array);
  out.mutable_retain()->set_steps(edit.steps);
  out.mutable_retain()->set_is_own(!edit.with_group);
  return {};
}

Status EncodeKind(const edit::Watch& edit, pb::Edit& out) {
  out.mutable_watch()->set_array(edit.array);
  out.mutable_watch()->set_key(edit.key);
  return {};
}

Status EncodeKind(const edit::ExpectUnwritten& edit, pb::Edit& out) {
  out.mutable_expect_unwritten()->set_array(edit.array);
  out.mutable_expect_unwritten()->set_key(edit.key);
  return {};
}

Status EncodeKind(const edit::NoteServed& edit, pb::Edit& out) {
  pb::ServedSteps& steps = *out.mutable_note_served();
  steps.set_array(edit.array);
  steps.set_start(edit.start);
  steps.set_stop(edit.stop);
  steps.set_as_published(edit.as_published);
  steps.set_opened_levels(edit.opened_levels);
  return {};
}

Status EncodeKind(const edit::ExpectShape& edit, pb::Edit& out) {
  out.mutable_expect_shape()->set_array(edit.array);
  out.mutable_expect_shape()->set_shape_version(edit.shape_version);
  if (edit.restarts) out.mutable_expect_shape()->set_restarts(*edit.restarts);
  if (edit.first_step) out.mutable_expect_shape()->set_first_step(*edit.first_step);
  out.mutable_expect_shape()->set_cells_digest(edit.cells_digest);
  out.mutable_expect_shape()->set_judged_start(edit.judged_steps.start);
  out.mutable_expect_shape()->set_judged_stop(edit.judged_steps.stop);
  out.mutable_expect_shape()->set_untouched(edit.untouched);
  return {};
}

Status EncodeKind(const edit::Attach& edit, pb::Edit& out) {
  if (out.mutable_attach()->ParseFromString(edit.encoded)) return {};
  return {Code::kInvalidArgument, "an edit that attaches files must come from PrepareSource"};
}

// The log's own rules say what is wrong with it, before text that is not UTF-8 is put in a message.
Status EncodeDeclaration(const std::string& name, pb::Edit::Declare declare, pb::Edit& out) {
  UPWELL_TRY(CheckNameOrReference(name));
  declare.set_name(name);
  if (Attributes scratch; !declare.has_finish() && declare.retained_cycles() <= 0)
    UPWELL_TRY(Declare(declare, scratch));
  *out.mutable_declare() = std::move(declare);
  return {};
}

Status EncodeKind(const edit::RetainGroup& edit, pb::Edit& out) {
  pb::Edit::Declare declare;
  declare.mutable_window()->set_dim(edit.dim);
  declare.mutable_window()->set_steps(edit.steps);
  return EncodeDeclaration(edit.group, std::move(declare), out);
}

Status EncodeKind(const edit::SetSteps& edit, pb::Edit& out) {
  pb::Edit::Declare declare;
  declare.set_steps(edit.dim);
  return EncodeDeclaration(edit.group, std::move(declare), out);
}

Status EncodeKind(const edit::SetMembers& edit, pb::Edit& out) {
  pb::Edit::Declare declare;
  declare.mutable_members()->mutable_patterns()->Add(edit.patterns.begin(), edit.patterns.end());
  return EncodeDeclaration(edit.group, std::move(declare), out);
}

Status EncodeKind(const edit::SetCycles& edit, pb::Edit& out) {
  pb::Edit::Declare declare;
  pb::Edit::Declare::Cycles& cycles = *declare.mutable_cycles();
  cycles.set_format(edit.rule.format);
  cycles.set_steps(edit.rule.steps);
  cycles.mutable_members()->Add(edit.rule.members.begin(), edit.rule.members.end());
  cycles.set_count(edit.rule.count);
  return EncodeDeclaration(edit.group, std::move(declare), out);
}

Status EncodeKind(const edit::RetainCycles& edit, pb::Edit& out) {
  pb::Edit::Declare declare;
  declare.set_retained_cycles(edit.cycles);
  return EncodeDeclaration(edit.group, std::move(declare), out);
}

Status EncodeKind(const edit::Finish& edit, pb::Edit& out) {
  pb::Edit::Declare declare;
  declare.set_finish(true);
  return EncodeDeclaration(edit.cycle, std::move(declare), out);
}

}  // namespace

Status EncodeEdit(const Edit& edit, pb::Edit& out) {
  return std::visit([&out](const auto& kind) { return EncodeKind(kind, out); }, edit);
}

}  // namespace upwell
