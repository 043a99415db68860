#include "node/member/observer.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/sabotage.h"
#include "placement/evidence.h"

namespace upwell {
namespace {

// A late answer takes this many times as long as another node's, and this part of a timeout.
constexpr int kLateFactor = 3;
constexpr int kLeastLatenessPerTimeout = 32;
constexpr int kTicksPerLateness = 4;
// Spot checks then cost a link 0.6 MB/s at most.
constexpr int kSpotCheckTimeouts = 10;
// Padding grows by this factor, from its square below the limit, while the links carry it easily.
constexpr std::size_t kPaddingGrowth = 8;
// TCP may take this many round trips to carry a padded probe there and back, on any link.
constexpr int kRoundTripsOfPadding = 16;
// A link that carries more than this in one direction may be full, but is not broken. It lies
// between 1 Gbit/s and the 100 Mbit/s that a bad link falls back to.
constexpr double kFullLinkBytesPerS = 40e6;
// A loop that wants less of a core than this is not late for being busy.
constexpr double kEasyLoopShare = 0.15;
// Queues are remembered for this many times as long as they were met.
constexpr int kQueueMemory = 3;
constexpr int kMostStalledPatiences = 4;
constexpr std::size_t kMaxComplaints = 16'384;
// Each change of members gives every node other subjects, and so costs it handshakes. While
// hundreds join, nodes keep their subjects for this long for each member.
constexpr Duration kTurnGapPerMember = 8ms;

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
      padding_size_(options.limits.probe_padding_bytes / kPaddingGrowth / kPaddingGrowth),
      measured_at_(Now()) {}

Task<> Observer::Run() {
  const Duration timeout = options_.failure_timeout;
  for (;;) {
    ChooseSubjects();
    // All get the same probe, since they are compared.
    pb::ProbeRequest request;
    if (ShouldPad()) request.mutable_padding()->resize(padding_size_);
    stalled_ = {};
    Scope ticking;
    ticking.Spawn(CountStalls());
    Scope round;
    for (auto& [node, subject] : subjects_) round.Spawn(Ask(node, subject, request));
    co_await round.Join();
    ticking.Cancel();
    const bool padded = !request.padding().empty();
    if (!padded) MeasureQueues();
    padding_grows_ = padded && FitPadding();
    for (auto& [node, subject] : subjects_) Compare(node, subject, padded);
    // The pause varies, or it could fall in step with a node that runs in fits and starts.
    const MonotonicTime due =
        Now() + timeout / 16 + Duration(runtime_.Random() % (timeout / 4).count());
    co_await SleepUntil(due);
    overslept_ += (Now() - due - overslept_) / 3;
    has_news_ |= !complaints_.empty();
    std::erase_if(complaints_, [&](auto& entry) { return entry.second < Now() - timeout / 2; });
  }
}

// The members form a ring, and a node's observers stand a quarter of it apart. Nodes of one machine
// are neighbours, so they do not observe each other, and no two of them observe one node.
void Observer::ChooseSubjects() {
  const LogState& state = log_.state();
  if (chosen_for_ == state.map_version) return;
  const bool turns = Now() >= next_turn_;
  if (turns) chosen_for_ = state.map_version;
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
  for (const auto& [id, node] : state.nodes) {
    const auto observes = [&](std::size_t quarters) {
      return (places.at(id) + members * quarters / 4) % members == *own_place;
    };
    const bool chosen =
        own_place && places.contains(id) &&
        (state.InGoodStanding(node.member) || !node.quarantine.empty()) &&
        (turns ? observes(1) || observes(2) || observes(3) : subjects_.contains(id));
    // Its new observers could tell neither that it has crashed, nor for how long it has been
    // silent.
    const auto known = subjects_.find(id);
    if (state.InGoodStanding(node.member) && known != subjects_.end() &&
        known->second.member == node.member && known->second.finding >= pb::Sighting::SILENT) {
      if (!chosen) chosen_for_ = {};
      continue;
    }
    if (subjects_.contains(id) && (!chosen || subjects_.at(id).member != node.member))
      subjects_.erase(id);
    if (!chosen || subjects_.contains(id)) continue;
    if (turns) next_turn_ = Now() + kTurnGapPerMember * static_cast<int>(members);
    Subject& subject = subjects_[id];
    subject.member = node.member;
    subject.watching.Spawn(AwaitCrash(state.AddressOf(id), subject));
  }
}

Task<> Observer::AwaitCrash(std::string address, Subject& subject) {
  const Duration pause = options_.failure_timeout / 4;
  // A dying process may still accept the next connection.
  for (MonotonicTime dying_until;; co_await Sleep(Now() < dying_until ? 1ms : pause)) {
    const auto reply = co_await caller_.Call<WatchMethod>(address, {}, kNever);
    // A firewall can refuse connections too, but never closes one in good order.
    if (reply.status().cause() == Cause::kClosedInOrder || Sabotaged("refusal-proves-crash"))
      dying_until = Now() + pause;
    if (reply.status().cause() == Cause::kRefused && Now() < std::exchange(dying_until, {}))
      Find(subject, pb::Sighting::CRASHED);
  }
}

bool Observer::IsOut(NodeId node) const {
  return subjects_.at(node).on_trial || !log_.state().nodes.at(node).quarantine.empty();
}

// Padding shows how thin an idle link is. Where there is work, that explains the lateness, and
// padding would only add to it.
bool Observer::ShouldPad() const {
  bool wanted = padding_grows_;
  bool at_ease = IsAtEase();
  for (const auto& [node, subject] : subjects_) {
    if (subject.wants_padding && IsOut(node)) return true;
    wanted |= subject.wants_padding;
    at_ease &= !subject.busy;
  }
  return wanted && at_ease;
}

// Keeps the padding to what the best link carries in a few milliseconds, however slow all links
// are. Gives whether it grew.
bool Observer::FitPadding() {
  const Duration least = adaptive_.Timeout(Now()) / kLeastLatenessPerTimeout;
  const std::size_t most = options_.limits.probe_padding_bytes;
  const std::size_t before = padding_size_;
  Duration best = Duration::max();
  for (const Subject& subject : subjects_ | std::views::values) {
    if (subject.delay)
      best = std::min(best, *subject.delay - std::min(*subject.delay, subject.quickest));
  }
  if (best < least / kPaddingGrowth) padding_size_ = std::min(before * kPaddingGrowth, most);
  if (best > least && before * kPaddingGrowth * kPaddingGrowth > most)
    padding_size_ /= kPaddingGrowth;
  return padding_size_ > before;
}

// What a padded probe may take, although the link is sound.
Duration Observer::Allowance(const Subject& subject) const {
  const Duration least = adaptive_.Timeout(Now()) / kLeastLatenessPerTimeout;
  return std::max(2 * least, kRoundTripsOfPadding * std::min(subject.quickest, least / 4));
}

// An observer that stalls between two answers would blame the second node for it.
Task<> Observer::CountStalls() {
  for (;;) {
    next_tick_ = Now() + options_.failure_timeout / kLeastLatenessPerTimeout / kTicksPerLateness;
    co_await SleepUntil(next_tick_);
    stalled_ = StalledInRound();
  }
}

Duration Observer::StalledInRound() const {
  if (Sabotaged("believe-stalled-observer")) return {};
  return stalled_ + (Now() - std::min(Now(), next_tick_));
}

Task<> Observer::Ask(NodeId node, Subject& subject, pb::ProbeRequest request) {
  const std::string address = log_.state().AddressOf(node);
  const bool padded = !request.padding().empty();
  const Duration patience = adaptive_.Timeout(Now()) / 4;
  const MonotonicTime began = Now();
  const MonotonicTime due = began + patience + (padded ? Allowance(subject) : 0ns);
  request.set_member(Raw(subject.member));
  subject.delay.reset();
  // A connection may break by itself.
  for (Duration pause = 1ms;; co_await Sleep(pause *= 2)) {
    // It asks again after a stall of its own, but not for ever.
    const MonotonicTime deadline =
        due + std::min(StalledInRound(), kMostStalledPatiences * patience);
    if (Now() >= deadline) break;
    const auto reply = padded ? co_await caller_.Call<PaddedProbeMethod>(address, request, deadline)
                              : co_await caller_.Call<ProbeMethod>(address, request, deadline);
    // Even a refusal shows that it runs.
    if (reply.code() != Code::kUnavailable) {
      if (!padded) subject.quickest = std::min(subject.quickest, Now() - began);
      subject.delay = Now() - began;
      subject.own_stall = StalledInRound();
      subject.answered_at = Now();
      subject.on_trial = reply.ok() && reply->message.on_trial();
      subject.busy = reply.ok() && reply->message.busy();
      co_return;
    }
  }
  Find(subject, pb::Sighting::SILENT);
}

// A thin link that is idle passes a small probe almost at once, so a node under suspicion gets
// padded ones. While it fails the small ones, those would only add to its load.
void Observer::Compare(NodeId node, Subject& subject, bool padded) {
  const Duration least = adaptive_.Timeout(Now()) / kLeastLatenessPerTimeout;
  const bool was_well = subject.finding == pb::Sighting::NONE;
  // It is harder to come back than to stay, or a node at the limit would come and go.
  const Duration limit = padded ? Allowance(subject) : least / (subject.on_trial ? 4 : 1);
  const bool is_late = IsOutdone(node) && subject.delay >= limit + subject.own_stall;
  // A probe often misses a node that runs in fits and starts. Where it has no third observer, both
  // must agree, so one prompt answer does not clear it.
  const bool was_late = std::exchange(subject.was_late, is_late) && subjects_.size() < kObservers;
  if (subject.delay) Find(subject, is_late || was_late ? pb::Sighting::LATE : pb::Sighting::NONE);
  const bool is_well = subject.finding == pb::Sighting::NONE;
  const bool spot_check = !padded && Now() >= next_spot_check_ && IsOutdone(node) &&
                          subject.delay >= least / kLeastLatenessPerTimeout;
  if (spot_check) next_spot_check_ = Now() + kSpotCheckTimeouts * options_.failure_timeout;
  const bool suspected = !was_well || spot_check || IsOut(node);
  subject.wants_padding = is_well ? suspected && !padded : padded && subject.delay;
}

bool Observer::IsOutdone(NodeId node) const {
  const LogState& state = log_.state();
  const std::optional<Duration> delay = subjects_.at(node).delay;
  if (!log_.InGoodStanding() || !delay) return false;
  const NodeId self = state.members.at(log_.self()).node;
  return std::ranges::any_of(subjects_, [&](const auto& other) {
    // A node on this machine is reached without crossing its link, which may be the slow part.
    return other.second.delay && *delay > kLateFactor * *other.second.delay &&
           (state.ShareMachine(self, node) || !state.ShareMachine(self, other.first));
  });
}

void Observer::Find(Subject& subject, pb::Sighting::Finding finding) {
  const bool still_dead =
      subject.finding == pb::Sighting::CRASHED && finding == pb::Sighting::SILENT;
  if (!still_dead && std::exchange(subject.finding, finding) != finding) NoteNews();
}

bool Observer::SawCrashOf(MemberId member) const {
  return std::ranges::any_of(subjects_ | std::views::values, [member](const Subject& subject) {
    return subject.member == member && subject.finding == pb::Sighting::CRASHED;
  });
}

void Observer::NoteNews() {
  has_news_ = true;
  found_.NotifyAll();
}

// If even the best answer of a round is held up, the queue is on this machine or on all. A long
// spell of that is remembered for longer, since a load comes and goes.
void Observer::MeasureQueues() {
  const Duration timeout = options_.failure_timeout;
  const Duration passed = std::min(Now() - std::exchange(last_round_, Now()), timeout);
  const bool held_up = std::ranges::all_of(subjects_ | std::views::values, [&](auto& subject) {
    return !subject.delay || *subject.delay - subject.quickest > timeout / kLeastLatenessPerTimeout;
  });
  if (subjects_.size() < kObserversToAgree || !held_up) return;
  has_news_ |= !MeetsQueues();
  queues_fade_at_ = std::min(std::max(queues_fade_at_, Now()) + kQueueMemory * passed,
                             Now() + kSickLeaveTimeouts * timeout);
}

void Observer::MeasureLoad() {
  const Duration timeout = options_.failure_timeout;
  if (Now() - measured_at_ < timeout / 16) return;
  const double seconds = Seconds(Now() - std::exchange(measured_at_, Now()));
  const auto rate = [seconds](std::int64_t total, std::int64_t& before) {
    return static_cast<double>(total - std::exchange(before, total)) / seconds;
  };
  const double own = rate(counters_["sent_bytes"] + counters_["peer_sent_bytes"] +
                              counters_["received_bytes"] - padding_bytes_,
                          own_bytes_);
  // A node's own count includes all that waits in its sockets, and nothing that others on its
  // machine send. It serves only where the traffic stays on the machine.
  double carried = options_.interface_bytes ? 0 : own;
  if (options_.interface_bytes) {
    for (const auto& [name, bytes] : options_.interface_bytes()) {
      const double all = rate(bytes, carried_bytes_[name]);
      carried = std::max(carried, name.starts_with("lo:") ? std::min(all, own) : all);
    }
  }
  const double kept = std::exp(-seconds / Seconds(timeout / 2));
  const Duration total = runtime_.ProcessorTime();
  const Duration worked = total - std::exchange(loop_time_, total);
  loop_share_ = std::lerp(Seconds(worked) / seconds, loop_share_, kept);
  const Duration least = timeout / kLeastLatenessPerTimeout;
  const bool loop_works = loop_share_ > kEasyLoopShare;
  const bool loop_is_busy = loop_share_ > 0.5 || (loop_works && overslept_ > least / 4);
  // A full link does not explain why a loop that wants little time wakes late.
  const bool link_is_full = carried > kFullLinkBytesPerS && (loop_works || overslept_ < least);
  // A relayed member sends few heartbeats, and the committer must know in time why it is late.
  has_news_ |= loop_is_busy != load_.loop_is_busy() || link_is_full != load_.link_is_full();
  load_.set_loop_is_busy(loop_is_busy);
  load_.set_link_is_full(link_is_full);
  load_.set_bytes_per_s(std::lerp(own, load_.bytes_per_s(), kept));
}

// A node that was expelled as silent may only have been very slow. Before it gets shards again, its
// observers have time to find that out. One that comes from quarantine has satisfied them already.
bool Observer::IsOnTrial() {
  if (const MemberId before = std::exchange(self_, log_.self());
      before != self_ && before != spared_trial_) {
    trial_ends_ = Now() + 2 * options_.failure_timeout;
  }
  const auto holds_self = [this](const auto& node) {
    return node.second.member == self_ && !node.second.quarantine.empty();
  };
  if (!log_.InGoodStanding() && std::ranges::any_of(log_.state().nodes, holds_self))
    spared_trial_ = self_;
  return Now() < trial_ends_;
}

bool Observer::TakeNews() {
  MeasureLoad();
  return std::exchange(has_news_, false);
}

void Observer::Report(pb::HeartbeatRequest& heartbeat) {
  heartbeat.MergeFrom(load_);
  heartbeat.set_on_trial(IsOnTrial());
  heartbeat.set_meets_queues(MeetsQueues());
  const Usage::Count users = usage_.ClientsSince(Now() - options_.failure_timeout);
  heartbeat.set_clients(users.clients);
  heartbeat.set_client_machines(users.machines);
  const auto add = [&heartbeat](MemberId member) {
    pb::Sighting* sighting = heartbeat.add_sightings();
    sighting->set_member(Raw(member));
    return sighting;
  };
  for (const auto& [node, subject] : subjects_) {
    if (subject.finding == pb::Sighting::NONE) continue;
    pb::Sighting* sighting = add(subject.member);
    sighting->set_finding(subject.finding);
    if (subject.finding >= pb::Sighting::SILENT)
      sighting->set_silent_for_ns((Now() - subject.answered_at).count());
  }
  std::map<std::pair<MemberId, std::uint32_t>, std::uint32_t> counts;
  for (const auto& [complaint, time] : complaints_) {
    const auto& [member, machine, client] = complaint;
    if (time >= Now() - options_.failure_timeout / 2) ++counts[{member, machine}];
  }
  for (const auto& [source, count] : counts) {
    pb::Sighting* sighting = add(source.first);
    sighting->set_client_machine(source.second);
    sighting->set_complaints(count);
  }
}

Answered<ProbeMethod> Observer::Probe(const pb::ProbeRequest& request) {
  // Like any real request, it takes more than one turn of the loop.
  co_await Sleep(1us);
  padding_bytes_ += 2 * std::ssize(request.padding());
  Answer<pb::ProbeResponse> answer;
  answer.message.set_answers(MemberId{request.member()} == log_.self());
  answer.message.set_on_trial(IsOnTrial());
  answer.message.set_busy(!IsAtEase());
  answer.message.set_padding(request.padding());
  co_return answer;
}

Answered<WatchMethod> Observer::Watch(const pb::Empty& /*request*/) {
  co_await SleepUntil(kNever);
  co_return Answer<pb::Empty>{};
}

Answered<ComplainMethod> Observer::Complain(const pb::Complaint& request, const Call& call) {
  const MemberId member{request.member()};
  if (log_.state().InGoodStanding(member) && complaints_.size() < kMaxComplaints)
    complaints_[{member, ClientMachineOf(*call.from), call.from->requester.client}] = Now();
  co_return Answer<pb::Empty>{};
}

}  // namespace upwell
