// The C++ types of numeric cells.
#pragma once

#include <cstdint>
#include <string_view>

namespace upwell {

// Calls `use` with a value of the C++ type that the cells have. False if they have none.
template <typename Use>
bool WithCellType(std::string_view dtype, Use use) {
  const auto is = [&](std::string_view name, auto value) {
    return dtype == name && (use(value), true);
  };
  return is("float32", float{}) || is("float64", double{}) || is("float16", _Float16{}) ||
         is("int8", std::int8_t{}) || is("int16", std::int16_t{}) || is("int32", std::int32_t{}) ||
         is("int64", std::int64_t{}) || is("uint8", std::uint8_t{}) || is("bool", std::uint8_t{}) ||
         is("uint16", std::uint16_t{}) || is("uint32", std::uint32_t{}) ||
         is("uint64", std::uint64_t{});
}

}  // namespace upwell
