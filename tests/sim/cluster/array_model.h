// What clients together know about one array: its cells' numbers, and which steps exist since when.
#pragma once

#include <string>
#include <vector>

#include "sim/history/history.h"
#include "upwell/array_spec.h"
#include "upwell/box.h"
#include "upwell/info.h"
#include "upwell/result.h"
#include "upwell/source.h"

namespace upwell::sim {

// The first dimension is the ordering one. Appends add whole steps to it, up to `max_steps`.
struct ArrayModel {
  // On the history's clock. `kOpen` if it has not happened.
  struct Step {
    std::int64_t known_to_exist = Operation::kOpen;
    std::int64_t drop_began = Operation::kOpen;
    std::int64_t drop_acknowledged = Operation::kOpen;
    bool append_acknowledged = false;
  };

  ArrayModel(ArraySpec array_spec, std::size_t bytes_per_cell, std::int64_t max_steps, Cell first);

  // All of these steps.
  Box Slab(std::int64_t start, std::int64_t stop) const;
  // In C order.
  std::vector<Cell> CellsOf(const Box& box) const;
  Cell end_cell() const { return first_cell + static_cast<Cell>(std::ssize(steps) * step_cells); }
  // Such a cell is written as it comes into being, so it never holds the fill value.
  bool IsAppended(Cell cell) const { return cell - first_cell >= spec.shape[0] * step_cells; }
  std::int64_t known_length() const;
  // Forgets the appends and drops that the array no longer shows.
  void RollBackTo(const ArrayInfo& info);
  void NoteLength(std::int64_t length, std::int64_t time);

  // Whether drops and appends allow an operation on the boxes to end with success, kDropped or
  // kOutOfRange.
  bool Allows(Code code, const Operation& operation, const std::vector<Box>& boxes) const;

  ArraySpec spec;  // As created.
  std::size_t cell_bytes;
  Cell first_cell;
  std::int64_t step_cells;
  std::vector<Step> steps;
  std::uint64_t id = 0;           // Zero until someone has opened it.
  std::vector<SourcePart> parts;  // If it is created by attaching files.
  bool takes_files = false;       // Whether steps may be appended by attaching them.
};

std::string Describe(const Box& box);

}  // namespace upwell::sim
