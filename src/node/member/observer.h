// Keeps probing a few other nodes, and gathers what the heartbeats tell the committer about them.
#pragma once

#include <map>
#include <optional>
#include <tuple>

#include "base/counters.h"
#include "base/scope.h"
#include "node/common/options.h"
#include "node/replica/log_view.h"
#include "placement/adaptive_timeout.h"
#include "placement/heartbeat.pb.h"
#include "rpc/caller.h"
#include "rpc/usage.h"
#include "wire/probe_method.h"

namespace upwell {

// Every node has three observers. A probe is the same small job for any node, so its time shows the
// state of the node's loop and link, whereas a read's depends on where its cells lie.
class Observer {
 public:
  Observer(const LogView& log, const NodeOptions& options, Runtime& runtime, Caller& caller,
           Counters& counters, const Usage& usage, const AdaptiveTimeout& adaptive);

  Task<> Run();

  // Adds the sightings, and this node's own load.
  void Report(pb::HeartbeatRequest& heartbeat);
  // Whether the report has changed much since the last call. Call several times in each timeout.
  bool TakeNews();
  bool IsAtEase() const { return !load_.loop_is_busy() && !load_.link_is_full(); }
  bool MeetsQueues() const { return Now() < queues_fade_at_; }
  bool SawCrashOf(MemberId member) const;
  void NoteNews();
  // Ends early when there is news.
  Waiter AwaitFinding(MonotonicTime deadline) { return found_.Wait(deadline); }

  Answered<ProbeMethod> Probe(const pb::ProbeRequest& request);
  Answered<WatchMethod> Watch(const pb::Empty& request);
  Answered<ComplainMethod> Complain(const pb::Complaint& request, const Call& call);

 private:
  struct Subject {
    MemberId member{};
    pb::Sighting::Finding finding = pb::Sighting::NONE;
    std::optional<Duration> delay = {};   // Of this round's answer.
    Duration own_stall{};                 // The part of that in which the observer did not run.
    Duration quickest = Duration::max();  // Of its answers to small probes.
    MonotonicTime answered_at = Now();
    bool on_trial = false;
    bool busy = false;      // By its own account.
    bool was_late = false;  // At the last probe.
    bool wants_padding = false;
    Scope watching;
  };

  void ChooseSubjects();
  Task<> AwaitCrash(std::string address, Subject& subject);
  bool IsOut(NodeId node) const;
  bool ShouldPad() const;
  bool FitPadding();
  Duration Allowance(const Subject& subject) const;
  Task<> CountStalls();
  Duration StalledInRound() const;
  Task<> Ask(NodeId node, Subject& subject, pb::ProbeRequest request);
  void Compare(NodeId node, Subject& subject, bool padded);
  bool IsOutdone(NodeId node) const;
  void Find(Subject& subject, pb::Sighting::Finding finding);
  void MeasureQueues();
  void MeasureLoad();
  bool IsOnTrial();

  const LogView& log_;
  const NodeOptions& options_;
  Runtime& runtime_;
  Caller& caller_;
  Counters& counters_;
  const Usage& usage_;
  const AdaptiveTimeout& adaptive_;
  std::map<NodeId, Subject> subjects_;
  Version chosen_for_{};                            // The version of the map.
  MonotonicTime next_turn_ = MonotonicTime::min();  // Of the ring.
  // Of which member, from which machine, and by which client.
  std::map<std::tuple<MemberId, std::uint32_t, std::uint32_t>, MonotonicTime> complaints_;
  Signal found_;
  bool has_news_ = false;
  std::size_t padding_size_;  // Of the next padded probe.
  bool padding_grows_ = false;
  std::int64_t padding_bytes_ = 0;  // That others have sent, and have had back.
  MonotonicTime measured_at_;
  std::map<std::string, std::int64_t> carried_bytes_;  // By each interface, until then.
  std::int64_t own_bytes_ = 0;
  Duration loop_time_{};
  pb::HeartbeatRequest load_;
  double loop_share_ = 0;
  MonotonicTime last_round_ = Now();  // Of small probes.
  MonotonicTime queues_fade_at_ = MonotonicTime::min();
  MonotonicTime next_spot_check_ = MonotonicTime::min();
  MemberId self_{};
  MemberId spared_trial_{};  // The member whose successor needs none.
  MonotonicTime trial_ends_ = MonotonicTime::min();
  MonotonicTime next_tick_ = kNever;
  Duration stalled_{};    // Of this round, the time in which this node itself did not run.
  Duration overslept_{};  // In the last few rounds, on average.
};

}  // namespace upwell
