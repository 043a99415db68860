// A stream of bytes that never blocks.
#pragma once

#include <sys/uio.h>

#include <memory>
#include <span>
#include <string>

#include "host/poller.h"

namespace upwell {

// Where `Read` or `Write` gives zero, wait for `changed` and try again. The end of the stream is a
// failure.
class ByteStream {
 public:
  virtual ~ByteStream() = default;

  virtual Result<std::size_t> Read(std::span<std::byte> buffer) = 0;
  // Bytes that it has not taken must lead the next call.
  virtual Result<std::size_t> Write(std::span<const iovec> parts) = 0;
  virtual Signal& changed() = 0;
  // Tells the peer at once that the stream has ended.
  virtual void Shutdown() = 0;
  // "host:port" in numbers. Empty if the stream has ended.
  virtual std::string PeerAddress() const = 0;
};

class Socket final : public ByteStream {
 public:
  // `fd` is non-blocking, and connected, connecting or listening.
  static Result<std::unique_ptr<Socket>> Watch(Poller& poller, Fd fd);
  Socket(Poller& poller, Fd fd) : poller_(poller), fd_(std::move(fd)) {}
  ~Socket() override;

  Result<std::size_t> Read(std::span<std::byte> buffer) override;
  Result<std::size_t> Write(std::span<const iovec> parts) override;
  Signal& changed() override { return readiness_.changed; }
  void Shutdown() override;
  std::string PeerAddress() const override;

  int fd() const { return fd_.get(); }

 private:
  Poller& poller_;
  Fd fd_;
  Readiness readiness_;
};

}  // namespace upwell
