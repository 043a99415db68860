#include "bench/figures.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "bench/belady.h"
#include "bench/call_figures.h"
#include "bench/counters.h"
#include "grid/cuts.h"

namespace upwell::bench {
namespace {

constexpr std::size_t kMaxErrorsShown = 5;
constexpr std::size_t kMaxTimelinePoints = 240;

double Real(std::int64_t count) { return static_cast<double>(count); }

class Analysis {
 public:
  Analysis(const Workload& workload, const Trace& trace)
      : workload_(workload),
        trace_(trace),
        timed_(SamplesAround(trace.samples, workload.warmup, Duration::max())),
        steps_(WrittenSteps(workload, trace)),
        steps_written_(steps_.size()) {
    std::erase_if(steps_, [&](const WrittenStep& step) { return step.due < workload.warmup; });
    std::ranges::sort(steps_, {}, &WrittenStep::due);
    for (const Call& call : trace.calls) calls_.push_back(&call);
  }

  Figures All() const {
    const Duration start = trace_.start.time_since_epoch();
    Figures figures = {{"workload", workload_.name},
                       {"nodes", workload_.cluster.nodes},
                       {"memory_bytes", workload_.cluster.memory_bytes},
                       {"start_unix_s", Seconds(start)},
                       {"warmup_s", Seconds(workload_.warmup)},
                       {"length_s", Ratio(Seconds(trace_.samples.back().begin), 1)}};
    for (const Figures& part : {CallFigures(calls_, workload_.warmup), Failures(), Loads(),
                                StepFigures(), BurstFigures(), NodeFigures()}) {
      figures.update(part);
    }
    figures["failed_ops"] = figures["failed_ops"].get<std::int64_t>() + trace_.skipped_ops +
                            static_cast<int>(!trace_.read_back.ok());
    figures["kinds"] = Kinds();
    figures["timeline"] = Timeline();
    return figures;
  }

 private:
  Figures Failures() const {
    std::map<std::string, std::int64_t> errors;
    std::vector<Duration> lags;
    for (const Call& call : trace_.calls) {
      lags.push_back(call.begin - call.due);
      const std::string error =
          call.wrong ? "wrong cells in " + ToString(call.op->box) : call.error;
      if (!error.empty() && (errors.size() < kMaxErrorsShown || errors.contains(error))) {
        ++errors[error];
      }
    }
    if (!trace_.read_back.ok()) errors["reading back: " + trace_.read_back.message()] = 1;
    return {{"skipped_ops", trace_.skipped_ops},
            {"lost_cells", trace_.lost_cells},
            {"errors", errors},
            {"driver_lag_ms", SpreadMs(lags)}};
  }

  Figures Loads() const {
    std::vector<Access> accesses;
    for (const Call& call : trace_.calls) {
      const Cuts cuts(workload_.layout, call.op->box);
      for (std::int64_t i = 0; i < cuts.size(); ++i) {
        accesses.push_back({cuts.ChunkAt(i), !call.is_read(), call.begin >= workload_.warmup});
      }
    }
    const std::int64_t chunk_bytes = workload_.layout.chunk_bytes();
    const std::int64_t capacity =
        workload_.cluster.nodes * (workload_.cluster.memory_bytes / chunk_bytes);
    const std::int64_t belady = BeladyLoads(accesses, capacity) * chunk_bytes;
    const std::int64_t loaded = Growth(timed_, "loaded_bytes");
    const std::int64_t unused = Growth(timed_, "prefetch_unused_bytes");
    Figures figures = {
        {"loaded_over_belady", loaded == belady ? Figures(1.0) : Ratio(Real(loaded), Real(belady))},
        {"belady_bytes", belady},
        {"first_read_bytes", BeladyLoads(accesses, INT64_MAX) * chunk_bytes},
        // What was prefetched in the warm-up may be wasted after it.
        {"unused_prefetch",
         Ratio(Real(unused), Real(std::max({Growth(timed_, "prefetch_bytes"), unused, 1L})))}};
    for (const char* counter : {"loaded_bytes", "disk_read_bytes", "archive_read_bytes",
                                "prefetch_bytes", "sent_bytes", "peer_sent_bytes"}) {
      figures[counter] = Growth(timed_, counter);
    }
    return figures;
  }

  static double SkewOf(Samples samples) {
    double skew = 1;
    for (const char* counter : {"read_requests", "sent_bytes"}) {
      const std::vector<std::int64_t> growth = GrowthByNode(samples, counter);
      const std::int64_t sum = std::reduce(growth.begin(), growth.end());
      if (sum == 0) continue;
      skew = std::max(skew, Real(std::ranges::max(growth)) * Real(std::ssize(growth)) / Real(sum));
    }
    return skew;
  }

