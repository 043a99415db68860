#include "host/resolve.h"

#include "base/status.h"

namespace upwell {

Result<Resolved> Resolve(const Address& address, int flags, int family) {
  const addrinfo hints{
      .ai_flags = flags | AI_NUMERICSERV, .ai_family = family, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int error =
      getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &found);
  if (error != 0) {
    return Error(Code::kUnavailable, "cannot resolve '{}': {}", address.host, gai_strerror(error));
  }
  return Resolved(found, freeaddrinfo);
}

Task<Result<Resolved>> LookUp(Runtime& runtime, std::string address, int flags, int family) {
  UPWELL_CO_LET(parsed, ParseAddress(address));
  auto numeric = Resolve(parsed, flags | AI_NUMERICHOST, family);
  if (numeric.ok()) co_return numeric;
  co_return co_await runtime.Offload([=, name = parsed] { return Resolve(name, flags, family); });
}

}  // namespace upwell
