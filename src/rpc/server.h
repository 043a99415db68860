// Answers remote calls.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/counters.h"
#include "base/release.h"
#include "base/semaphore.h"
#include "base/status.h"
#include "rpc/call.h"
#include "rpc/reply.h"
#include "rpc/usage.h"
#include "runtime/runtime.h"
#include "wire/handshake.h"
#include "wire/method.h"

namespace upwell {

// Runs each request as a task of its own, on behalf of its caller. The method says whether it goes
// on without that caller. Destroying the server cancels them all. It moves the counters `requests`,
// `refused_requests`, `cancelled_requests`, `connections_now`,
// `refused_connections`, `sent_bytes` and `received_bytes`. Calls between nodes count as
// `peer_requests` and `peer_sent_bytes` instead.
class Server {
 public:
  struct Options {
    // What each token allows. If there are none, everything is allowed.
    std::map<std::string, Access> tokens;
    // Awaited before a request's cells are received. The permit is held until it is answered.
    std::function<Task<Semaphore::Permit>(std::uint16_t method, const std::string& head,
                                          std::int64_t bytes)>
        admit_cells;
    // Further ones are refused. From half as many on, or half of the process's limit of open files,
    // new connections take the place of idle ones.
    std::int64_t max_connections = 65'536;
    // Looks up a token that is not in `tokens`. Fails with kNotFound if it is nobody's. May be
    // empty.
    std::function<Task<Result<Account>>(std::string token)> find_user;
    WireVersions wire = ThisRelease().wire;
    // See `Connection::HurryWhile`. May be empty.
    std::function<bool()> others_wait = nullptr;
    std::shared_ptr<Usage> usage = std::make_shared<Usage>();
    // Callers that mean another are refused. May be empty.
    std::function<ClusterIdentity()> cluster = nullptr;
  };

  Server(Runtime& runtime, Options options, Counters& counters);
  ~Server();

  // `handler(const M::Request&, Bytes cells, const Call&)` gives a
  // `Task<Result<Answer<M::Response>>>`.
  template <typename M, typename Handler>
  void Handle(Handler handler) {
    HandleRaw(
        M::kId, {M::kAccess, M::kChannel, M::kIfAbandoned},
        [handler](std::string text, Bytes cells,
                  const Call& call) -> Task<Result<Answer<std::string>>> {
          typename M::Request request;
          if (!request.ParseFromString(text)) {
            co_return Error(Code::kInvalidArgument, "malformed request for method {}", M::kId);
          }
          UPWELL_CO_LET(answer, co_await handler(request, std::move(cells), call));
          co_return Answer<std::string>{answer.message.SerializeAsString(), std::move(answer.cells),
                                        std::move(answer.keep), std::move(answer.late)};
        });
  }

  Status Listen(const std::string& address);

 private:
  using RawHandler =
      std::function<Task<Result<Answer<std::string>>>(std::string, Bytes, const Call&)>;
  struct Terms {
    Access access;
    Channel channel;
    IfAbandoned if_abandoned;
  };
  void HandleRaw(std::uint16_t method, Terms terms, RawHandler handler);

  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace upwell
