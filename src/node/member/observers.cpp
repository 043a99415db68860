#include "node/member/observers.h"

#include "base/scope.h"

namespace upwell {

Task<std::optional<Observation>> Observers::Hear(MemberId suspect,
                                                 std::vector<MemberId> observers) {
  pb::ProbeRequest request;
  request.set_member(Raw(suspect));
  request.set_pass_on(true);
  const MonotonicTime deadline = Now() + options_.failure_timeout * 7 / 16;
  std::optional<Observation> heard;
  const auto ask = [&](std::string address) -> Task<> {
    const auto reply = co_await caller_.Call<ProbeMethod>(address, request, deadline);
    if (!reply.ok()) co_return;
    const Observation silence =
        reply->message.refuses() ? Observation::kRefuses : Observation::kSilent;
    heard = std::max(heard.value_or(silence),
                     reply->message.answers() ? Observation::kAnswers : silence);
  };
  Scope asking;
  for (const MemberId observer : observers) {
    if (log_.state().members.contains(observer)) asking.Spawn(ask(log_.AddressOf(observer)));
  }
  co_await asking.Join();
  co_return heard;
}

Answered<ProbeMethod> Observers::Probe(const pb::ProbeRequest& request) {
  const MemberId suspect{request.member()};
  Answer<pb::ProbeResponse> answer;
  if (!request.pass_on()) {
    answer.message.set_answers(suspect == log_.self());
    co_return answer;
  }
  if (!log_.state().members.contains(suspect)) {
    co_return Error(Code::kUnavailable, "this node does not know member {}", Raw(suspect));
  }
  pb::ProbeRequest direct;
  direct.set_member(Raw(suspect));
  const MonotonicTime deadline = Now() + options_.failure_timeout * 3 / 8;
  const auto reply = co_await caller_.Call<ProbeMethod>(log_.AddressOf(suspect), direct, deadline);
  answer.message.set_answers(reply.ok() && reply->message.answers());
  answer.message.set_refuses(!reply.ok() && Now() < deadline);
  co_return answer;
}

}  // namespace upwell
