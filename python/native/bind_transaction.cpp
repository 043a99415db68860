// Binds the edits and writes of a transaction, for arrays and for whole groups.
#include <utility>

#include "api/coordinates.h"
#include "api/dropping.h"
#include "api/exit_status.h"
#include "base/limits.h"
#include "bindings.h"
#include "blocking.h"
#include "cells.h"
#include "client/write/tickets.h"
#include "log/state/prepared.h"
#include "upwell/upwell.h"

namespace upwell::python {
namespace {

namespace nb = nanobind;

// A transaction, with the NumPy arrays that its writes point into.
struct OwningTransaction : Transaction {
  std::vector<nb::object> cells;
};

// A method whose arguments are the fields of an edit.
template <typename Kind, typename... Fields>
void AddEdit(Transaction& self, Fields... fields) {
  self.edits.emplace_back(Kind{std::move(fields)...});
}

void AddWrites(OwningTransaction& self, std::uint64_t array, nb::handle boxes, nb::object cells) {
  const std::size_t cell_bytes = nb::cast<std::size_t>(cells.attr("itemsize"));
  std::span<const std::byte> rest = BytesOf(cells);
  self.cells.push_back(std::move(cells));
  for (const Box& box : BoxesOf(boxes)) {
    if (std::cmp_greater(box.cell_count(), rest.size() / cell_bytes)) {
      throw nb::value_error("the boxes hold more cells than were given");
    }
    const std::size_t size = box.cell_count() * cell_bytes;
    self.writes.push_back({array, box, rest.first(size)});
    rest = rest.subspan(size);
  }
}

// `cells` are NumPy arrays by id, or None.
std::vector<Range> Append(const std::vector<GroupSteps>& runs, const Cluster& cluster,
                          OwningTransaction& transaction, std::int64_t count,
                          const nb::typed<nb::dict, std::uint64_t, nb::any>& cells, bool publish,
                          bool repeat_labels, bool starts_forwards) {
  NewSteps added{.count = count,
                 .publish = publish,
                 .repeat_labels = repeat_labels,
                 .starts_forwards = starts_forwards};
  for (const auto& [id, value] : cells) {
    auto& given = added.cells[nb::cast<std::uint64_t>(id)];
    if (!value.is_none()) given = BytesOf(transaction.cells.emplace_back(nb::borrow(value)));
  }
  return Block([&] { return GroupSteps::AppendToRuns(cluster, runs, added, transaction); });
}

}  // namespace

void BindTransaction(nb::module_& module) {
  using Id = std::uint64_t;
  using Step = std::int64_t;
  using Name = std::string;
  module.attr("MAX_ATTRIBUTE_BYTES") = kMaxAttributeBytes;
  module.attr("MAX_CHANGE_BYTES") = kMaxChangeBytes;
  module.attr("MAX_CHUNKS_PER_READ") = kMaxChunksInOneRead;
  module.attr("MAX_BYTES_PER_WRITE") = kMaxBytesPerWrite;
  module.def("fail_at_exit", [] { FailAtExitIf([] { return true; }); });
  nb::class_<RankPart>(module, "RankPart")
      .def_static("new_key", &Cluster::NewKey)
      .def_static("join", [](const Cluster& cluster, Name key, int rank, int ranks,
                             bool broadcast) {
        return cluster.JoinRun(
            {.key = std::move(key), .rank = rank, .ranks = ranks, .key_was_broadcast = broadcast});
      });
  nb::class_<Transaction>(module, "Edits")
      .def("create_array", AddEdit<edit::CreateArray, ArraySpec>)
      .def("create_group", AddEdit<edit::CreateGroup, Name, Attributes>)
      .def("remove", AddEdit<edit::Remove, Name>)
      .def("rename", AddEdit<edit::Rename, Name, Name, bool>, nb::arg(), nb::arg(),
           nb::arg("replace") = false)
      .def("set_attributes", AddEdit<edit::SetAttributes, Id, Name, Attributes, std::vector<Name>>)
      .def("expect_attributes",
           [](Transaction& self, Id array, Name group, Attributes expected) {
             self.edits.emplace_back(edit::SetAttributes{
                 .array = array, .group = std::move(group), .expected = std::move(expected)});
           })
      .def("assume_labels",
           [](Transaction& self, const ArrayInfo& coordinate, const std::vector<Step>& indices,
              const nb::bytes& cells, bool writes_them) {
             self.assumed_labels.push_back({coordinate.id, indices, FromBytes(cells)});
             if (writes_them || indices.empty()) return;
             const auto [first, last] = std::ranges::minmax(indices);
             self.assumed_labels.back().stored_count = CountStoredLabels(
                 RangeSet::Of(coordinate.unwritten), coordinate.spec.shape[0], {first, last + 1});
           })
      .def("resize", AddEdit<edit::Resize, Id, std::vector<std::int64_t>, bool>, nb::arg(),
           nb::arg(), nb::arg("if_there") = false)
      .def("drop", [](Transaction& self, const ArrayInfo& array, Step start,
                      Step stop) { AddDrops({&array}, start, stop, self); })
      .def("publish", AddEdit<edit::Publish, Id, Step, Step>)
      .def("unpublish", AddEdit<edit::Unpublish, Id, Step, bool>)
      .def("unpublish_like",
           [](Transaction& self, Id array, Step step, const ArrayInfo& model) {
             self.edits.emplace_back(
                 edit::Unpublish{array, step, true, model.superseded, model.mixed});
           })
      .def_rw("awaits_growth", &Transaction::awaits_growth)
      .def("take", AddEdit<edit::Take, Id, Step, Step, bool>)
      .def("retain", AddEdit<edit::Retain, Id, Step>)
      .def("set_steps", AddEdit<edit::SetSteps, Name, Name>)
      .def("set_members", AddEdit<edit::SetMembers, Name, std::vector<Name>>)
      .def("set_cycles", AddEdit<edit::SetCycles, Name, CycleRule>)
      .def("retain_cycles", AddEdit<edit::RetainCycles, Name, Step>)
      .def("finish", AddEdit<edit::Finish, Name>)
      .def("watch", AddEdit<edit::Watch, Id, std::uint64_t>)
      .def("expect_unwritten", AddEdit<edit::ExpectUnwritten, Id, std::uint64_t>)
      .def("note_served", AddEdit<edit::NoteServed, Id, Step, Step, bool, int>)
      .def("add_ticket", [](Transaction& self,
                            const nb::bytes& ticket) { self.tickets.push_back(FromBytes(ticket)); })
      .def("shapes_in_tickets", [](const Transaction& self) { return ShapesIn(self.tickets); })
      .def("expect_shape", AddEdit<edit::ExpectShape, Id, std::uint64_t>)
      .def("expect_labels",  // As they were before the transaction's own edits.
           [](Transaction& self, Id array, std::uint64_t shape_version, Step restarts) {
             self.edits.emplace(self.edits.begin(),
                                edit::ExpectShape{array, shape_version, restarts});
           })
      .def("expect_ends",
           [](Transaction& self, Id array, std::uint64_t shape_version, std::vector<Step> ends,
              bool counts_steps, bool is_clipped) {
             self.edits.emplace(self.edits.begin(),
                                edit::ExpectShape{.array = array,
                                                  .shape_version = shape_version,
                                                  .ends = std::move(ends),
                                                  .counts_steps = counts_steps,
                                                  .is_clipped = is_clipped});
           })
      .def("expect_growth_from",
           [](Transaction& self, Id array, std::uint64_t shape_version, Step steps) {
             self.edits.emplace(
                 self.edits.begin(),
                 edit::ExpectShape{
                     .array = array, .shape_version = shape_version, .grown_from = steps});
           })
      .def("attach", AddEdit<edit::Attach, edit::Attach>)
      .def("share",
           [](Transaction& self, RankPart part, Id number, bool abandoned, bool timed_out) {
             part.number = number;
             part.abandoned = abandoned;
             part.timed_out = timed_out;
             self.share = std::move(part);
           })
      .def("extend",
           [](Transaction& self, const Transaction& plan) {
             self.edits.insert(self.edits.end(), plan.edits.begin(), plan.edits.end());
           })
      .def("__bool__", [](const Transaction& self) {
        return !self.edits.empty() || !self.writes.empty() || !self.tickets.empty();
      });
  nb::class_<OwningTransaction, Transaction>(module, "Transaction")
      .def(nb::init<>())
      .def("write", AddWrites);

  nb::class_<GroupSteps>(module, "GroupSteps")
      .def_static("of", [](const Listing& listing,
                           const Name& dim) { return Check(GroupSteps::Of(listing, dim)); })
      .def_static("along", &GroupSteps::Along)
      .def_prop_ro("runs", &GroupSteps::Runs)
      .def_prop_ro("without_members", &GroupSteps::WithoutMembers)
      .def_prop_ro("lacks_members", &GroupSteps::lacks_members)
      .def_prop_ro("labels", &GroupSteps::labels)
      .def_prop_ro("name", &GroupSteps::name)
      .def_prop_ro("has_steps", [](const GroupSteps& self) { return !self.ordered().empty(); })
      .def_prop_ro("dim", &GroupSteps::dim)
      .def_prop_ro("arrays", &GroupSteps::arrays)
      .def_prop_ro("length", &GroupSteps::length)
      .def_prop_ro("next_step", &GroupSteps::next_step)
      .def_prop_ro("readable", &GroupSteps::readable)
      .def_prop_ro("dropped", &GroupSteps::dropped)
      .def_prop_ro("published", &GroupSteps::published)
      .def_prop_ro("latest", &GroupSteps::latest)
      .def_prop_ro("withdrawn", &GroupSteps::withdrawn)
      .def_static("append", Append)
      .def("publish", Blocking(&GroupSteps::Publish))
      .def("unpublish", Blocking(&GroupSteps::Unpublish))
      .def("check_unambiguous", Blocking(&GroupSteps::CheckUnambiguous))
      .def("drop", Blocking(&GroupSteps::Drop));

  module.def("labels_of", LabelsOf);
  module.def(
      "find_coordinate",
      [](const Cluster& cluster, const Name& name, const Name& dim, const Snapshot* snapshot) {
        return Block([&] { return FindCoordinate(cluster, name, dim, snapshot); });
      },
      nb::arg(), nb::arg(), nb::arg(), nb::arg().none());
}

}  // namespace upwell::python
