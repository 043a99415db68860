// One outgoing connection, and the calls that wait on it.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/scope.h"
#include "base/semaphore.h"
#include "rpc/caller_options.h"
#include "rpc/reply.h"
#include "runtime/runtime.h"
#include "wire/envelope.h"

namespace upwell {

// Starts to connect at once, and never connects again. Must outlive its calls.
class Link {
 public:
  // A link is suspect once a request that nobody awaits any more has met this much silence.
  static constexpr Duration kSilenceLimit = 1s;

  Link(Runtime& runtime, std::string address, const CallerOptions& options);

  // False if it has failed, or is suspect. Calls under way on a suspect link may still succeed.
  bool Usable() const;

  // See `Caller`.
  Task<> AwaitOpen(MonotonicTime deadline);
  Tripwire SetTripwire() { return open_ ? connection_->SetTripwire() : nullptr; }
  Task<Result<Reply<std::string>>> Call(std::uint16_t method, std::string request,
                                        std::vector<Bytes> cells, MonotonicTime deadline,
                                        bool* sent);
  void Tell(std::uint16_t method, std::string request);

 private:
  struct PendingCall {
    std::optional<Result<Reply<std::string>>> outcome;
    Signal ended;
  };

  Task<> Run(std::string hello);
  Task<Status> Open(std::string hello);
  std::uint32_t TimeLeftMs(MonotonicTime deadline) const;
  Task<Status> ReceiveAnswers();
  Task<Result<Envelope>> ReceiveAnswer(Bytes& cells);
  void SendTell(Envelope tell);
  std::string Encoded(Envelope envelope) const;
  Status Broken(const Status& cause) const;
  Status TimedOut() const;

  Runtime& runtime_;
  const std::string address_;
  const Duration patience_;
  bool open_ = false;
  // Of the wire: the newest that this release speaks, until the node has chosen.
  std::uint8_t version_ = ThisRelease().wire.newest;
  Status failure_;
  Signal opened_or_failed_;

  std::uint64_t last_call_ = 0;
  absl::btree_map<std::uint64_t, PendingCall*> pending_;
  std::vector<Envelope> early_tells_;
  std::size_t queued_tell_bytes_ = 0;
  Semaphore queued_call_bytes_;

  MonotonicTime last_heard_;
  MonotonicTime unanswered_since_ = kNever;

  std::unique_ptr<Connection> connection_;
  Scope scope_;
};

}  // namespace upwell
