#include "node/replica/marks.h"

#include "log/disturbance.h"

namespace upwell {
namespace {

constexpr std::uint64_t kSlots = 8191;  // Arrays share them.
constexpr std::size_t kNotesPerSlot = 7;

}  // namespace

void Marks::Raise(ArrayId array, StepSpan steps, Version mark) {
  if (array == kEveryArray) of_every_array_ = std::max(of_every_array_, mark);
  if (mark <= of_every_array_) return;
  std::vector<Note>& notes = slots_[Raw(array) % kSlots];
  std::erase_if(notes,
                [&](const Note& old) { return old.mark <= mark && steps.Covers(old.steps); });
  notes.insert(std::ranges::upper_bound(notes, mark, {}, &Note::mark), {steps, mark});
  if (notes.size() <= kNotesPerSlot) return;
  notes[1].steps.Add(notes[0].steps);
  notes.erase(notes.begin());
}

Version Marks::Highest(ArrayId array, StepSpan steps) const {
  Version highest = of_every_array_;
  if (const auto slot = slots_.find(Raw(array) % kSlots); slot != slots_.end()) {
    for (const Note& note : slot->second) {
      if (note.steps.Touches(steps)) highest = std::max(highest, note.mark);
    }
  }
  return highest;
}

}  // namespace upwell
