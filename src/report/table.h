// Rows of text, aligned for a terminal.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace upwell {

// The first row is the heading.
using Table = std::vector<std::vector<std::string>>;

// One line for each row. Cells pass through `Printable`.
std::string FormatTable(const Table& table);

// Escapes control characters and broken UTF-8, so that a name can neither forge a line nor steer
// the terminal.
std::string Printable(std::string_view text);

}  // namespace upwell
