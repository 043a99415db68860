#include "api/exact_times.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "api/float_times.h"
#include "api/step_labels.h"
#include "base/range_set.h"
#include "base/status.h"
#include "client/cluster/metadata.h"
#include "client/read/read.h"
#include "grid/attribute_numbers.h"
#include "grid/cell_types.h"
#include "grid/labels.h"

namespace upwell {
namespace {

constexpr double kSpanMarginS = 1e-5;  // The ends of a span are floats themselves.

bool MayHaveExactTimes(const ArraySpec& spec) {
  return spec.dims.size() == 1 && IsCoordinate(spec, spec.dims[0]) && spec.dtype != "float32" &&
         spec.attributes.contains("units") && !spec.attributes.contains("scale_factor") &&
         !spec.attributes.contains("add_offset");
}

// An import or a first `to_upwell` has made the notes before it writes the cells.
bool MayNeedNote(const ArrayInfo& array) {
  const bool is_hidden = ("/" + array.spec.name).find("/.") != std::string::npos;
  return MayHaveExactTimes(array.spec) && !(is_hidden && array.published.empty());
}

// The cells that would be taken for rounder times, unless they are noted.
std::set<long double> MisreadAmong(const ArraySpec& spec, const FloatTimes& floats,
                                   std::span<const std::byte> cells) {
  std::set<long double> misread;
  if (!floats.had_singles() || !MayHaveExactTimes(spec)) return misread;
  const std::vector<std::string> markers = MarkersOf(spec.attributes, spec.dtype);
  WithCellType(spec.dtype, [&](auto value) {
    for (std::size_t at = 0; at + sizeof value <= cells.size(); at += sizeof value) {
      std::memcpy(&value, &cells[at], sizeof value);
      const std::string_view cell(reinterpret_cast<const char*>(&cells[at]), sizeof value);
      const auto count = static_cast<long double>(value);
      if (floats.PassesForSingle(count) && std::ranges::count(markers, cell) == 0)
        misread.insert(count);
    }
  });
  return misread;
}

std::set<long double> UnnotedAmong(const ArraySpec& spec, std::span<const std::byte> cells,
                                   bool may_drift) {
  const FloatTimes floats(spec);
  std::set<long double> unnoted = MisreadAmong(spec, floats, cells);
  std::erase_if(unnoted, [&](long double count) {
    return floats.IsNotedExact(count) || (may_drift && floats.HasDrifted(count));
  });
  return unnoted;
}

std::vector<Box> StoredBoxes(const ArrayInfo& coordinate) {
  const RangeSet stored = RangeSet(0, coordinate.spec.shape[0]) - RangeSet::Of(coordinate.dropped) -
                          RangeSet::Of(coordinate.unwritten);
  std::vector<Box> boxes;
  for (const Range& run : stored.Ranges()) boxes.push_back({run});
  return boxes;
}

// The end of `cells`, grown by room for the box.
std::span<std::byte> RoomFor(const Box& box, const ArrayInfo& array,
                             std::vector<std::byte>& cells) {
  const std::size_t start = cells.size();
  cells.resize(start + box.cell_count() * array.cell_bytes);
  return std::span(cells).subspan(start);
}

edit::SetAttributes Noting(const ArrayInfo& coordinate, std::string note) {
  const Attributes& attributes = coordinate.spec.attributes;
  const auto old = attributes.find(kExactTimesKey);
  return {.array = coordinate.id,
          .set = {{kExactTimesKey, std::move(note)}},
          .expected = {{kExactTimesKey, old != attributes.end() ? old->second : ""}}};
}

bool NotesTimesOf(const Edit& edit, std::uint64_t array) {
  const auto* set = std::get_if<edit::SetAttributes>(&edit);
  return set != nullptr && set->array == array && set->set.size() == 1 &&
         set->set.contains(kExactTimesKey);
}

std::vector<std::byte> CellsWritten(const Transaction& transaction, std::uint64_t array) {
  std::vector<std::byte> cells;
  for (const BoxWrite& write : transaction.writes) {
    if (write.array == array) cells.insert(cells.end(), write.cells.begin(), write.cells.end());
  }
  return cells;
}

}  // namespace

std::optional<std::string> ExactNoteWith(const ArraySpec& coordinate,
                                         std::span<const std::byte> stored,
                                         std::span<const std::byte> given, bool may_drift) {
  const FloatTimes floats(coordinate);
  std::map<long double, bool> are_exact;
  for (const long double count : MisreadAmong(coordinate, floats, stored))
    are_exact.emplace(count, floats.IsNotedExact(count));
  bool is_news = false;
  for (const long double count : UnnotedAmong(coordinate, given, may_drift))
    is_news |= are_exact.emplace(count, true).second;
  if (!is_news) return std::nullopt;
  for (const long double count : MisreadAmong(coordinate, floats, given)) {
    if (floats.IsNotedExact(count)) are_exact.emplace(count, true);
  }
  // One span will do for as long as no time that was a float lies between them.
  std::vector<std::array<double, 2>> spans;
  bool goes_on = false;
  for (const auto& [count, is_exact] : are_exact) {
    const double seconds = floats.SecondsOf(count);
    if (is_exact && !goes_on) spans.push_back({seconds - kSpanMarginS, 0});
    if (is_exact) spans.back()[1] = seconds + kSpanMarginS;
    goes_on = is_exact;
  }
  return nlohmann::json(spans).dump();
}

Result<std::optional<std::string>> NoteExactTimes(const Cluster& cluster,
                                                  const ArrayInfo& coordinate,
                                                  std::span<const std::byte> given, bool may_drift,
                                                  Transaction& transaction) {
  if (!FloatTimes(coordinate.spec).had_singles()) return std::optional<std::string>();
  std::vector<std::byte> cells(given.begin(), given.end());
  // An earlier append's note gives way to one for the cells of both.
  const bool follows_note = std::ranges::any_of(
      transaction.edits, [&](const Edit& edit) { return NotesTimesOf(edit, coordinate.id); });
  if (follows_note) {
    const std::vector<std::byte> earlier = CellsWritten(transaction, coordinate.id);
    cells.insert(cells.end(), earlier.begin(), earlier.end());
  }
  if (UnnotedAmong(coordinate.spec, cells, may_drift).empty()) return std::optional<std::string>();
  UPWELL_LET(array, cluster.OpenArray(coordinate));
  std::vector<std::byte> stored;
  for (const Box& box : StoredBoxes(coordinate))
    UPWELL_TRY(array.Read(box, RoomFor(box, coordinate, stored)));
  const auto note = ExactNoteWith(coordinate.spec, stored, cells, may_drift);
  if (note) {
    edit::SetAttributes noting = Noting(coordinate, *note);
    if (follows_note) noting.expected.clear();
    transaction.edits.emplace_back(std::move(noting));
  }
  return note;
}

Task<Result<std::vector<Edit>>> NoteWrittenTimes(Client& client, const Transaction& transaction) {
  std::vector<Edit> edits;
  if (transaction.keeps_all_bits) co_return edits;  // A copy, which comes with its notes.
  std::set<std::uint64_t> seen(transaction.judged_times.begin(), transaction.judged_times.end());
  for (const BoxWrite& write : transaction.writes) {
    if (write.box.rank() != 1 || !seen.insert(write.array).second) continue;
    const auto has = [&](auto is) { return std::ranges::any_of(transaction.edits, is); };
    const bool is_appended = has([&](const Edit& edit) {
      const auto* take = std::get_if<edit::Take>(&edit);
      return take != nullptr && take->array == write.array;
    });
    auto known = client.view().FindArray(ArrayId{write.array});
    if (known ? !MayNeedNote(known->facts()->info) : is_appended) continue;
    if (!known || (!is_appended && HoldsTimes(known->facts()->info.spec))) {
      UPWELL_CO_LET(fresh, co_await RefreshArray(client, ArrayId{write.array}));
      known = fresh;
    }
    const auto facts = known->facts();
    const ArrayInfo& info = facts->info;
    if (!MayNeedNote(info) || !FloatTimes(info.spec).had_singles() ||
        has([&](const Edit& edit) { return NotesTimesOf(edit, info.id); })) {
      continue;
    }
    const std::vector<std::byte> cells = CellsWritten(transaction, info.id);
    if (UnnotedAmong(info.spec, cells, /*may_drift=*/true).empty()) continue;
    UPWELL_CO_LET(reader, co_await OpenArray(client, ArrayId{info.id}));
    std::vector<std::byte> stored;
    for (const Box& box : StoredBoxes(info))
      UPWELL_CO_TRY(co_await Read(client, *reader, {&box, 1}, RoomFor(box, info, stored)));
    if (auto note = ExactNoteWith(info.spec, stored, cells, /*may_drift=*/true))
      edits.emplace_back(Noting(info, *std::move(note)));
  }
  co_return edits;
}

}  // namespace upwell