  Figures StepFigures() const {
    std::vector<Duration> step_times;
    std::vector<Duration> freshness;
    std::vector<double> skews;
    std::vector<double> peer_bytes;
    for (const WrittenStep& step : steps_) {
      step_times.push_back(step.written - step.due);
      if (!step.answered) continue;
      freshness.push_back(*step.answered - step.due);
      skews.push_back(SkewOf(SamplesAround(trace_.samples, step.written, *step.answered)));
      const Samples whole = SamplesAround(trace_.samples, step.due, *step.answered);
      peer_bytes.push_back(Real(Growth(whole, "peer_sent_bytes")));
    }
    if (skews.empty()) skews.push_back(SkewOf(timed_));
    return {{"steps_written", steps_written_},
            {"step_ms", SpreadMs(step_times)},
            {"freshness_ms", SpreadMs(freshness)},
            {"skew", Quantile(skews, 0.5)},
            {"peer_bytes_per_step", Quantile(peer_bytes, 0.5)}};
  }

  // Of the reads that await no step: those under way while one was written, and the others.
  Figures BurstFigures() const {
    std::vector<Duration> during;
    std::vector<Duration> quiet;
    for (const Call& call : trace_.calls) {
      if (!call.is_read() || call.awaited || call.begin < workload_.warmup) continue;
      const auto next = std::ranges::upper_bound(steps_, call.end, {}, &WrittenStep::due);
      const bool in_burst = next != steps_.begin() && call.begin < std::prev(next)->written;
      (in_burst ? during : quiet).push_back(call.wait());
    }
    return {{"burst_wait_ms", SpreadMs(during)}, {"quiet_wait_ms", SpreadMs(quiet)}};
  }

  Figures NodeFigures() const {
    // Every node counts all that the log shows, for as long as it runs.
    const auto most = [](const std::vector<std::int64_t>& seen) {
      return seen.empty() ? 0 : std::ranges::max(seen);
    };
    const Samples all = trace_.samples;
    return {{"failovers", most(GrowthByNode(all, "expulsions"))},
            {"earlier_failovers", most(PeakByNode(all.first(1), "expulsions"))},
            {"takeovers", most(GrowthByNode(all, "takeovers"))},
            {"relay_failures", Growth(all, "relay_failures")},
            {"backlog_bytes", Total(trace_.samples.back(), "backlog_bytes_now")},
            {"peak_resident_bytes", PeakByNode(trace_.samples, "peak_resident_bytes_now")}};
  }

  Figures Kinds() const {
    std::map<std::string, std::vector<const Call*>> kinds;
    for (const Call* call : calls_) kinds[call->client->kind].push_back(call);
    Figures figures = Figures::object();
    for (const auto& [kind, calls] : kinds) figures[kind] = CallFigures(calls, workload_.warmup);
    return figures;
  }

  // One point for the time between two samples, or for several such times in a long run.
  Figures Timeline() const {
    const Samples samples = trace_.samples;
    const Duration least = std::max<Duration>(500ms, samples.back().begin / kMaxTimelinePoints);
    Figures points = Figures::array();
    for (std::size_t first = 0, last = 1; last < samples.size(); ++last) {
      if (samples[last].begin - samples[first].begin < least && last + 1 < samples.size()) continue;
      points.push_back(Point(samples.subspan(first, last - first + 1)));
      first = last;
    }
    return points;
  }

  Figures Point(Samples samples) const {
    const auto at = [&](const Sample& sample) {
      return std::ranges::lower_bound(calls_, sample.begin, {}, &Call::begin);
    };
    const Figures calls = CallFigures({at(samples.front()), at(samples.back())}, Duration::min());
    const Sample& last = samples.back();
    const double seconds = Seconds(last.begin - samples.front().begin);
    Figures point = {{"time_s", Ratio(Seconds(last.begin), 1)}};
    for (const char* name :
         {"stall_share", "total_wait_s", "total_think_s", "ready_rate", "wait_ms", "write_ms"}) {
      point[name] = calls[name];
    }
    for (const std::string name : {"disk_read_bytes", "archive_read_bytes"}) {
      point[name + "_per_s"] = Ratio(Real(Growth(samples, name)), seconds);
    }
    point["backlog_bytes"] = Total(last, "backlog_bytes_now");
    point["resident_bytes"] = Total(last, "resident_bytes_now");
    point["nodes_up"] = std::ranges::count(last.status.nodes, "up", &NodeStatus::state);
    point["shards_at_risk"] = last.status.shards_with_one_copy + last.status.shards_with_no_copy;
    return point;
  }

  const Workload& workload_;
  const Trace& trace_;
  Samples timed_;
  std::vector<WrittenStep> steps_;  // Those that are timed.
  std::size_t steps_written_;
  std::vector<const Call*> calls_;
};

}  // namespace

Figures FiguresOf(const Workload& workload, const Trace& trace) {
  return Analysis(workload, trace).All();
}

bool IsClean(const Figures& figures) {
  return figures["wrong_reads"] == 0 && figures["failed_ops"] == 0 && figures["lost_cells"] == 0;
}

}  // namespace upwell::bench
