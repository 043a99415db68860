// Resolves the commonest indices without running any Python.
#pragma once

#include <nanobind/nanobind.h>

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "upwell/info.h"

namespace upwell::python {

struct PlainIndex {
  Box box;
  std::uint64_t shape_version = 0;  // Zero if the box is the same at any larger shape.
  bool any_steps = true;            // It is the same however many steps are added.
  std::array<std::int64_t, kMaxRank> result_extents{};
  std::size_t result_rank = 0;

  std::span<const std::int64_t> result_shape() const {
    return {result_extents.data(), result_rank};
  }
  // With `sees_restarts`, the read fails if steps have been withdrawn since `info`.
  ReadOptions Options(const ArrayInfo& info, bool sees_restarts) const {
    if (sees_restarts && shape_version == 0)
      return {.shape_version = info.shape_version, .any_steps = true};
    return {.shape_version = shape_version, .any_steps = any_steps};
  }
};

// Takes integers in range and forward slices that select something. Anything else, right or wrong,
// gives nothing and is left to upwell/_indexing.py.
std::optional<PlainIndex> ResolvePlain(nanobind::handle key, const ArrayInfo& info);

}  // namespace upwell::python
