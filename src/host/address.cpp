#include "host/address.h"

#include <absl/strings/str_split.h>
#include <arpa/inet.h>

#include <charconv>

#include "base/status.h"

namespace upwell {

bool Address::IsLoopback() const {
  in_addr v4{};
  if (inet_pton(AF_INET, host.c_str(), &v4) == 1) {
    return ntohl(v4.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  }
  return host == "localhost" || host == "::1";
}

Result<Address> ParseAddress(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  if (colon != std::string_view::npos) {
    std::string_view host = text.substr(0, colon);
    const bool bracketed = host.starts_with('[') && host.ends_with(']');
    if (bracketed) host = host.substr(1, host.size() - 2);
    Address address{std::string(host)};
    const char* end = text.data() + text.size();
    const auto parsed = std::from_chars(text.data() + colon + 1, end, address.port);
    if (parsed.ec == std::errc() && parsed.ptr == end && !host.empty() &&
        (bracketed || host.find(':') == std::string_view::npos)) {
      return address;
    }
  }
  return Error(Code::kInvalidArgument,
               "'{}' is not an address; write HOST:PORT, as in 10.0.0.1:7400", text);
}

Result<std::vector<std::string>> ParseAddresses(const std::string& text) {
  std::vector<std::string> addresses = absl::StrSplit(text, ',', absl::SkipWhitespace());
  if (addresses.empty())
    return Status(Code::kInvalidArgument, "no address was given; use HOST:PORT[,HOST:PORT...]");
  for (std::string& address : addresses) {
    absl::StripAsciiWhitespace(&address);
    UPWELL_TRY(ParseAddress(address));
  }
  return addresses;
}

}  // namespace upwell
