// How many processors a process can keep busy.
#pragma once

#include <cstddef>
#include <filesystem>
#include <optional>

namespace upwell {

// Those that it may run on, or fewer if its cgroup has a quota. At least 1. Every count of threads,
// workers or nodes starts from this.
std::size_t UsableCores();

// The tightest CPU quota of a process's cgroup and those above it, in cores and rounded up. Knows
// versions 1 and 2. `process` is its directory in /proc.
std::optional<std::size_t> QuotaCores(const std::filesystem::path& process);

}  // namespace upwell
