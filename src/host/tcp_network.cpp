#include "host/tcp_network.h"

#include <unistd.h>

#include "base/limits.h"
#include "base/status.h"
#include "host/cores.h"
#include "host/framed_connection.h"
#include "host/tcp.h"
#include "host/tls.h"
#include "wire/envelope.h"

namespace upwell {
namespace {

// The answer to a hello in the clear, so that a client without credentials fails at once.
std::string_view TlsRequired() {
  static const std::string frame = FrameOf(EncodeEnvelope(
      {.kind = Envelope::Kind::kAnswer,
       .code = Code::kPermissionDenied,
       .body =
           "it needs TLS; set UPWELL_CREDENTIALS to a directory of this cluster's credentials"}));
  return frame;
}

// A node needs files for its journal, its cache and the archive, and to call its peers.
FilesLeft FilesLeftAfter(std::int64_t used) {
  constexpr std::int64_t kMostOwnFiles = 2048;
  const std::int64_t limit = sysconf(_SC_OPEN_MAX);
  const std::int64_t own = std::min(limit / 4, kMostOwnFiles);
  if (used >= limit - own) return FilesLeft::kOnlyItsOwn;
  if (used >= limit - own - own / 2) return FilesLeft::kOnlyForPeers;
  return used >= limit / 2 ? FilesLeft::kUnderHalf : FilesLeft::kMost;
}

class TcpListener final : public Listener {
 public:
  TcpListener(std::unique_ptr<StreamListener> streams, FramingOptions framing)
      : streams_(std::move(streams)), framing_(framing) {}

  Task<Result<std::unique_ptr<Connection>>> Accept() override {
    UPWELL_CO_LET(stream, co_await streams_->Accept());
    // The kernel gives out the lowest number that is free.
    files_left_ = FilesLeftAfter(stream->socket()->fd());
    co_return MakeFramedConnection(std::move(stream), framing_);
  }
  FilesLeft files_left() const override { return files_left_; }

 private:
  std::unique_ptr<StreamListener> streams_;
  FramingOptions framing_;
  FilesLeft files_left_ = FilesLeft::kMost;
};

class TcpNetwork final : public Network {
 public:
  TcpNetwork(Runtime& runtime, Poller& poller, NetworkOptions options)
      : runtime_(runtime),
        poller_(poller),
        options_(std::move(options)),
        mover_(poller.mailbox(), UsableCores()) {
    if (options_.send_rate_bytes_per_s > 0) {
      capped_link_ = std::make_unique<CappedLink>(options_.send_rate_bytes_per_s);
    }
  }

  Task<Result<std::unique_ptr<Connection>>> Dial(std::string address, bool* reached) override {
    auto stream = co_await ConnectTcp(runtime_, poller_, address, options_.node_users);
    *reached = stream.ok();
    if (stream.ok() && options_.tls)
      stream = co_await ConnectTls(*options_.tls, std::move(*stream), {address});
    UPWELL_CO_TRY(stream);
    co_return MakeFramedConnection(std::move(*stream), {.capped_link = capped_link_.get(),
                                                        .mover = &mover_,
                                                        .allocate_cells = options_.allocate_cells});
  }

  Result<std::unique_ptr<Listener>> Listen(const std::string& address) override {
    UPWELL_LET(streams, StreamListener::Open(poller_, address, options_.tls, TlsRequired()));
    mover_.StartServing(poller_);
    return {std::make_unique<TcpListener>(
        std::move(streams), FramingOptions{.head_room = &head_room_,
                                           .capped_link = capped_link_.get(),
                                           .mover = &mover_,
                                           .allocate_cells = options_.allocate_cells})};
  }

 private:
  Runtime& runtime_;
  Poller& poller_;
  const NetworkOptions options_;
  BulkMover mover_;
  Semaphore head_room_{kMaxMessageHeadBytes};
  std::unique_ptr<CappedLink> capped_link_;
};

}  // namespace

std::unique_ptr<Network> MakeTcpNetwork(Runtime& runtime, Poller& poller, NetworkOptions options) {
  return std::make_unique<TcpNetwork>(runtime, poller, std::move(options));
}

}  // namespace upwell
