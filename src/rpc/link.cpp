#include "rpc/link.h"

#include <absl/cleanup/cleanup.h>

#include "base/ids.h"
#include "base/limits.h"
#include "wire/handshake.h"
#include "wire/hello.pb.h"

namespace upwell {
namespace {

constexpr Duration kOpenTimeout = 10s;
// Past this, tells are dropped.
constexpr std::size_t kMaxQueuedTellBytes = kMiB;
// Past this, large calls wait, so that retries against a slow node do not pile up.
constexpr std::int64_t kMaxQueuedCallBytes = 16 * kMiB;
constexpr std::int64_t kLargeCallBytes = 64 * kKiB;

std::size_t QueuedBytes(const Envelope& tell) { return tell.body.size() + kEnvelopeBytes; }

}  // namespace

Link::Link(Runtime& runtime, std::string address, const CallerOptions& options)
    : runtime_(runtime),
      address_(std::move(address)),
      patience_(options.patience),
      queued_call_bytes_(kMaxQueuedCallBytes),
      last_heard_(runtime.Now()) {
  pb::Hello hello;
  hello.set_token(options.token);
  hello.set_client(options.client);
  hello.set_priority(Raw(options.priority));
  hello.set_oldest_version(ThisRelease().wire.oldest);
  scope_.Spawn(Run(hello.SerializeAsString()));
}

bool Link::Usable() const {
  return failure_.ok() &&
         (unanswered_since_ == kNever || runtime_.Now() < unanswered_since_ + kSilenceLimit);
}

Task<> Link::AwaitOpen(MonotonicTime deadline) {
  if (!open_ && failure_.ok()) co_await opened_or_failed_.Wait(deadline);
}

Task<Result<Reply<std::string>>> Link::Call(std::uint16_t method, std::string request,
                                            std::vector<Bytes> cells, MonotonicTime deadline,
                                            bool* sent) {
  const auto head_bytes = static_cast<std::int64_t>(request.size() + kEnvelopeBytes);
  const auto cell_bytes = static_cast<std::int64_t>(TotalSize(cells));
  if (head_bytes > kMaxMessageHeadBytes || cell_bytes > kMaxMessageCellBytes) {
    co_return Error(Code::kLimitExceeded,
                    "a request of {} + {} bytes is past the limit of {} + {}; split it", head_bytes,
                    cell_bytes, kMaxMessageHeadBytes, kMaxMessageCellBytes);
  }

  std::uint64_t id = 0;
  PendingCall call;
  const absl::Cleanup forget = [&, began = runtime_.Now()] {
    if (call.outcome) return;
    if (pending_.erase(id) != 0) {
      connection_->Send(Encoded({.kind = Envelope::Kind::kCancel, .call = id}), {}, nullptr);
    }
    unanswered_since_ = std::min(unanswered_since_, std::max(began, last_heard_));
  };

  if (!open_ && failure_.ok() && !co_await opened_or_failed_.Wait(deadline)) co_return TimedOut();
  std::shared_ptr<void> room;
  if (head_bytes + cell_bytes >= kLargeCallBytes) {
    auto permit = co_await Within(deadline, queued_call_bytes_.Acquire(head_bytes + cell_bytes));
    if (!permit) co_return TimedOut();
    room = std::make_shared<Semaphore::Permit>(std::move(*permit));
  }
  UPWELL_CO_TRY(failure_);

  if (sent != nullptr) *sent = true;
  id = ++last_call_;
  pending_.emplace(id, &call);
  connection_->Send(Encoded({.kind = Envelope::Kind::kCall,
                             .call = id,
                             .method = method,
                             .body = std::move(request),
                             .time_left_ms = TimeLeftMs(deadline)}),
                    std::move(cells), std::move(room));
  co_await call.ended.Wait(deadline);
  if (!call.outcome) co_return TimedOut();
  co_return std::move(*call.outcome);
}

std::uint32_t Link::TimeLeftMs(MonotonicTime deadline) const {
  const MonotonicTime now = runtime_.Now();
  if (patience_ != Duration{}) deadline = std::min(deadline, now + patience_);
  if (deadline == kNever) return 0;
  const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - now);
  return std::clamp<std::int64_t>(left.count(), 1, UINT32_MAX);
}

