// Answers datagrams on a thread of its own.
#pragma once

#include <sys/socket.h>

#include <atomic>
#include <thread>

#include "host/posix.h"
#include "runtime/datagrams.h"

namespace upwell {

// Never waits. One that cannot be sent does not stop those after it.
void SendEach(const Fd& socket, std::span<mmsghdr> messages);

class UdpResponder {
 public:
  // Takes a socket that is bound, and blocks. See `Datagrams::Serve`.
  UdpResponder(Fd socket, std::size_t size, Datagrams::Responder respond)
      : socket_(std::move(socket)), size_(size), respond_(std::move(respond)) {}
  UdpResponder(const UdpResponder&) = delete;
  UdpResponder& operator=(const UdpResponder&) = delete;
  ~UdpResponder();

 private:
  void Run();

  const Fd socket_;
  const std::size_t size_;
  const Datagrams::Responder respond_;
  std::atomic<bool> stopping_ = false;
  std::thread thread_{[this] { Run(); }};
};

}  // namespace upwell
