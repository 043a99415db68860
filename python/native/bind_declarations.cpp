// Binds what a group has declared.
#include "bindings.h"
#include "blocking.h"
#include "log/datasets/cover.h"
#include "log/records/declarations.h"
#include "upwell/upwell.h"

namespace upwell::python {
namespace {

namespace nb = nanobind;

using Names = std::vector<std::string>;

// For each group, the whole names of its members, and of those that its rule of cycles counts.
std::vector<std::pair<Names, Names>> MembersOfEach(const Listing& listing, const Names& groups) {
  Listing bare;
  bare.groups = listing.groups;
  const ListingTree tree(bare);
  Cover cover(tree);
  std::vector<std::pair<Names, Names>> members;
  members.reserve(groups.size());
  for (const std::string& group : groups)
    members.emplace_back(cover.MembersOf(group), cover.CycleMembersOf(group));
  return members;
}

// Of an array that no node has, with all of its steps published.
ArrayInfo ImaginedArray(std::uint64_t id, const ArraySpec& spec) {
  ArrayInfo info{.id = id, .spec = spec};
  info.order_dim = static_cast<int>(std::ranges::find(spec.dims, spec.order) - spec.dims.begin());
  if (const std::int64_t steps = spec.shape.at(info.order_dim); steps > 0)
    info.published = {{0, steps}};
  return info;
}

}  // namespace

void BindDeclarations(nb::module_& module) {
  module.attr("STEPS_KEY") = kStepsKey;
  module.attr("ORDER_KEY") = kOrderKey;
  module.attr("HOLDS_KEY") = OwnStepsKey("");
  module.attr("CYCLE_MEMBERS_KEY") = kCycleMembersKey;
  module.attr("FINISHED_KEY") = kFinishedKey;

  nb::class_<CycleRule>(module, "CycleRule")
      .def(nb::init<std::string, std::int64_t, std::vector<std::string>, std::int64_t>())
      .def_ro("format", &CycleRule::format)
      .def_ro("members", &CycleRule::members);

  nb::class_<Declarations>(module, "Declarations")
      .def_ro("steps", &Declarations::steps)
      .def_ro("intervals", &Declarations::intervals)
      .def_ro("members", &Declarations::members)
      .def_ro("cycle_members", &Declarations::cycle_members)
      .def_ro("cycle_member_count", &Declarations::cycle_member_count)
      .def_ro("cycles", &Declarations::cycles)
      .def_ro("retained_cycles", &Declarations::retained_cycles);

  nb::class_<CycleInfo>(module, "CycleInfo")
      .def_ro("name", &CycleInfo::name)
      .def_ro("order", &CycleInfo::order)
      .def_ro("finished", &CycleInfo::finished);

  module.def("declarations_in", DeclarationsIn);
  module.def("plan_steps", [](const Cluster& cluster, const std::string& group,
                              const std::string& dim, std::chrono::nanoseconds interval) {
    return Block([&] { return PlanSteps(cluster, group, dim, interval); });
  });
  module.def("members_of", MembersOf);
  module.def("members_of_each", MembersOfEach);
  module.def("imagined_array", ImaginedArray);
  module.def("empty_listing", [](const std::string& name, const Listing& like) {
    return Listing{.arrays = {},
                   .groups = {},
                   .reused_at = like.reused_at,
                   .name = name,
                   .reference = name,
                   .life = like.life};
  });
  module.def("cycles_of", CyclesOf);
  module.def("renamed", [](ArrayInfo info, const std::string& name) {
    info.spec.name = name;
    return info;
  });
}

}  // namespace upwell::python
