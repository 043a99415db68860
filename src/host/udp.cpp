#include "host/udp.h"

#include <absl/container/inlined_vector.h>
#include <netdb.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include "base/scope.h"
#include "base/status.h"
#include "host/resolve.h"
#include "host/udp_responder.h"

namespace upwell {
namespace {

// A datagram goes to each of a name's addresses, since none tells that nobody listens there.
constexpr std::size_t kMostEndpoints = 4;

// One socket of IPv6 reaches both kinds of address, but a kernel may lack it.
int Family() {
  static const int family =
      Fd(socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0)).valid() || errno != EAFNOSUPPORT ? AF_INET6
                                                                                          : AF_INET;
  return family;
}

Fd NewSocket(int family) {
  Fd fd(socket(family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const int no = 0;
  if (fd.valid() && family == AF_INET6)
    setsockopt(fd.get(), IPPROTO_IPV6, IPV6_V6ONLY, &no, sizeof no);
  return fd;
}

class WatchedSocket final : public UdpSocket {
 public:
  explicit WatchedSocket(Poller& poller) : poller_(poller) {}
  WatchedSocket(const WatchedSocket&) = delete;
  WatchedSocket& operator=(const WatchedSocket&) = delete;
  ~WatchedSocket() override { poller_.Forget(fd()); }

  Status Watch(Signal& arrived) {
    passing_on_.Spawn(PassOn(arrived));
    return poller_.Watch(fd(), readiness_);
  }

 private:
  Task<> PassOn(Signal& arrived) {
    for (;; co_await readiness_.changed.Wait()) {
      if (readiness_.readable.exchange(false)) arrived.NotifyAll();
    }
  }

  Poller& poller_;
  Readiness readiness_;
  Scope passing_on_;
};

class Udp final : public Datagrams {
 public:
  Udp(Runtime& runtime, Poller& poller) : runtime_(runtime), poller_(poller) {}

  Task<std::vector<Endpoint>> Locate(std::string address) override {
    std::vector<Endpoint> endpoints;
    const auto found = co_await LookUp(runtime_, address, AI_V4MAPPED | AI_ALL, Family());
    for (const addrinfo* next = found.ok() ? found->get() : nullptr;
         next != nullptr && endpoints.size() < kMostEndpoints; next = next->ai_next) {
      endpoints.emplace_back(reinterpret_cast<const char*>(next->ai_addr), next->ai_addrlen);
    }
    co_return endpoints;
  }

  Result<std::unique_ptr<DatagramSocket>> Open(Signal& arrived) override {
    auto socket = std::make_unique<WatchedSocket>(poller_);
    UPWELL_TRY(socket->Watch(arrived));
    return {std::move(socket)};
  }

  Result<std::shared_ptr<void>> Serve(const std::string& address, std::size_t size,
                                      Responder respond) override {
    UPWELL_LET(parsed, ParseAddress(address));
    UPWELL_LET(found, Resolve(parsed, AI_PASSIVE));
    Fd fd = NewSocket(found->ai_family);
    if (!fd.valid() || bind(fd.get(), found->ai_addr, found->ai_addrlen) != 0)
      return SystemError(Code::kUnavailable, "listen for UDP on", address);
    return {std::make_shared<UdpResponder>(std::move(fd), size, std::move(respond))};
  }

 private:
  Runtime& runtime_;
  Poller& poller_;
};

}  // namespace

UdpSocket::UdpSocket() : fd_(NewSocket(Family())) {}

void UdpSocket::Send(std::span<const Endpoint> to, std::span<const std::byte> datagram) {
  iovec body{const_cast<std::byte*>(datagram.data()), datagram.size()};
  absl::InlinedVector<mmsghdr, 4> messages;
  for (const Endpoint& endpoint : to) {
    messages.push_back({.msg_hdr = {.msg_name = const_cast<char*>(endpoint.data()),
                                    .msg_namelen = static_cast<socklen_t>(endpoint.size()),
                                    .msg_iov = &body,
                                    .msg_iovlen = 1}});
  }
  SendEach(fd_, messages);
}

bool UdpSocket::Receive(std::span<std::byte> datagram) {
  for (;;) {
    const ssize_t got = recv(fd_.get(), datagram.data(), datagram.size(), MSG_DONTWAIT | MSG_TRUNC);
    if (got < 0 || got == std::ssize(datagram)) return got >= 0;
  }
}

void UdpSocket::Block(Duration longest) const {
  pollfd awaited{.fd = fd_.get(), .events = POLLIN};
  const timespec timeout{.tv_sec = longest / 1s, .tv_nsec = (longest % 1s).count()};
  ppoll(&awaited, 1, &timeout, nullptr);
}

std::unique_ptr<Datagrams> MakeUdp(Runtime& runtime, Poller& poller) {
  return std::make_unique<Udp>(runtime, poller);
}

}  // namespace upwell
