// The command line of the host probe.
#include <algorithm>

#include "probe.h"

namespace upwell::probe {

void PrintLatencies(const std::string& what, std::vector<Duration> samples) {
  std::ranges::sort(samples);
  auto micros = [&](double share) {
    return Seconds(samples.at(static_cast<std::size_t>(share * (samples.size() - 1)))) * 1e6;
  };
  fmt::print("{:<32} p50 {:9.1f} us  p99 {:9.1f} us  max {:9.1f} us\n", what, micros(0.5),
             micros(0.99), micros(1));
}

}  // namespace upwell::probe

int main(int argc, char** argv) {
  const std::vector<std::string> words(argv + 1, argv + argc);
  const std::string command = words.empty() ? "" : words[0];
  if (command == "transport" && words.size() <= 2) {
    upwell::probe::Transport(words.size() == 2 ? words[1] : "");
  } else if (command == "disk" && words.size() == 2) {
    upwell::probe::DiskReads(words[1]);
  } else if (command == "archive" && words.size() == 2) {
    upwell::probe::ArchiveRate(words[1]);
  } else if (command == "bulk" && words.size() == 2) {
    upwell::probe::ArchiveBulk(words[1]);
  } else if (command == "log" && words.size() >= 3) {
    upwell::probe::Log({words.begin() + 2, words.end()}, words[1]);
  } else {
    fmt::print(stderr,
               "usage: host_probe transport [NODE_CREDENTIALS] | disk DIR | archive LOCATION |\n"
               "                  bulk LOCATION | log NODE_CREDENTIALS HOST:PORT...\n");
    return 2;
  }
}
