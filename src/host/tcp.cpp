#include "host/tcp.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cerrno>

#include "base/scope.h"
#include "base/status.h"
#include "host/resolve.h"
#include "host/tls.h"

namespace upwell {
namespace {

// The kernel gives up on a peer that has acknowledged nothing for this long, probes included.
constexpr int kDeadAfterMs = 30'000;
constexpr int kProbeAfterSeconds = 10;
// When thousands of ranks connect at once, some first packets are lost. The kernel waits a second
// before it sends those again, but only this long for any other packet.
constexpr Duration kRedialAfter = 200ms;
// A lone packet that is lost, as a request is, would otherwise be sent again only after 200 ms.
// The kernel adds the round trip that it measures. It takes no less than two of its ticks, which
// may last 10 ms, and before Linux 6.15 it refuses the option.
constexpr int kTcpRtoMinUs = 45;  // The option's number.
constexpr int kLeastResendUs = 20'000;
constexpr int kBacklog = 65'535;

// Accepted sockets inherit these options from their listener.
Fd MakeSocket(const addrinfo& endpoint) {
  Fd fd(socket(endpoint.ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!fd.valid()) return fd;
  auto set = [&](int level, int option, int value) {
    setsockopt(fd.get(), level, option, &value, sizeof value);
  };
  // On outgoing sockets too, or one that happens to get a stopped node's port bars its restart.
  set(SOL_SOCKET, SO_REUSEADDR, 1);
  if (endpoint.ai_family == AF_INET6) set(IPPROTO_IPV6, IPV6_V6ONLY, 0);
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, kProbeAfterSeconds);
  set(IPPROTO_TCP, TCP_KEEPINTVL, kProbeAfterSeconds / 2);
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, kDeadAfterMs);
  set(IPPROTO_TCP, kTcpRtoMinUs, kLeastResendUs);
  return fd;
}

Status DialError(const std::string& address) {
  const Cause cause = errno == ECONNREFUSED ? Cause::kRefused : Cause::kOther;
  return {Code::kUnavailable, SystemError(Code::kUnavailable, "connect to", address).message(),
          cause};
}

Task<Result<std::unique_ptr<ByteStream>>> Dial(Poller& poller, const addrinfo& endpoint,
                                               const std::string& address, const NodeUsers& users) {
  Fd fd = MakeSocket(endpoint);
  if (!fd.valid() ||
      (connect(fd.get(), endpoint.ai_addr, endpoint.ai_addrlen) != 0 && errno != EINPROGRESS)) {
    co_return DialError(address);
  }
  UPWELL_CO_LET(socket, Socket::Watch(poller, std::move(fd)));
  co_await socket->changed().Wait();
  int error = 0;
  socklen_t size = sizeof error;
  getsockopt(socket->fd(), SOL_SOCKET, SO_ERROR, &error, &size);
  errno = error;
  if (error != 0) co_return DialError(address);
  UPWELL_CO_TRY(CheckListener(socket->fd(), users, address));
  co_return std::unique_ptr<ByteStream>(std::move(socket));
}

}  // namespace

Task<Result<std::unique_ptr<ByteStream>>> ConnectTcp(Runtime& runtime, Poller& poller,
                                                     std::string address, NodeUsers users) {
  UPWELL_CO_LET(endpoints, co_await LookUp(runtime, address));
  const addrinfo* endpoint = endpoints.get();
  auto first = co_await Within(Now() + kRedialAfter, Dial(poller, *endpoint, address, users));
  if (!first) first = co_await Dial(poller, *endpoint, address, users);
  auto stream = *std::move(first);
  while (!stream.ok() && (endpoint = endpoint->ai_next) != nullptr) {
    stream = co_await Dial(poller, *endpoint, address, users);
  }
  co_return stream;
}

Result<std::unique_ptr<StreamListener>> StreamListener::Open(Poller& poller,
                                                             const std::string& address,
                                                             std::shared_ptr<const TlsContext> tls,
                                                             std::string_view refusal) {
  UPWELL_LET(parsed, ParseAddress(address));
  UPWELL_LET(endpoints, Resolve(parsed, AI_PASSIVE));
  const addrinfo& endpoint = *endpoints;
  Fd fd = MakeSocket(endpoint);
  if (!fd.valid() || bind(fd.get(), endpoint.ai_addr, endpoint.ai_addrlen) != 0 ||
      listen(fd.get(), kBacklog) != 0) {
    return SystemError(Code::kUnavailable, "listen on", address);
  }
  UPWELL_LET(socket, Socket::Watch(poller, std::move(fd)));
  return std::make_unique<StreamListener>(poller, std::move(socket), std::move(tls), refusal);
}

Task<Result<std::unique_ptr<ByteStream>>> StreamListener::Accept() {
  while (true) {
    Fd fd(accept4(socket_->fd(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (fd.valid()) {
      UPWELL_CO_LET(socket, Socket::Watch(poller_, std::move(fd)));
      std::unique_ptr<ByteStream> stream = std::move(socket);
      if (tls_) stream = AcceptTls(*tls_, std::move(stream), refusal_);
      co_return stream;
    }
    if (errno == ECONNABORTED) continue;
    if (errno != EAGAIN) co_return SystemError(Code::kUnavailable, "accept a connection");
    co_await socket_->changed().Wait();
  }
}

}  // namespace upwell
