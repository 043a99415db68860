// Datagrams over UDP.
#pragma once

#include "host/poller.h"
#include "host/posix.h"
#include "runtime/runtime.h"

namespace upwell {

// Needs no runtime. One thread at a time may use it.
class UdpSocket : public DatagramSocket {
 public:
  // Not valid if the process is out of file descriptors.
  UdpSocket();

  void Send(std::span<const Endpoint> to, std::span<const std::byte> datagram) override;
  bool Receive(std::span<std::byte> datagram) override;
  // Blocks until something has come, or for this long.
  void Block(Duration longest) const;

  const Fd& fd() const { return fd_; }

 private:
  Fd fd_;
};

std::unique_ptr<Datagrams> MakeUdp(Runtime& runtime, Poller& poller);

}  // namespace upwell
