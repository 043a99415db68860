// Keeps probing a few other nodes, and gathers what the heartbeats tell the committer about them.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "base/counters.h"
#include "node/common/options.h"
#include "node/replica/log_view.h"
#include "placement/adaptive_timeout.h"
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
  // Whether the sightings may have changed since the last call.
  bool TakeNews();
  // Ends early when a finding changes.
  Waiter AwaitFinding(MonotonicTime deadline) { return found_.Wait(deadline); }

  Answered<ProbeMethod> Probe(const pb::ProbeRequest& request);
  Answered<ComplainMethod> Complain(const pb::Complaint& request, const Call& call);

 private:
  static constexpr double kMostDrift = 0.1;

  struct Subject {
    MemberId member{};
    pb::Sighting::Finding finding = pb::Sighting::NONE;
    std::optional<Duration> delay = {};  // Of this round's answer.
    double drift = kMostDrift;  // How much slower its clock is, at most, by its quickest answer.
    MonotonicTime last_answer = MonotonicTime::min();
  };

  void ChooseSubjects();
  Task<> Ask(NodeId node, Subject& subject, pb::ProbeRequest request);
  bool IsLate(NodeId node) const;
  void Find(Subject& subject, pb::Sighting::Finding finding);
  void MeasureLoad();

  const LogView& log_;
  const NodeOptions& options_;
  Runtime& runtime_;
  Caller& caller_;
  Counters& counters_;
  const Usage& usage_;
  const AdaptiveTimeout& adaptive_;
  std::map<NodeId, Subject> subjects_;
  std::map<std::pair<NodeId, std::uint32_t>, MonotonicTime> complaints_;  // By node and client.
  Signal found_;
  bool has_news_ = false;
  std::int64_t padding_bytes_ = 0;
  MonotonicTime measured_at_;
  std::array<double, 3> work_{};  // So far, and as rates, in the order of the heartbeat's fields.
  std::array<double, 3> rates_{};
  std::array<double, 3> rates_told_{};
  Duration overslept_{};  // By the last few probes that it has held, on average.
  std::int64_t clients_ = 0;
};

}  // namespace upwell
