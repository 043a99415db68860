#include "host/socket_owner.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstring>

#include "base/status.h"
#include "host/posix.h"

namespace upwell {
namespace {

// Linux gives it this number in every namespace. A listener may be bound to it.
constexpr std::uint32_t kLoopbackInterface = 1;

// One end of a connection, in the network's byte order.
struct SocketEnd {
  std::uint8_t family = AF_UNSPEC;
  std::uint16_t port = 0;
  std::array<std::uint32_t, 4> host{};

  bool IsLoopback() const {
    return family == AF_INET ? ntohl(host[0]) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET
                             : host == std::array<std::uint32_t, 4>{0, 0, 0, htonl(1)};
  }
};

// `ask` is getsockname or getpeername. An IPv4 address in IPv6's form counts as IPv4.
std::optional<SocketEnd> SocketEndOf(int fd, int (*ask)(int, sockaddr*, socklen_t*)) {
  sockaddr_in6 six{};
  socklen_t size = sizeof six;
  if (ask(fd, reinterpret_cast<sockaddr*>(&six), &size) != 0) return std::nullopt;
  if (six.sin6_family == AF_INET) {
    sockaddr_in four{};
    std::memcpy(&four, &six, sizeof four);
    return SocketEnd{AF_INET, four.sin_port, {four.sin_addr.s_addr}};
  }
  SocketEnd end{AF_INET6, six.sin6_port};
  std::memcpy(end.host.data(), &six.sin6_addr, sizeof end.host);
  if (IN6_IS_ADDR_V4MAPPED(&six.sin6_addr)) end = {AF_INET, end.port, {end.host[3]}};
  return end;
}

// Of the socket at `at` that is connected to `to`, or else of the one that listens there.
std::optional<uid_t> OwnerAt(const Fd& kernel, const SocketEnd& at, const SocketEnd& to) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 query;
  } request{{sizeof request, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST},
            {.sdiag_family = at.family,
             .sdiag_protocol = IPPROTO_TCP,
             .id = {.idiag_sport = at.port,
                    .idiag_dport = to.port,
                    .idiag_if = kLoopbackInterface,
                    .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  std::memcpy(request.query.id.idiag_src, at.host.data(), sizeof at.host);
  std::memcpy(request.query.id.idiag_dst, to.host.data(), sizeof to.host);
  struct {
    nlmsghdr header;
    inet_diag_msg found;
  } answer{};
  // A socket that has not been accepted yet has no inode, and no owner.
  const bool is_owned = send(kernel.get(), &request, sizeof request, 0) > 0 &&
                        recv(kernel.get(), &answer, sizeof answer, MSG_DONTWAIT) == sizeof answer &&
                        answer.header.nlmsg_type == SOCK_DIAG_BY_FAMILY &&
                        answer.found.idiag_inode != 0;
  return is_owned ? std::optional(answer.found.idiag_uid) : std::nullopt;
}

}  // namespace

Status CheckListener(int fd, const NodeUsers& users, const std::string& address) {
  if (!users) return {};
  const auto near = SocketEndOf(fd, getsockname);
  const auto far = SocketEndOf(fd, getpeername);
  if (!near || !far) return SystemError(Code::kUnavailable, "connect to", address);
  if (!far->IsLoopback()) return {};
  const Fd kernel(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (!kernel.valid() && (errno == EMFILE || errno == ENFILE || errno == ENOMEM))
    return SystemError(Code::kUnavailable, "ask who listens on", address);
  // The listener first: a stranger who has closed it by now must have accepted the connection.
  for (const SocketEnd& to : {SocketEnd(), *near}) {
    const auto owner = OwnerAt(kernel, *far, to);
    if (!owner || *owner == 0 || *owner == geteuid() || users->contains(*owner)) continue;
    return Error(Code::kUnavailable,
                 "another user is listening on {0}, so no token was sent; if user {1} runs the "
                 "nodes, add the line {1} to the file `{2}` beside your token",
                 address, *owner, kNodeUsersFile);
  }
  return {};
}

}  // namespace upwell
