#include "log/state/references.h"

#include <absl/strings/numbers.h>

#include <optional>
#include <vector>

#include "base/limits.h"
#include "base/status.h"

namespace upwell {
namespace {

std::optional<std::string> GroupInSnapshot(const Catalog& catalog, const Reference& reference,
                                           const SnapshotEntry& snapshot) {
  std::optional<std::string> found;
  // A snapshot from before level 4 may show the group without its id.
  const auto differs = [&](const NamedEntry& entry) {
    if (!entry.group) return true;
    const std::uint64_t id = GroupIdIn(*entry.group);
    if (id == reference.id || (id == 0 && entry.name == reference.name)) found = entry.name;
    return !found;
  };
  catalog.ForEachBelow(reference.name, &snapshot, 0, differs);
  if (!found) catalog.ForEachBelow("", &snapshot, std::nullopt, differs);
  return found;
}

std::vector<std::string*> NameFieldsOf(pb::Edit& edit) {
  switch (edit.kind_case()) {
    case pb::Edit::kCreateArray:
      return {edit.mutable_create_array()->mutable_spec()->mutable_name()};
    case pb::Edit::kCreateGroup:
      return {edit.mutable_create_group()->mutable_name()};
    case pb::Edit::kRemove:
      return {edit.mutable_remove()};
    case pb::Edit::kRename:
      return {edit.mutable_rename()->mutable_from(), edit.mutable_rename()->mutable_to()};
    case pb::Edit::kSetAttributes:
      return {edit.mutable_set_attributes()->mutable_group()};
    case pb::Edit::kTakeSnapshot:
      return {edit.mutable_take_snapshot()->mutable_group()};
    case pb::Edit::kHistory:
      return {edit.mutable_history()->mutable_name()};
    case pb::Edit::kSetQuota:
      return {edit.mutable_set_quota()->mutable_name()};
    case pb::Edit::kDeclare:
      return {edit.mutable_declare()->mutable_name()};
    default:
      return {};
  }
}

}  // namespace

std::uint64_t GroupIdIn(const Attributes& attributes) {
  const auto found = attributes.find(kGroupIdKey);
  std::uint64_t id = 0;
  return found != attributes.end() && absl::SimpleAtoi(found->second, &id) ? id : 0;
}

void GiveGroupsIds(LogState& state) {
  Catalog catalog = *state.catalog;
  for (const auto& [name, old] : state.catalog->groups) {
    auto attributes = std::make_shared<Attributes>(*old);
    (*attributes)[kGroupIdKey] = std::to_string(state.next_array++);
    catalog.PutGroup(name, std::move(attributes));
  }
  state.catalog = std::make_shared<const Catalog>(std::move(catalog));
}

Result<std::string> Resolve(const Catalog& catalog, const Reference& reference,
                            const SnapshotEntry* snapshot) {
  if (reference.id == 0) return reference.Text();
  const ArrayId id{reference.id};
  if (const auto array = snapshot != nullptr ? catalog.Find(id, *snapshot) : catalog.Find(id)) {
    return array->spec.name + reference.below;
  }
  if (snapshot != nullptr) {
    if (const auto name = GroupInSnapshot(catalog, reference, *snapshot))
      return *name + reference.below;
    return Error(Code::kNotFound, "the snapshot does not hold the '{:.{}}' of this handle",
                 reference.name, kMaxNameBytes);
  }
  if (const std::string* name = catalog.group_names().Get(reference.id))
    return *name + reference.below;
  return Error(Code::kNotFound,
               "the '{:.{}}' of this handle has been deleted or replaced; open the name again",
               reference.name, kMaxNameBytes);
}

Status ResolveReferences(const Catalog& catalog, const Rights& rights, pb::Edit& edit) {
  for (std::string* name : NameFieldsOf(edit)) {
    const Reference reference = Reference::Parse(*name);
    UPWELL_LET(present, Resolve(catalog, reference));
    if (present != reference.name + reference.below && reference.id != 0)
      UPWELL_TRY(rights.CheckSeeFound(present));
    *name = present;
  }
  return {};
}

}  // namespace upwell
