#include "etcd/roll_call.h"

#include <algorithm>
#include <array>
#include <regex>

#include "base/status.h"
#include "host/address.h"
#include "os/http_server.h"
#include "os/machine.h"

namespace upwell {
namespace {

using State = MemberStatus::State;

// etcd itself answers it with 404.
constexpr std::string_view kPath = "/upwell-log-end";
constexpr Duration kCallTimeout = 1s;
constexpr Duration kListenTimeout = 5s;  // Asked once, so it allows for lost packets.
constexpr Duration kCallInterval = 200ms;
constexpr std::size_t kMaxAnswerBytes = 1024;

// Gives nothing for an answer that is not whole yet, or is neither of the two.
std::optional<MemberStatus> Understand(const std::string& answer) {
  static const std::regex kRunning(R"(^HTTP/1\.\d 404 )");
  static const std::regex kWaiting(R"(^HTTP/1\.\d 200 [^]*\r\n\r\n(\d{1,19}) (\d{1,19})\n$)");
  static const std::regex kBatch(R"(\nbatch (\d{1,19})\r)");
  if (std::regex_search(answer, kRunning)) return MemberStatus{State::kRunning};
  std::smatch end;
  if (!std::regex_search(answer, end, kWaiting)) return {};
  std::smatch batch;
  return MemberStatus{State::kWaiting,
                      {std::stoull(end[1]), std::stoull(end[2])},
                      std::regex_search(answer, batch, kBatch) ? std::stoull(batch[1]) : 0};
}

// It does not read to the stream's end, since etcd takes seconds to close it.
Task<Result<MemberStatus>> Ask(HostRuntime& runtime, const EtcdEnsemble& ensemble, int member) {
  const std::string& address = ensemble.PeerAddress(member);
  UPWELL_CO_LET(tls, LoadTlsContext(ensemble.tls()));
  UPWELL_CO_LET(plain, co_await ConnectTcp(runtime, runtime.poller(), address));
  const TlsPeer peer{address, ParseAddress(address)->host, TlsPeer::Kind::kEtcdHttp};
  UPWELL_CO_LET(stream, co_await ConnectTls(*tls, std::move(plain), peer));
  std::string request = fmt::format("GET {} HTTP/1.0\r\n\r\n", kPath);
  const iovec whole = {request.data(), request.size()};  // A new connection has room for it.
  UPWELL_CO_TRY(stream->Write({&whole, 1}));
  std::string answer;
  for (std::array<char, kMaxAnswerBytes> buffer; answer.size() < kMaxAnswerBytes;) {
    UPWELL_CO_LET(size, stream->Read(std::as_writable_bytes(std::span(buffer))));
    if (size == 0) co_await stream->changed().Wait();
    answer.append(buffer.data(), size);
    if (const auto status = Understand(answer)) co_return *status;
  }
  co_return MemberStatus();
}

// On the addresses that etcd itself will take: all of both families, unless the machine lacks IPv6.
Result<std::unique_ptr<StreamListener>> Listen(Poller& poller, const std::string& address,
                                               const std::shared_ptr<const TlsContext>& tls) {
  if (const Address parsed = *ParseAddress(address); IsWildcard(parsed)) {
    auto listener = StreamListener::Open(poller, fmt::format("[::]:{}", parsed.port), tls);
    if (listener.ok()) return listener;
  }
  return StreamListener::Open(poller, address, tls);
}

Task<Result<NextStep>> Attend(HostRuntime& runtime, const EtcdEnsemble& ensemble, int own,
                              MemberStatus status, const Decide& decide) {
  UPWELL_CO_LET(tls, LoadTlsContext(ensemble.tls()));
  UPWELL_CO_LET(listener, Listen(runtime.poller(), ensemble.PeerListenAddress(own), tls));
  Scope answering;
  answering.Spawn(ServeHttp(*listener, [&](HttpRequest request) -> Task<HttpResponse> {
    if (request.path != kPath) co_return HttpResponse{503, "waiting to start\n"};
    // 0.3.0 reads only what follows the last empty line.
    co_return HttpResponse{200, fmt::format("batch {}\r\n\r\n{} {}\n", status.last_committed_batch,
                                            status.log_end.term, status.log_end.index)};
  }));
  for (;; co_await Sleep(kCallInterval)) {
    std::vector<MemberStatus> roll(ensemble.size(), status);
    for (int member = 0; member < ensemble.size(); ++member) {
      if (member != own) roll[member] = co_await CallMember(runtime, ensemble, member);
    }
    if (const NextStep step = decide(roll); step != NextStep::kWait) co_return step;
  }
}

}  // namespace

std::vector<int> MembersIn(const std::vector<MemberStatus>& roll, State state) {
  std::vector<int> members;
  for (int member = 0; member < std::ssize(roll); ++member) {
    if (roll[member].state == state) members.push_back(member);
  }
  return members;
}

bool IsSuperseded(const MemberLog& log, const std::vector<MemberStatus>& roll) {
  return log.last_batch > 0 && std::ranges::any_of(roll, [&](const MemberStatus& other) {
           return log.end >= other.log_end && log.last_batch < other.last_committed_batch;
         });
}

NextStep DecideStart(const std::vector<MemberStatus>& roll, int own, bool trusted) {
  if (MembersIn(roll, State::kRunning).size() > roll.size() / 2) return NextStep::kRejoin;
  if (!trusted && !MembersIn(roll, State::kAbsent).empty()) return NextStep::kWait;
  const std::vector<int> waiting = MembersIn(roll, State::kWaiting);
  const int longest =
      *std::ranges::max_element(waiting, {}, [&](int member) { return roll[member].log_end; });
  if (roll[longest].log_end == RaftPosition{})
    return waiting.size() == roll.size() ? NextStep::kGiveUp : NextStep::kWait;
  return longest == own ? NextStep::kStart : NextStep::kWait;
}

Task<MemberStatus> CallMember(HostRuntime& runtime, const EtcdEnsemble& ensemble, int member) {
  const auto answer = co_await Within(Now() + kCallTimeout, Ask(runtime, ensemble, member));
  co_return answer && answer->ok() ? **answer : MemberStatus();
}

Task<bool> Listens(HostRuntime& runtime, std::string address) {
  const auto stream =
      co_await Within(Now() + kListenTimeout, ConnectTcp(runtime, runtime.poller(), address));
  co_return stream && stream->ok();
}

Result<NextStep> AwaitTurn(const EtcdEnsemble& ensemble, int own, MemberStatus status,
                           const Decide& decide) {
  UPWELL_LET(runtime, HostRuntime::Create());
  return runtime->Run(Attend(*runtime, ensemble, own, status, decide));
}

}  // namespace upwell
