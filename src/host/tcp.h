// Opens TCP streams.
#pragma once

#include <memory>
#include <string>

#include "host/socket.h"
#include "host/socket_owner.h"
#include "runtime/runtime.h"

namespace upwell {

class TlsContext;

// Tries each of the host's IP addresses in turn. Has no deadline of its own. See `NetworkOptions`
// for `users`.
Task<Result<std::unique_ptr<ByteStream>>> ConnectTcp(Runtime& runtime, Poller& poller,
                                                     std::string address, NodeUsers users = {});

class StreamListener {
 public:
  // Unless `tls` is null, the streams are wrapped in it: see `AcceptTls` for `refusal`.
  static Result<std::unique_ptr<StreamListener>> Open(Poller& poller, const std::string& address,
                                                      std::shared_ptr<const TlsContext> tls,
                                                      std::string_view refusal = {});
  StreamListener(Poller& poller, std::unique_ptr<Socket> socket,
                 std::shared_ptr<const TlsContext> tls, std::string_view refusal)
      : poller_(poller), socket_(std::move(socket)), tls_(std::move(tls)), refusal_(refusal) {}

  Task<Result<std::unique_ptr<ByteStream>>> Accept();

 private:
  Poller& poller_;
  std::unique_ptr<Socket> socket_;
  std::shared_ptr<const TlsContext> tls_;
  std::string_view refusal_;
};

}  // namespace upwell
