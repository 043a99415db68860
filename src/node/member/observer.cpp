#include "node/member/observer.h"

#include <algorithm>
#include <cmath>

#include "base/scope.h"
#include "placement/evidence.h"

namespace upwell {
namespace {

// A late answer takes this many times as long as another node's, and this part of a timeout.
constexpr int kLateFactor = 3;
constexpr int kLeastLatenessPerTimeout = 32;
constexpr std::size_t kMaxComplaints = 16'384;

}  // namespace

Observer::Observer(const LogView& log, const NodeOptions& options, Runtime& runtime, Caller& caller,
                   Counters& counters, const Usage& usage, const AdaptiveTimeout& adaptive)
    : log_(log),
      options_(options),
      runtime_(runtime),
      caller_(caller),
      counters_(counters),
      usage_(usage),
      adaptive_(adaptive),
      measured_at_(Now()) {}

Task<> Observer::Run() {
  const Duration timeout = options_.failure_timeout;
  for (;;) {
    ChooseSubjects();
    // The subject holds its answer, so a call is always waiting there, and a crash shows at once.
    // The time varies, or it could fall in step with a node that runs in fits and starts.
    const Duration hold = timeout / 8 + Duration(runtime_.Random() % (timeout / 4).count());
    const MonotonicTime end = Now() + hold;
    pb::ProbeRequest request;
    request.set_hold_ns(hold.count());
    // A thin link that is idle passes a small probe at once. So a node that was late or is kept out
    // gets a large one, and so do those that it is compared with.
    if (std::ranges::any_of(subjects_, [&](const auto& entry) {
          const auto& [node, subject] = entry;
          return subject.last_answer > Now() - 2 * timeout &&
                 (subject.finding != pb::Sighting::NONE ||
                  !log_.state().nodes.at(node).quarantine.empty());
        })) {
      request.mutable_padding()->resize(options_.limits.probe_padding_bytes);
    }
    Scope round;
    for (auto& [node, subject] : subjects_) round.Spawn(Ask(node, subject, request));
    co_await round.Join();
    for (auto& [node, subject] : subjects_) {
      if (subject.delay) Find(subject, IsLate(node) ? pb::Sighting::LATE : pb::Sighting::NONE);
    }
    co_await SleepUntil(end);
    MeasureLoad();
    has_news_ |= !complaints_.empty();
    std::erase_if(complaints_, [&](auto& entry) { return entry.second < Now() - timeout / 2; });
  }
}

// The members form a ring, and a node's observers stand a quarter of it apart. Nodes of one machine
// are neighbours, so they do not observe each other, and no two of them observe one node.
void Observer::ChooseSubjects() {
  const LogState& state = log_.state();
  std::vector<std::pair<std::string_view, NodeId>> nodes;
  std::size_t members = 0;
  for (const auto& [id, node] : state.nodes) {
    if (!node.drained) nodes.emplace_back(node.registration.machine(), id);
    members += state.InGoodStanding(node.member) ? 1 : 0;
  }
  std::ranges::sort(nodes);
  std::map<NodeId, std::size_t> places;
  std::optional<std::size_t> own_place;
  for (std::size_t place = 0; const auto& [machine, id] : nodes) {
    const MemberId member = state.nodes.at(id).member;
    if (member != log_.self()) places[id] = place;
    if (!state.InGoodStanding(member)) continue;
    if (member == log_.self()) own_place = place;
    ++place;
  }
  std::map<NodeId, Subject> subjects;
  for (const auto& [id, place] : places) {
    const NodeEntry& node = state.nodes.at(id);
    if (!own_place || !(state.InGoodStanding(node.member) || !node.quarantine.empty())) continue;
    for (const std::size_t quarters : {1, 2, 3}) {
      if ((place + members * quarters / 4) % members != *own_place) continue;
      const auto known = subjects_.find(id);
      const bool is_same = known != subjects_.end() && known->second.member == node.member;
      subjects[id] = is_same ? known->second : Subject{node.member};
    }
  }
  subjects_ = std::move(subjects);
}

Task<> Observer::Ask(NodeId node, Subject& subject, pb::ProbeRequest request) {
  const std::string address = log_.state().AddressOf(node);
  const Duration hold(request.hold_ns());
  const MonotonicTime due = Now() + hold;
  const MonotonicTime deadline = due + adaptive_.Timeout(Now()) / 4;
  request.set_member(Raw(subject.member));
  subject.delay.reset();
  bool closed = subject.finding == pb::Sighting::CRASHED;
  // A connection may break by itself, and a dying process may still accept the next one.
  for (Duration pause = 1ms; Now() < deadline; co_await Sleep(pause *= 2)) {
    request.set_hold_ns((due - Now()).count());
    const auto reply = request.padding().empty()
                           ? co_await caller_.Call<ProbeMethod>(address, request, deadline)
                           : co_await caller_.Call<PaddedProbeMethod>(address, request, deadline);
    // A node of 0.2.0 answers at once, or says that it has no such method.
    if (reply.code() != Code::kUnavailable) {
      subject.drift = std::clamp(Seconds(Now() - due) / Seconds(hold), -kMostDrift, subject.drift);
      subject.delay = Now() - due - std::chrono::duration_cast<Duration>(hold * subject.drift);
      subject.last_answer = Now();
      co_return;
    }
    closed |= reply.status().message().ends_with(kClosedInOrder);
    if (reply.status().message().ends_with(kRefused))
      co_return Find(subject, closed ? pb::Sighting::CRASHED : pb::Sighting::REFUSES);
  }
  Find(subject, pb::Sighting::SILENT);
}

bool Observer::IsLate(NodeId node) const {
  const LogState& state = log_.state();
  const Duration delay = subjects_.at(node).delay.value_or(0ns);
  if (!log_.InGoodStanding() || delay < adaptive_.Timeout(Now()) / kLeastLatenessPerTimeout)
    return false;
  const NodeId self = state.members.at(log_.self()).node;
  return std::ranges::any_of(subjects_, [&](const auto& other) {
    // A node on this machine is reached without crossing its link, which may be the slow part.
    return other.second.delay && delay > kLateFactor * *other.second.delay &&
           (state.ShareMachine(self, node) || !state.ShareMachine(self, other.first));
  });
}

void Observer::Find(Subject& subject, pb::Sighting::Finding finding) {
  if (std::exchange(subject.finding, finding) == finding) return;
  has_news_ = true;
  found_.NotifyAll();
}

void Observer::MeasureLoad() {
  const std::int64_t bytes = counters_["sent_bytes"] + counters_["peer_sent_bytes"] +
                             counters_["received_bytes"] - padding_bytes_;
  const std::array work{static_cast<double>(counters_["requests"]), static_cast<double>(bytes),
                        Seconds(runtime_.ProcessorTime())};
  const double seconds = Seconds(Now() - std::exchange(measured_at_, Now()));
  const double kept = std::exp(-seconds / Seconds(options_.failure_timeout / 2));
  for (std::size_t i = 0; i < work.size(); ++i)
    rates_.at(i) = std::lerp((work.at(i) - work_.at(i)) / seconds, rates_.at(i), kept);
  work_ = work;
  // A relayed member sends few heartbeats, and the committer must know in time why it is late.
  has_news_ |= rates_[2] > std::max(kEasyLoopShare, 1.25 * rates_told_[2]) ||
               (rates_[1] > kFullLinkBytesPerS && rates_told_[1] <= kFullLinkBytesPerS);
  clients_ = usage_.ClientsSince(Now() - options_.failure_timeout);
}

bool Observer::TakeNews() { return std::exchange(has_news_, false); }

void Observer::Report(pb::HeartbeatRequest& heartbeat) {
  rates_told_ = rates_;
  heartbeat.set_requests_per_s(rates_[0]);
  // A full link does not explain why a loop that uses little time wakes late.
  const bool starved = rates_[2] < kEasyLoopShare &&
                       overslept_ > options_.failure_timeout / kLeastLatenessPerTimeout;
  heartbeat.set_bytes_per_s(starved ? std::min(rates_[1], kFullLinkBytesPerS) : rates_[1]);
  heartbeat.set_loop_share(rates_[2]);
  heartbeat.set_clients(clients_);
  const auto add = [&heartbeat](NodeId node, MemberId member) {
    pb::Sighting* sighting = heartbeat.add_sightings();
    sighting->set_node(Raw(node));
    sighting->set_member(Raw(member));
    return sighting;
  };
  for (const auto& [node, subject] : subjects_) {
    if (subject.finding != pb::Sighting::NONE)
      add(node, subject.member)->set_finding(subject.finding);
  }
  std::map<NodeId, std::uint32_t> counts;
  for (const auto& [complaint, time] : complaints_) ++counts[complaint.first];
  for (const auto& [node, count] : counts)
    add(node, log_.state().nodes.at(node).member)->set_complaints(count);
}

Answered<ProbeMethod> Observer::Probe(const pb::ProbeRequest& request) {
  padding_bytes_ += std::ssize(request.padding());
  const MonotonicTime due =
      Now() + std::clamp(Duration(request.hold_ns()), 0ns, options_.failure_timeout);
  co_await SleepUntil(due);
  overslept_ += (Now() - due - overslept_) / 8;
  padding_bytes_ += std::ssize(request.padding());
  Answer<pb::ProbeResponse> answer;
  answer.message.set_answers(MemberId{request.member()} == log_.self());
  answer.message.set_padding(request.padding());
  co_return answer;
}

Answered<ComplainMethod> Observer::Complain(const pb::Complaint& request, const Call& call) {
  const NodeId node{request.node()};
  if (log_.state().nodes.contains(node) && complaints_.size() < kMaxComplaints)
    complaints_[{node, call.from->requester.client}] = Now();
  co_return Answer<pb::Empty>{};
}

}  // namespace upwell
