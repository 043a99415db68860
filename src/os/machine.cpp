#include "os/machine.h"

#include <fmt/ranges.h>
#include <linux/magic.h>
#include <netdb.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <fstream>
#include <memory>
#include <set>
#include <sstream>

#include "host/posix.h"

namespace upwell {
namespace {

constexpr const char* kBootIdFile = "/proc/sys/kernel/random/boot_id";

// Gives zero, or the error of `getaddrinfo`.
int LookUp(const std::string& host, int family) {
  const addrinfo hints{.ai_family = family};
  addrinfo* found = nullptr;
  const int error = getaddrinfo(host.c_str(), nullptr, &hints, &found);
  if (error == 0) freeaddrinfo(found);
  return error;
}

bool HasAddressIn(const std::string& host, int family) { return LookUp(host, family) == 0; }

}  // namespace

std::string HostName() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

std::string BootId() {
  std::string id;
  std::ifstream(kBootIdFile) >> id;
  return id;
}

bool BootIdIsHidden() {
  struct statfs facts{};
  return statfs(kBootIdFile, &facts) != 0 || facts.f_type != PROC_SUPER_MAGIC || BootId().empty();
}

bool MayBeVirtualMachine() {
  std::ifstream processors("/proc/cpuinfo");
  for (std::string line; std::getline(processors, line);) {
    if (line.starts_with("flags")) return line.find(" hypervisor") != std::string::npos;
  }
  return true;
}

// Only root can read the UUID, but EC2 puts the instance's id in the tag.
std::string HardwareId() {
  const auto word_in = [](const std::filesystem::path& file) {
    std::string word;
    std::ifstream(file) >> word;
    return word;
  };
  std::set<std::string> words{word_in("/sys/class/dmi/id/product_uuid"),
                              word_in("/sys/class/dmi/id/board_asset_tag")};
  std::error_code none;
  for (const auto& interface : std::filesystem::directory_iterator("/sys/class/net", none)) {
    // The addresses of other interfaces may be drawn at each boot.
    if (word_in(interface.path() / "addr_assign_type") == "0" &&
        exists(interface.path() / "device", none))
      words.insert(word_in(interface.path() / "address"));
  }
  return fmt::format("{}", fmt::join(words, ""));
}

Duration WallClockLead() {
  const Duration wall = std::chrono::system_clock::now().time_since_epoch();
  return wall - BootTime().time_since_epoch();
}

std::string NetworkStackId() {
  std::error_code unknown;
  const std::string name = std::filesystem::read_symlink("/proc/self/ns/net", unknown);
  return unknown || BootId().empty() ? "" : BootId() + name;
}

bool Resolves(const std::string& host) { return HasAddressIn(host, AF_UNSPEC); }

bool NameIsGone(const std::string& host) {
  const int error = LookUp(host, AF_UNSPEC);
  return error == EAI_NONAME || error == EAI_NODATA;
}

bool ResolvesToLoopback(const std::string& host) {
  addrinfo* first = nullptr;
  if (getaddrinfo(host.c_str(), nullptr, nullptr, &first) != 0) return false;
  std::array<char, NI_MAXHOST> text{};
  getnameinfo(first->ai_addr, first->ai_addrlen, text.data(), text.size(), nullptr, 0,
              NI_NUMERICHOST);
  freeaddrinfo(first);
  return Address{text.data()}.IsLoopback();
}

// Only a local address can be bound.
bool IsThisMachine(const std::string& host) {
  addrinfo* first = nullptr;
  if (getaddrinfo(host.c_str(), nullptr, nullptr, &first) != 0) return false;
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(first, freeaddrinfo);
  for (const addrinfo* found = first; found != nullptr; found = found->ai_next) {
    const Fd probe(socket(found->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (bind(probe.get(), found->ai_addr, found->ai_addrlen) == 0) return true;
  }
  return false;
}

bool IsIpv6Only(const std::string& host) {
  return HasAddressIn(host, AF_INET6) && !HasAddressIn(host, AF_INET);
}

std::map<std::string, std::int64_t> InterfaceBytes() {
  std::map<std::string, std::int64_t> bytes;
  std::ifstream table("/proc/net/dev");
  for (std::string line, name; std::getline(table, line);) {
    std::istringstream row(line);
    std::array<std::int64_t, 9>
        counts{};  // Eight of what it has received, and then the bytes sent.
    std::getline(row >> std::ws, name, ':');
    for (std::int64_t& count : counts) row >> count;
    if (row) bytes.insert({{name + ":in", counts.front()}, {name + ":out", counts.back()}});
  }
  return bytes;
}

bool IsWildcard(const Address& address) {
  return address.host == "0.0.0.0" || address.host == "::";
}

std::string WithPort(const std::string& address, int port) {
  return fmt::format("{}:{}", address.substr(0, address.rfind(':')), port);
}

}  // namespace upwell
