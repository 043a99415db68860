#include "etcd/roll_call.h"

#include <curl/curl.h>

#include <algorithm>
#include <sstream>

#include "host/host_runtime.h"
#include "os/http_server.h"

namespace upwell {
namespace {

using State = Attendance::State;

// etcd itself answers it with 404.
constexpr std::string_view kPath = "/upwell-log-end";
constexpr long kCallTimeoutMs = 1000;
constexpr Duration kCallInterval = 200ms;
constexpr std::size_t kMaxAnswerBytes = 1024;

std::size_t Append(char* data, std::size_t /*one*/, std::size_t size, void* text) {
  std::string& answer = *static_cast<std::string*>(text);
  return answer.append(data, size).size() <= kMaxAnswerBytes ? size : 0;
}

Task<Result<NextStep>> Attend(HostRuntime& runtime, const EtcdEnsemble& ensemble, int own,
                              RaftPosition log_end, const Decide& decide) {
  const auto tls = LoadTlsContext(ensemble.tls());
  UPWELL_CO_TRY(tls);
  const auto listener =
      StreamListener::Open(runtime.poller(), ensemble.PeerListenAddress(own), *tls);
  UPWELL_CO_TRY(listener);
  Scope answering;
  answering.Spawn(ServeHttp(**listener, [&](HttpRequest request) -> Task<HttpResponse> {
    if (request.path != kPath) co_return HttpResponse{503, "waiting to start\n"};
    co_return HttpResponse{200, fmt::format("{} {}\n", log_end.term, log_end.index)};
  }));
  for (;; co_await Sleep(kCallInterval)) {
    std::vector<Attendance> roll(ensemble.size(), {State::kWaiting, log_end});
    for (int member = 0; member < ensemble.size(); ++member) {
      if (member != own)
        roll[member] = co_await runtime.Offload([&] { return CallMember(ensemble, member); });
    }
    if (const NextStep step = decide(roll); step != NextStep::kWait) co_return step;
  }
}

}  // namespace

std::vector<int> MembersIn(const std::vector<Attendance>& roll, State state) {
  std::vector<int> members;
  for (int member = 0; member < std::ssize(roll); ++member) {
    if (roll[member].state == state) members.push_back(member);
  }
  return members;
}

NextStep DecideStart(const std::vector<Attendance>& roll, int own, bool trusted) {
  if (MembersIn(roll, State::kRunning).size() > roll.size() / 2) return NextStep::kReplace;
  if (!trusted && !MembersIn(roll, State::kAbsent).empty()) return NextStep::kWait;
  const std::vector<int> waiting = MembersIn(roll, State::kWaiting);
  const int longest =
      *std::ranges::max_element(waiting, {}, [&](int member) { return roll[member].log_end; });
  if (roll[longest].log_end == RaftPosition{})
    return waiting.size() == roll.size() ? NextStep::kGiveUp : NextStep::kWait;
  return longest == own ? NextStep::kStart : NextStep::kWait;
}

Attendance CallMember(const EtcdEnsemble& ensemble, int member) {
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> call(curl_easy_init(),
                                                                 curl_easy_cleanup);
  const auto set = [&](CURLoption option, auto value) {
    curl_easy_setopt(call.get(), option, value);
  };
  std::string answer;
  set(CURLOPT_URL, (ensemble.PeerUrl(member) + std::string(kPath)).c_str());
  set(CURLOPT_PROXY, "");
  set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});  // etcd takes HTTP/2 for gRPC.
  set(CURLOPT_CAINFO, ensemble.tls().authority.c_str());
  set(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
  set(CURLOPT_SSLCERT, ensemble.tls().certificate.c_str());
  set(CURLOPT_SSLKEY, ensemble.tls().key.c_str());
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_TIMEOUT_MS, kCallTimeoutMs);
  set(CURLOPT_WRITEFUNCTION, Append);
  set(CURLOPT_WRITEDATA, &answer);
  long status = 0;
  if (curl_easy_perform(call.get()) != CURLE_OK) return {};
  curl_easy_getinfo(call.get(), CURLINFO_RESPONSE_CODE, &status);
  if (status == 404) return {State::kRunning};
  RaftPosition end;
  if (status != 200 || !(std::istringstream(answer) >> end.term >> end.index)) return {};
  return {State::kWaiting, end};
}

Result<NextStep> AwaitTurn(const EtcdEnsemble& ensemble, int own, RaftPosition log_end,
                           const Decide& decide) {
  const auto runtime = HostRuntime::Create();
  UPWELL_TRY(runtime);
  return (*runtime)->Run(Attend(**runtime, ensemble, own, log_end, decide));
}

}  // namespace upwell
