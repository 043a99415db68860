#include "client/cluster/recent_reads.h"

#include <algorithm>

#include "log/records/region_lists.h"
#include "log/state/encoding.h"

namespace upwell {
namespace {

// Beyond them the earliest is forgotten. Each read looks at all, and a write may send all.
constexpr std::size_t kMostArrays = 64;

std::string_view DatasetOf(const ArrayEntry& array) {
  return std::string_view(array.spec.name).substr(0, array.spec.name.find('/'));
}

}  // namespace

void RecentReads::Note(const ArrayEntry& array, std::span<const Box> boxes, bool is_checked) {
  if (array.steps.late || !IsVariableOfGroup(array)) return;
  std::optional<Box> hull;
  for (const Box& box : boxes) {
    if (box.rank() == array.layout->rank) hull = HullOfBoth(hull.value_or(box), box);
  }
  if (!hull) return;
  const std::vector<Turn>& turns = array.steps.turns;
  const Version last_turn = !is_checked     ? kLatest
                            : turns.empty() ? Version{}
                                            : turns.back().version;
  reads_.With([&](std::vector<Read>& reads) {
    if (const auto known = std::ranges::find(reads, array.id(), &Read::array);
        known != reads.end()) {
      known->hull = HullOfBoth(known->hull, *hull);
      known->last_turn = std::max(known->last_turn, last_turn);
      return;
    }
    if (reads.size() == kMostArrays) reads.erase(reads.begin());
    reads.push_back({array.id(), std::string(DatasetOf(array)), *hull, last_turn});
  });
}

void RecentReads::NoteModelsEdit(ArrayId array) {
  reads_.With([array](std::vector<Read>& reads) {
    const auto known = std::ranges::find(reads, array, &Read::array);
    if (known == reads.end()) return;
    std::erase_if(reads, [own = known->dataset](const Read& read) { return read.dataset == own; });
  });
}

void RecentReads::NoteModelsWrite(const ArrayEntry& array) {
  // One that has no steps may be a job's own notes.
  if (array.published.empty() && !array.withdrawn_from && array.steps.turns.empty()) {
    NoteModelsEdit(array.id());
    return;
  }
  reads_.With([own = DatasetOf(array)](std::vector<Read>& reads) {
    std::erase_if(reads, [own](const Read& read) { return read.dataset == own; });
  });
}

void RecentReads::Describe(const ArrayEntry& late, pb::Part& part) const {
  reads_.With([&, own = DatasetOf(late)](const std::vector<Read>& reads) {
    for (const Read& read : reads) {
      if (read.dataset != own) continue;
      pb::CellsRead& out = *part.add_reads();
      out.set_array(Raw(read.array));
      Encode(read.hull, out.mutable_hull());
      out.set_last_turn(Raw(read.last_turn));
    }
  });
}

}  // namespace upwell
