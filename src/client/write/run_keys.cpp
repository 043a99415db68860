#include "client/write/run_keys.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <map>
#include <random>

#include "base/bytes.h"
#include "base/scheduler.h"
#include "base/status.h"
#include "client/cluster/guarded.h"

namespace upwell {
namespace {

// These pass unchanged through command lines, files and Fortran's strings.
constexpr std::string_view kKeyLetters =
    "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
constexpr std::size_t kRandomKeyBytes = 12;

std::string WithCheckLetters(std::string key) {
  for (std::uint64_t sum = Checksum(key); key.size() < kKeyBytes; sum /= kKeyLetters.size())
    key += kKeyLetters[sum % kKeyLetters.size()];
  return key;
}

bool WasIssued(std::string_view key) {
  return key == WithCheckLetters(std::string(key.substr(0, kRandomKeyBytes)));
}

// These never say who belongs together: two programs can have all of them in common.
bool RunsInAJob() {
  constexpr std::array kSigns{
      "SLURM_JOB_ID",         "PBS_JOBID", "LSB_JOBID",   "FLUX_JOB_ID", "PMIX_NAMESPACE",
      "OMPI_COMM_WORLD_SIZE", "PALS_APID", "ALPS_APP_ID", "PMI_RANK",    "TORCHELASTIC_RUN_ID"};
  return std::ranges::any_of(kSigns,
                             [](const char* name) { return secure_getenv(name) != nullptr; });
}

using Rolls = std::map<std::string, std::weak_ptr<const void>>;
const auto& rolls = *new Guarded<Rolls>();

std::shared_ptr<const void> Enrol(const std::string& name) {
  return rolls.With([&](Rolls& all) {
    std::erase_if(all, [](const auto& one) { return one.second.expired(); });
    std::shared_ptr<const void> roll = all[name].lock();
    if (!roll) all[name] = roll = std::make_shared<char>();
    return roll;
  });
}

}  // namespace

std::string NewKey() {
  std::random_device device;
  std::uniform_int_distribution<std::size_t> letter(0, kKeyLetters.size() - 1);
  std::string key;
  while (key.size() < kRandomKeyBytes) key += kKeyLetters[letter(device)];
  return WithCheckLetters(std::move(key));
}

Circle CircleOf(std::string_view key) {
  if (WasIssued(key)) return {};
  static const std::string program = NewKey();  // Forked children differ only in their ids.
  const std::string name = fmt::format("process {} {} ", program, getpid());
  return {name,
          "a key that you chose joins only the ranks of one process. Have one issued by "
          "Cluster.new_key() in Python, Cluster::NewKey in C++, or upwell_new_key in C and "
          "Fortran, and hand it to all ranks",
          RunsInAJob() ? Enrol(name + std::string(key)) : nullptr};
}

Task<Status> CheckRanksAreHere(const Circle& circle, int ranks) {
  constexpr Duration kTimeForThreads = 2s;
  const MonotonicTime end = Now() + kTimeForThreads;
  for (; circle.roll && circle.roll.use_count() < ranks; co_await Sleep(kTimeForThreads / 200)) {
    if (Now() > end) {
      co_return Error(Code::kInvalidArgument, "this process has {} of the {} ranks, and {}",
                      circle.roll.use_count(), ranks, circle.rule);
    }
  }
  co_return Status();
}

}  // namespace upwell
