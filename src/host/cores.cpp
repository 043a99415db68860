#include "host/cores.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <sched.h>

#include <algorithm>
#include <cstdint>
#include <fstream>
#include <string>
#include <vector>

namespace upwell {
namespace {

constexpr std::size_t kNoQuota = SIZE_MAX;

// The process's group in the hierarchy that has the `cpu` controller.
struct CpuGroup {
  bool unified = false;
  std::filesystem::path path;
};

bool ListsCpu(const std::string& names) { return absl::StrContains("," + names + ",", ",cpu,"); }

CpuGroup CpuGroupOf(const std::filesystem::path& process) {
  CpuGroup group;
  std::ifstream file(process / "cgroup");
  for (std::string line; std::getline(file, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() < 3) continue;
    if (ListsCpu(fields[1])) return {false, fields[2]};
    if (fields[0] == "0") group = {true, fields[2]};
  }
  return group;
}

// Without a quota, the file is missing, or says `max` or -1.
std::size_t OwnQuota(const std::filesystem::path& directory, bool unified) {
  std::int64_t quota_us = 0;
  std::int64_t period_us = 0;
  if (unified) {
    std::ifstream(directory / "cpu.max") >> quota_us >> period_us;
  } else {
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota_us;
    std::ifstream(directory / "cpu.cfs_period_us") >> period_us;
  }
  return quota_us > 0 && period_us > 0 ? (quota_us + period_us - 1) / period_us : kNoQuota;
}

// mountinfo writes spaces and backslashes in octal.
std::filesystem::path MountPath(const std::string& field) {
  std::string path;
  absl::CUnescape(field, &path);
  return path;
}

}  // namespace

std::optional<std::size_t> QuotaCores(const std::filesystem::path& process) {
  const CpuGroup group = CpuGroupOf(process);
  std::size_t least = kNoQuota;
  std::ifstream file(process / "mountinfo");
  for (std::string line; std::getline(file, line);) {
    // ID PARENT DEVICE ROOT POINT OPTIONS [TAG...] - TYPE SOURCE CONTROLLERS
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    if (fields.size() < 10 || fields.end()[-3] != (group.unified ? "cgroup2" : "cgroup")) continue;
    if (!group.unified && !ListsCpu(fields.back())) continue;
    // A container sees only the groups from its own downwards.
    const std::filesystem::path below = group.path.lexically_relative(MountPath(fields[3]));
    if (below.empty() || *below.begin() == "..") continue;
    std::filesystem::path directory = MountPath(fields[4]);
    least = std::min(least, OwnQuota(directory, group.unified));
    for (const std::filesystem::path& name : below)
      least = std::min(least, OwnQuota(directory /= name, group.unified));
  }
  return least == kNoQuota ? std::nullopt : std::optional(least);
}

std::size_t UsableCores() {
  // Each new lane asks, and a machine may have thousands of mounts.
  static const std::size_t quota = QuotaCores("/proc/self").value_or(kNoQuota);
  cpu_set_t allowed;
  // The call fails only if the machine has more processors than the set can hold.
  const bool known = sched_getaffinity(0, sizeof allowed, &allowed) == 0;
  return std::min<std::size_t>(known ? CPU_COUNT(&allowed) : CPU_SETSIZE, quota);
}

}  // namespace upwell