void Link::Tell(std::uint16_t method, std::string request) {
  // Tells get no answers, so only a ping can show that a link which carries nothing else is dead.
  if (const MonotonicTime now = runtime_.Now();
      unanswered_since_ == kNever && now >= last_heard_ + kSilenceLimit) {
    unanswered_since_ = now;
    if (open_) connection_->Send(Encoded({.kind = Envelope::Kind::kPing}), {}, nullptr);
  }
  Envelope tell{.kind = Envelope::Kind::kTell, .method = method, .body = std::move(request)};
  if (queued_tell_bytes_ + QueuedBytes(tell) > kMaxQueuedTellBytes) return;
  queued_tell_bytes_ += QueuedBytes(tell);
  if (open_) {
    SendTell(std::move(tell));
  } else {
    early_tells_.push_back(std::move(tell));
  }
}

void Link::SendTell(Envelope tell) {
  std::shared_ptr<void> keep(
      nullptr, [this, bytes = QueuedBytes(tell)](void*) { queued_tell_bytes_ -= bytes; });
  connection_->Send(Encoded(std::move(tell)), {}, std::move(keep));
}

std::string Link::Encoded(Envelope envelope) const {
  envelope.version = version_;
  return EncodeEnvelope(std::move(envelope));
}

Task<> Link::Run(std::string hello) {
  std::optional<Status> status =
      co_await Within(runtime_.Now() + kOpenTimeout, Open(std::move(hello)));
  if (status && status->ok()) {
    open_ = true;
    for (Envelope& tell : std::exchange(early_tells_, {})) SendTell(std::move(tell));
    opened_or_failed_.NotifyAll();
    status = co_await ReceiveAnswers();
  }
  failure_ = status.value_or(TimedOut());
  open_ = false;
  connection_.reset();
  opened_or_failed_.NotifyAll();
  for (const auto& [id, call] : std::exchange(pending_, {})) {
    call->outcome = failure_;
    call->ended.NotifyAll();
  }
}

// No request leaves before the welcome. So a refusal is never lost in a reset, and calls to a
// paused node are known not to have been sent.
Task<Status> Link::Open(std::string hello) {
  UPWELL_CO_LET(connection, co_await runtime_.network().Connect(address_));
  connection_ = std::move(connection);
  connection_->Send(Encoded({.kind = Envelope::Kind::kHello, .body = std::move(hello)}), {},
                    nullptr);
  Bytes cells;
  UPWELL_CO_LET(welcome, co_await ReceiveAnswer(cells));
  // A node of 0.1.0 refuses in its own version, and does not say which side is the older.
  version_ = welcome.version;
  UPWELL_CO_TRY(AgreeOnVersion(ThisRelease().wire, {version_, version_}));
  if (welcome.code == Code::kOk) co_return Status();
  co_return Error(welcome.code, "{} refused the connection: {}", address_, welcome.body);
}

Task<Status> Link::ReceiveAnswers() {
  while (true) {
    Bytes cells;
    UPWELL_CO_LET(answer, co_await ReceiveAnswer(cells));
    const auto found = pending_.find(answer.call);
    if (found == pending_.end()) continue;
    PendingCall& call = *found->second;
    pending_.erase(found);
    if (answer.code == Code::kOk) {
      call.outcome = Reply<std::string>{std::move(answer.body), std::move(cells)};
    } else {
      call.outcome = Status(answer.code, std::move(answer.body));
    }
    call.ended.NotifyAll();
  }
}

Task<Result<Envelope>> Link::ReceiveAnswer(Bytes& cells) {
  auto message = co_await connection_->ReceiveHead();
  if (!message.ok()) co_return Broken(message.status());
  if (message->cell_bytes != 0) {
    auto received = co_await connection_->ReceiveCells();
    if (!received.ok()) co_return Broken(received.status());
    cells = std::move(*received);
  }
  last_heard_ = runtime_.Now();
  unanswered_since_ = kNever;
  auto answer = DecodeEnvelope(std::move(message->head));
  if (!answer.ok()) co_return Broken(answer.status());
  if (answer->kind != Envelope::Kind::kAnswer) {
    co_return Error(Code::kUnavailable, "{} is not an Upwell node", address_);
  }
  co_return answer;
}

// Always kUnavailable: any other code would pass for a handler's verdict on the request.
Status Link::Broken(const Status& cause) const {
  return Error(Code::kUnavailable, "lost the connection to {}: {}", address_, cause.message());
}

Status Link::TimedOut() const {
  return Error(Code::kUnavailable, "{} did not answer in time", address_);
}

}  // namespace upwell
