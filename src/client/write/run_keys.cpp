#include "client/write/run_keys.h"

#include <fmt/format.h>
#include <unistd.h>

#include <random>

#include "base/bytes.h"
#include "client/write/launcher.h"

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

}  // namespace

std::string NewKey() {
  std::random_device device;
  std::uniform_int_distribution<std::size_t> letter(0, kKeyLetters.size() - 1);
  std::string key;
  while (key.size() < kRandomKeyBytes) key += kKeyLetters[letter(device)];
  return WithCheckLetters(std::move(key));
}

Circle CircleOf(std::string_view key) {
  if (const std::string launch = LaunchOfProcess(); !launch.empty())
    return {launch, fmt::format("only processes with {}count as ranks of this run", launch)};
  if (WasIssued(key)) return {};
  static const std::string program = NewKey();  // Forked children differ only in their ids.
  return {fmt::format("process {} {} ", program, getpid()),
          "no launcher names this job, so a key that you chose joins only the ranks of one "
          "process. Have one issued by Cluster.new_key() in Python, Cluster::NewKey in C++, or "
          "upwell_new_key in C and Fortran, and hand it to all ranks"};
}

}  // namespace upwell
