// Small messages that may be lost, repeated or overtaken.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/signal.h"
#include "base/task.h"
#include "upwell/result.h"

namespace upwell {

// Where a datagram goes, in a form that only the network knows. Any of the process's sockets takes
// it.
using Endpoint = std::string;

// Never waits.
class DatagramSocket {
 public:
  virtual ~DatagramSocket() = default;

  virtual void Send(std::span<const Endpoint> to, std::span<const std::byte> datagram) = 0;
  // Takes the next that has exactly this size. Gives false if none has come.
  virtual bool Receive(std::span<std::byte> datagram) = 0;
};

class Datagrams {
 public:
  // Turns a datagram into its answer, or gives false. Any thread may call it.
  using Responder = std::function<bool(std::span<std::byte> datagram, MonotonicTime now)>;

  virtual ~Datagrams() = default;

  // Empty if "host:port" names nothing.
  virtual Task<std::vector<Endpoint>> Locate(std::string address) = 0;
  // Notifies `arrived`, which must outlive the socket, of what comes after `Receive` gave false.
  virtual Result<std::unique_ptr<DatagramSocket>> Open(Signal& arrived) = 0;
  // Answers those of exactly `size` bytes, however busy the runtime is, for as long as what it
  // gives is kept.
  virtual Result<std::shared_ptr<void>> Serve(const std::string& address, std::size_t size,
                                              Responder respond) = 0;
};

}  // namespace upwell
