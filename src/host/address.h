// Network addresses as people write them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "upwell/result.h"

namespace upwell {

struct Address {
  std::string host;
  std::uint16_t port = 0;

  bool IsLoopback() const;
};

// Takes "host:port" or "[IPv6]:port".
Result<Address> ParseAddress(std::string_view text);
// Takes one or more, with commas.
Result<std::vector<std::string>> ParseAddresses(const std::string& text);

}  // namespace upwell
