#include "client/labels/openings.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/limits.h"
#include "base/scope.h"
#include "base/status.h"
#include "client/cluster/metadata.h"
#include "client/read/read.h"
#include "grid/meaning.h"
#include "log/datasets/step_rules.h"
#include "log/state/breadth.h"
#include "log/state/catalog_rules.h"
#include "log/state/encoding.h"

namespace upwell {
namespace {

using Entries = std::vector<std::shared_ptr<const ArrayEntry>>;

// Comes before a serialized entry.
struct OpenedHeader {
  std::uint64_t digest = 0;
  std::uint32_t has_generation = 0;
  std::uint32_t fill_is_a_label = 0;
};

constexpr std::size_t kArraysLookedUpAtOnce = 32;

void AddSteps(const ArrayEntry& array, const RangeSet& steps, std::string why,
              std::vector<Validity::Cells>& found) {
  if (!steps.runs().empty())
    found.push_back({std::move(why), {{array.spec.order, steps.Ranges()}}});
}

std::string ChangedAttribute(const ArrayEntry& then, const ArrayEntry& now) {
  if (then.attributes.digest() == now.attributes.digest()) return "";
  return ChangedMeaning(then.attributes.Unpack(), now.attributes.Unpack());
}

// Those in which an array shows no cells, whatever its run has published.
RangeSet BlankSteps(const ArrayEntry& array) {
  if (!array.steps.late) return WithdrawnSteps(array);
  return (WithdrawnSteps(array) - array.steps.rewritten) | array.steps.unwritten;
}

// A reader puts fill only in those that were outdated when it opened the array.
void CompareOutdated(const ArrayEntry& then, const ArrayEntry& now, const std::string& why,
                     Validity& validity) {
  auto known = OutdatedSteps(then);
  for (const auto& [dim, steps] : OutdatedSteps(now)) {
    const RangeSet more =
        steps - known[dim] - (dim == now.spec.order ? now.steps.unwritten : RangeSet());
    if (!more.empty()) validity.stale.push_back({why, {{dim, more.Ranges()}}});
  }
}

void CompareProgress(const ArrayEntry& then, const ArrayEntry& now, Validity& validity) {
  const std::string why = "a published step was withdrawn";
  // A revert unpublishes steps without withdrawing them.
  if (!then.steps.late)
    AddSteps(now, then.published - now.published - now.dropped, why, validity.stale);
  AddSteps(now, BlankSteps(now) - BlankSteps(then), why, validity.stale);
  CompareOutdated(then, now, why, validity);
}

void CompareVariable(const ArrayEntry& then, const ArrayEntry& now, Validity& validity) {
  if (const std::string key = ChangedAttribute(then, now); !key.empty())
    validity.stale.push_back({fmt::format("its {} changed", key), {}});
  for (std::size_t dim = 0; dim < std::min(then.spec.dims.size(), now.spec.dims.size()); ++dim) {
    const Range lost{now.spec.shape[dim], then.spec.shape[dim]};
    if (lost.count() > 0)
      validity.stale.push_back({"it has shrunk", {{now.spec.dims[dim], {lost}}}});
  }
  AddSteps(now, WithdrawnSteps(now), "", validity.unsettled);
}

// A first write restarts nothing, or every append would. So it is told from these steps.
void CompareFirstWrites(const OpenedArray& label, const ArrayEntry& now, Validity& validity) {
  const ArrayEntry& then = *label.entry;
  if (!label.fill_is_a_label || (then.spec.scalar && IsProjection(then.attributes.Unpack())))
    return;
  const int order = then.layout->order_dim;
  RangeSet awaited = then.steps.unwritten;
  RangeSet written = awaited;
  // So is the rest of a step that was being written.
  if (const std::int64_t first = SettledSteps(then); first < then.spec.shape[order]) {
    awaited.Add(first, then.spec.shape[order]);
    written.Add(first, std::min(SettledSteps(now), then.spec.shape[order]));
  }
  written = written - now.dropped - now.steps.unwritten;
  written.Remove(now.spec.shape[order], kMaxExtent);
  AddSteps(now, written, fmt::format("'{}' got its first values there", now.spec.name),
           validity.stale);
  AddSteps(now, awaited - now.dropped - written, "", validity.unsettled);
}

const auto& RelabellingsOf(const ArrayEntry& label) {
  return (label.relabellings ? *label.relabellings : pb::Relabellings::default_instance()).writes();
}

void CompareLabel(const OpenedArray& label, const ArrayEntry& now, Validity& validity) {
  const ArrayEntry& then = *label.entry;
  const std::string& name = now.spec.name;
  if (const std::string key = ChangedAttribute(then, now); !key.empty())
    return validity.stale.push_back({fmt::format("the {} of '{}' changed", key, name), {}});
  // A recovery raises the generation. If none has risen, the log has kept no word of what it undid.
  const std::int64_t unit = label.has_generation ? FirstRestartsOfEra(1) : 1;
  const bool has_risen = label.has_generation && now.generation() > then.generation();
  if (then.id() != now.id() ||
      (then.steps.restarts / unit != now.steps.restarts / unit && !has_risen))
    return validity.stale.push_back({fmt::format("'{}' may have got other values", name), {}});
  CompareFirstWrites(label, now, validity);
  Version shared{};
  for (const pb::Relabellings::One& write : RelabellingsOf(now)) {
    if (Version{write.generation()} <= then.generation()) shared = Version{write.generation()};
  }
  // The opening's own later ones have been joined with newer ones, or undone by a recovery.
  for (const ArrayEntry* entry : {&now, &then}) {
    for (const pb::Relabellings::One& write : RelabellingsOf(*entry)) {
      if (Version{write.generation()} <= shared) continue;
      Validity::Cells cells{fmt::format("'{}' got other values there", name), {}};
      const int rank = now.spec.scalar ? 0 : std::min(write.bounds_size() / 2, now.layout->rank);
      for (int dim = 0; dim < rank; ++dim)
        cells.where[now.spec.dims[dim]] = {{write.bounds(2 * dim), write.bounds(2 * dim + 1)}};
      validity.stale.push_back(std::move(cells));
    }
  }
}

// `leaders` are as in `opening`.
Validity CompareOpening(const Opening& opening, const ArrayEntry& variable,
                        const Entries& leaders) {
  Validity validity{InfoOf(variable), {variable.steps.restarts}, {}, {}};
  for (std::size_t i = 0; i < leaders.size(); ++i) {
    if (leaders[i]->id() != variable.id()) validity.restarts.push_back(leaders[i]->steps.restarts);
    CompareProgress(*opening.leaders[i].entry, *leaders[i], validity);
  }
  CompareVariable(*opening.variable.entry, variable, validity);
  return validity;
}

// A label is sought as many groups above its variable as it was, so that it follows a rename.
std::string PlaceOfLabel(const std::string& label, const std::string& variable_then,
                         const std::string& variable_now) {
  std::string group = ParentOf(variable_now);
  for (auto up = std::ranges::count(variable_then, '/') - std::ranges::count(label, '/'); up > 0;
       --up)
    group = ParentOf(group);
  const std::string last = label.substr(label.rfind('/') + 1);
  return group.empty() ? last : group + "/" + last;
}

Task<Result<std::shared_ptr<const ArrayEntry>>> LookUpEntry(
    Client& client, std::variant<std::string, ArrayId> array,
    std::optional<SnapshotInfo> snapshot) {
  UPWELL_CO_LET(reader, co_await OpenArray(client, std::move(array), std::move(snapshot)));
  const auto facts = reader->array()->facts();
  co_return std::shared_ptr<const ArrayEntry>(facts, &facts->entry);
}

Task<bool> HasItsCellsAgain(Client& client, const OpenedArray& label, Reader& reader) {
  const ArrayEntry& then = *label.entry;
  const auto facts = reader.array()->facts();
  const ArraySpec& now = facts->entry.spec;
  if (label.digest == 0 || now.dtype != then.spec.dtype || now.dims != then.spec.dims ||
      !ChangedAttribute(then, facts->entry).empty()) {
    co_return false;
  }
  Box box;
  for (const std::int64_t length : then.spec.shape) box.push_back({0, length});
  std::vector<std::byte> cells(box.cell_count() * then.layout->cell_bytes());
  const Status read = (co_await Read(client, reader, {&box, 1}, cells)).status();
  co_return read.ok() && Checksum(cells) == label.digest;
}

// A label that has gone gives the cells no other.
Task<Status> LookAtLabel(Client& client, const OpenedArray& label, std::string place,
                         std::optional<SnapshotInfo> snapshot, Validity& found) {
  const auto reader = co_await OpenArray(client, std::move(place), std::move(snapshot));
  if (reader.code() == Code::kNotFound || reader.code() == Code::kPermissionDenied)
    co_return Status();
  UPWELL_CO_TRY(reader);
  CompareLabel(label, (*reader)->array()->facts()->entry, found);
  if (found.stale.empty()) co_return Status();
  if (co_await HasItsCellsAgain(client, label, **reader)) found.stale.clear();
  co_return Status();
}

}  // namespace

std::string OpenedArray::Serialize() const {
  pb::ArrayEntry encoded;
  Encode(*entry, &encoded);
  encoded.mutable_spec()->clear_attributes();
  Encode(MeaningOf(entry->attributes.Unpack()), encoded.mutable_spec()->mutable_attributes());
  encoded.clear_layouts();
  encoded.clear_source();
  const OpenedHeader header{digest, has_generation, fill_is_a_label};
  return std::string(reinterpret_cast<const char*>(&header), sizeof header) +
         encoded.SerializeAsString();
}

Result<OpenedArray> OpenedArray::Parse(const std::string& bytes) {
  pb::ArrayEntry encoded;
  OpenedHeader header;
  if (bytes.copy(reinterpret_cast<char*>(&header), sizeof header) < sizeof header ||
      !encoded.ParseFromString(bytes.substr(sizeof header)))
    return Status(Code::kInvalidArgument, "this is no opened array; open it again");
  UPWELL_LET(entry, Decode(encoded));
  return OpenedArray{std::make_shared<ArrayEntry>(std::move(entry)), header.has_generation != 0,
                     header.fill_is_a_label != 0, header.digest};
}

Validity ValidAtFirst(const Opening& opening) {
  Entries leaders;
  for (const OpenedArray& leader : opening.leaders) leaders.push_back(leader.entry);
  Validity validity = CompareOpening(opening, *opening.variable.entry, leaders);
  for (const OpenedArray& label : opening.labels) CompareLabel(label, *label.entry, validity);
  return validity;
}

Task<Result<Validity>> StillValid(Client& client, const Opening& opening,
                                  std::optional<SnapshotInfo> snapshot) {
  const ArrayEntry& then = *opening.variable.entry;
  UPWELL_CO_LET(variable, co_await LookUpEntry(client, then.id(), snapshot));
  for (;;) {
    Entries leaders;
    for (const OpenedArray& leader : opening.leaders) {
      leaders.push_back(variable);
      if (leader.entry->id() == then.id()) continue;
      UPWELL_CO_LET(other, co_await LookUpEntry(client, leader.entry->id(), snapshot));
      leaders.back() = other;
    }
    Validity validity = CompareOpening(opening, *variable, leaders);
    std::vector<Validity> labels(opening.labels.size());
    UPWELL_CO_TRY(co_await ForEach(labels.size(), kArraysLookedUpAtOnce, [&](std::size_t i) {
      const OpenedArray& label = opening.labels[i];
      return LookAtLabel(client, label,
                         PlaceOfLabel(label.entry->spec.name, then.spec.name, variable->spec.name),
                         snapshot, labels[i]);
    }));
    for (const Validity& found : labels) {
      std::ranges::copy(found.stale, std::back_inserter(validity.stale));
      std::ranges::copy(found.unsettled, std::back_inserter(validity.unsettled));
    }
    if (labels.empty()) co_return validity;
    UPWELL_CO_LET(again, co_await LookUpEntry(client, then.id(), snapshot));
    if (again->spec.name == variable->spec.name) co_return validity;
    variable = again;
  }
}

}  // namespace upwell
