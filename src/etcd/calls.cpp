#include "etcd/calls.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/scope.h"
#include "base/status.h"
#include "host/address.h"
#include "host/services/grpc_client.h"

namespace upwell {
namespace {

constexpr Duration kRedialPeriod = 50ms;

Task<Result<std::string>> CallMethod(GrpcClient& member, std::string method, std::string request) {
  return member.Call("/etcdserverpb." + method, Bytes::Copy(request));
}

// Sends the request to the first of those members that shows its status.
Task<Result<std::string>> CallFirst(HostRuntime& runtime, std::shared_ptr<const TlsContext> tls,
                                    std::vector<std::string> addresses, std::string method,
                                    std::string request, MonotonicTime deadline) {
  std::vector<GrpcClient> members;
  for (const std::string& address : addresses) {
    UPWELL_CO_LET(parsed, ParseAddress(address));
    members.emplace_back(runtime, TlsPeer{address, parsed.host, TlsPeer::Kind::kEtcdGrpc}, tls);
  }
  std::string hindrance = "no answer in time";
  const Future<std::size_t> first;
  const auto reach = [&](std::size_t member) -> Task<> {
    for (etcd::MemberStatus status;; co_await Sleep(kRedialPeriod)) {
      const auto answer = co_await CallMethod(members[member], "Maintenance/Status", "");
      const bool is_whole = answer.ok() && status.ParseFromString(*answer);
      if (is_whole && (members.size() == 1 || status.leader() != 0)) break;
      hindrance = answer.ok() ? "it has no leader" : answer.status().message();
    }
    first.Set(member);
  };
  Scope reaching;
  for (std::size_t member = 0; member < members.size(); ++member) reaching.Spawn(reach(member));
  if (!co_await first.Wait(deadline)) co_return Status(Code::kUnavailable, hindrance);
  reaching.Cancel();
  auto answer = co_await Within(deadline, CallMethod(members[first.value()], method, request));
  if (!answer) co_return Status(Code::kUnavailable, "no answer in time");
  co_return *std::move(answer);
}

std::string NamingMember(std::uint64_t id) {
  etcd::MemberId request;
  request.set_id(id);
  return request.SerializeAsString();
}

std::string NamingKey(const std::string& key) {
  etcd::Range request;
  request.set_key(key);
  return request.SerializeAsString();
}

}  // namespace

Result<std::vector<std::string>> EtcdCalls::Exchange(Whom whom, const std::string& method,
                                                     const std::string& request) const {
  UPWELL_LET(runtime, HostRuntime::Create());
  UPWELL_LET(tls, LoadTlsContext(tls_));
  const MonotonicTime deadline = runtime->Now() + timeout_;
  std::vector<Task<Result<std::string>>> calls;
  if (whom == Whom::kFirst) {
    calls.push_back(CallFirst(*runtime, tls, addresses_, method, request, deadline));
  } else {
    for (const std::string& address : addresses_)
      calls.push_back(CallFirst(*runtime, tls, {address}, method, request, deadline));
  }
  std::vector<std::string> answers;
  for (Result<std::string>& answer : runtime->Run(WhenAll(std::move(calls)))) {
    UPWELL_TRY(answer);
    answers.push_back(*std::move(answer));
  }
  return answers;
}

// tests/cluster/etcd_steps.c finds the calls by the two lines that this logs.
template <typename Response>
Result<std::vector<Response>> EtcdCalls::Call(Whom whom, const std::string& method,
                                              const std::string& request,
                                              const std::string& about) const {
  const std::string call = fmt::format("{}{} at {}", method, about, fmt::join(addresses_, ","));
  spdlog::debug("calling etcd: {}", call);
  const Result<std::vector<std::string>> answers = Exchange(whom, method, request);
  spdlog::debug("called etcd: {}", call);
  if (!answers.ok()) return Error(Code::kUnavailable, "{}: {}", call, answers.status().message());
  std::vector<Response> responses;
  for (const std::string& answer : *answers) {
    if (!responses.emplace_back().ParseFromString(answer))
      return Error(Code::kUnavailable, "{}: the answer is malformed", call);
  }
  return responses;
}

Status EtcdCalls::Send(const std::string& method, const std::string& request,
                       const std::string& about) const {
  return Call<etcd::Done>(Whom::kFirst, method, request, about).status();
}

Result<std::string> EtcdCalls::Get(const std::string& key) const {
  UPWELL_LET(found, Call<etcd::TxnResponse::Found>(Whom::kFirst, "KV/Range", NamingKey(key)));
  return found.front().entries().empty() ? std::string() : found.front().entries(0).value();
}

Status EtcdCalls::Put(const std::string& key, const std::string& value) const {
  etcd::Put request;
  request.set_key(key);
  request.set_value(value);
  return Send("KV/Put", request.SerializeAsString());
}

Status EtcdCalls::Erase(const std::string& key) const {
  return Send("KV/DeleteRange", NamingKey(key));
}

// An empty request asks for the alarms, and changes none.
Result<bool> EtcdCalls::IsFull() const {
  UPWELL_LET(raised, Call<etcd::Alarms>(Whom::kFirst, "Maintenance/Alarm", ""));
  return std::ranges::any_of(raised.front().alarms(), [](const etcd::Alarms::Alarm& alarm) {
    return alarm.kind() == etcd::Alarms::NO_SPACE;
  });
}

Result<etcd::MemberList> EtcdCalls::ListMembers() const {
  etcd::ListMembers request;
  request.set_linearizable(true);
  UPWELL_LET(lists, Call<etcd::MemberList>(Whom::kFirst, "Cluster/MemberList",
                                           request.SerializeAsString()));
  return std::move(lists.front());
}

Status EtcdCalls::AddLearner(const std::string& peer_url) const {
  etcd::AddMember request;
  request.add_peer_urls(peer_url);
  request.set_is_learner(true);
  return Send("Cluster/MemberAdd", request.SerializeAsString(), " " + peer_url);
}

Status EtcdCalls::Promote(std::uint64_t id) const {
  return Send("Cluster/MemberPromote", NamingMember(id), fmt::format(" {:x}", id));
}

Status EtcdCalls::Remove(std::uint64_t id) const {
  return Send("Cluster/MemberRemove", NamingMember(id), fmt::format(" {:x}", id));
}

Result<std::vector<etcd::MemberStatus>> EtcdCalls::Statuses() const {
  return Call<etcd::MemberStatus>(Whom::kEach, "Maintenance/Status", "");
}

Result<std::vector<etcd::KeyHash>> EtcdCalls::Hashes(std::int64_t revision) const {
  etcd::HashKeys request;
  request.set_revision(revision);
  return Call<etcd::KeyHash>(Whom::kEach, "Maintenance/HashKV", request.SerializeAsString(),
                             revision == 0 ? "" : fmt::format(" of revision {}", revision));
}

Status EtcdCalls::MoveLeader(std::uint64_t successor) const {
  UPWELL_LET(statuses, Statuses());
  const auto leads = std::ranges::find_if(statuses, [](const etcd::MemberStatus& status) {
    return status.leader() == status.header().member();
  });
  if (leads == statuses.end())
    return Error(Code::kUnavailable, "none of {} leads", fmt::join(addresses_, ", "));
  etcd::MoveLeader request;
  request.set_successor(successor);
  return EtcdCalls({addresses_[leads - statuses.begin()]}, tls_, timeout_)
      .Send("Maintenance/MoveLeader", request.SerializeAsString(), fmt::format(" {:x}", successor));
}

}  // namespace upwell
