// Makes unary gRPC calls to one server, on the caller's own event loop.
#pragma once

#include <memory>
#include <string>

#include "host/host_runtime.h"
#include "host/tls.h"

namespace upwell {

// Connects on first use, and again after a failure or a cancelled call. Must outlive its calls.
class GrpcClient {
 public:
  // `tls` may be null.
  GrpcClient(HostRuntime& runtime, TlsPeer server, std::shared_ptr<const TlsContext> tls)
      : runtime_(runtime), server_(std::move(server)), tls_(std::move(tls)) {}

  const std::string& address() const { return server_.address; }

  // Has no deadline of its own. Fails with kInvalidArgument if the server has judged the request
  // itself, and otherwise with kUnavailable.
  Task<Result<std::string>> Call(std::string method, Bytes request);

 private:
  class Session;

  HostRuntime& runtime_;
  TlsPeer server_;
  std::shared_ptr<const TlsContext> tls_;
  std::shared_ptr<Session> session_;
};

}  // namespace upwell
