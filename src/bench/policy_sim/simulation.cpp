#include "bench/policy_sim/simulation.h"

#include <deque>
#include <set>

#include "bench/belady.h"
#include "bench/policy_sim/model_node.h"
#include "forecast/forecast.h"
#include "forecast/reader_model.h"
#include "grid/cuts.h"
#include "placement/lattice.h"

namespace upwell::bench {
namespace {

constexpr Duration kWarmRead = 250us;
constexpr Duration kReadAlreadyThere = 10us;
constexpr Duration kFetchLead = 200ms;     // How long before its read a client fetches a slice.
constexpr std::int64_t kOpeningReads = 2;  // After so many, only a right guess earns another.
constexpr Duration kWrite = 10ms;
constexpr std::int64_t kShardsPerNode = 8;

double Share(double part, double whole) { return whole > 0 ? part / whole : 0; }

std::shared_ptr<const Layout> PlacedLayout(const Workload& workload) {
  Layout layout = workload.layout;
  layout.shard_count = kShardsPerNode * workload.cluster.nodes;
  std::ranges::copy(ChooseShardStrides(workload.array, layout.shard_count, workload.cluster.nodes),
                    layout.shard_strides.begin());
  return std::make_shared<const Layout>(std::move(layout));
}

class Simulation {
 public:
  Simulation(const Workload& workload, Contender contender, Duration archive_jitter);
  SimulatedFigures Run();

 private:
  // A slice that a client fetches before its reader asks.
  struct Guess {
    Box box;
    std::int64_t missing = 0;
    MonotonicTime arrived = kNever;
  };
  struct Job {
    const Client& client;
    ReaderId id{};
    std::unique_ptr<ReaderModel> model = nullptr;
    std::size_t next_op = 0;
    SimulatedWaits waits = {};
    std::int64_t reads_begun = 0;
    std::optional<Forecast> forecast = {};
    std::shared_ptr<Guess> guess = nullptr;
    // Of the read under way.
    bool foreseen = false;
    MonotonicTime began{};
    Tier slowest = Tier::kMemory;
    std::int64_t missing = 0;
  };
  struct Step {
    std::int64_t writes_left = 0;
    std::vector<Job*> awaiting;
  };

  int OwnerOf(ShardId shard) const { return static_cast<int>(Raw(shard) % nodes_.size()); }
  ModelNode& OwnerOf(const ChunkKey& chunk) { return nodes_[OwnerOf(layout_->ShardOf(chunk))]; }
  bool Exists(const ChunkKey& chunk) const;
  bool Timed(MonotonicTime time) const { return time.time_since_epoch() >= workload_.warmup; }
  void Preload();
  void Continue(Job& job, MonotonicTime not_before);
  void Begin(Job& job, const Op& op);
  void Read(Job& job, const Op& op);
  void EndRead(Job& job, const Op& op);
  void Declare(Job& job);
  void FetchAhead(Job& job);
  void Write(Job& job, const Op& op);
  SimulatedFigures Figures() const;

  const Workload& workload_;
  const Contender contender_;
  std::shared_ptr<const Layout> layout_;
  Timeline timeline_;
  Device archive_;
  Traffic traffic_;
  std::deque<ModelNode> nodes_;
  std::deque<Job> jobs_;
  std::size_t jobs_left_ = 0;
  std::map<std::int64_t, Step> steps_;
  std::vector<Access> accesses_;
  std::int64_t hints_ = 0;
  Duration waited_by_first_reads_{};
};

Simulation::Simulation(const Workload& workload, Contender contender, Duration archive_jitter)
    : workload_(workload),
      contender_(contender),
      layout_(PlacedLayout(workload)),
      archive_(workload.cluster.archive_latency, workload.cluster.archive_rate_bytes_per_s,
               archive_jitter) {
  for (int node = 0; node < workload.cluster.nodes; ++node) {
    const Policy::Options options{
        .memory_bytes = workload.cluster.memory_bytes,
        .disk_bytes = workload.cluster.disk_bytes,
        .prefetch = contender <= Contender::kDeclared           ? "on"
                    : contender == Contender::kLruWithReadahead ? "eager"
                                                                : "off",
        .seed = static_cast<std::uint64_t>(node),
        .owns = [this, node](const Layout& layout, const ChunkKey& chunk) {
          return OwnerOf(layout.ShardOf(chunk)) == node && Exists(chunk);
        }};
    nodes_.emplace_back(timeline_, archive_, traffic_, layout_, options,
                        contender == Contender::kS3Fifo);
  }
  for (const Client& client : workload.clients) {
    jobs_.push_back({client, ReaderId{jobs_.size() + 1}});
    for (const Op& op : client.ops) {
      if (op.kind == Op::Kind::kWrite) ++steps_[op.step].writes_left;
    }
  }
}

// Chunks that nobody wrote cost a real node nothing to load, so here they are nobody's.
bool Simulation::Exists(const ChunkKey& chunk) const {
  const Box box = layout_->BoxOf(chunk);
  for (int dim = 0; dim < layout_->rank; ++dim) {
    if (box[dim].start >= workload_.array.shape[dim]) return false;
  }
  const std::int64_t first = box[layout_->order_dim].start;
  const auto step = steps_.find(first);
  return first < workload_.preloaded_steps ||
         (step != steps_.end() && step->second.writes_left == 0);
}

void Simulation::Preload() {
  Box box;
  for (const std::int64_t extent : workload_.array.shape) box.push_back({0, extent});
  box[layout_->order_dim].stop = workload_.preloaded_steps;
  const Cuts cuts(*layout_, box);
  for (std::int64_t i = 0; i < cuts.size(); ++i) {
    OwnerOf(cuts.ChunkAt(i)).PutOnDisk(cuts.ChunkAt(i));
  }
}

SimulatedFigures Simulation::Run() {
  if (workload_.starts_on_disk) Preload();
  timeline_.At(MonotonicTime(workload_.warmup), [this] { traffic_ = {}; });
  jobs_left_ = jobs_.size();
  for (Job& job : jobs_) Continue(job, MonotonicTime(job.client.start));
  while (jobs_left_ > 0 && timeline_.RunNext()) {
  }
  return Figures();
}

void Simulation::Continue(Job& job, MonotonicTime not_before) {
  if (job.next_op == job.client.ops.size()) {
    job.model.reset();
    --jobs_left_;
    return;
  }
  const Op& op = job.client.ops[job.next_op++];
  timeline_.At(std::max(not_before, MonotonicTime(op.at)), [this, &job, &op] { Begin(job, op); });
}

void Simulation::Begin(Job& job, const Op& op) {
  if (op.kind == Op::Kind::kRead) {
    Read(job, op);
  } else if (op.kind == Op::Kind::kWrite) {
    Write(job, op);
  } else if (const auto step = steps_.find(op.step);
             step != steps_.end() && step->second.writes_left > 0) {
    step->second.awaiting.push_back(&job);
  } else {
    Continue(job, timeline_.now());
  }
}

void Simulation::Read(Job& job, const Op& op) {
  if (!job.model) {
    job.model = std::make_unique<ReaderModel>(layout_);
    if (contender_ == Contender::kDeclared) Declare(job);
  }
  ++job.reads_begun;
  job.foreseen = job.forecast && job.forecast->pattern.At(job.forecast->next) == op.box;
  const std::shared_ptr<Guess> guess = std::exchange(job.guess, nullptr);
  const bool there = guess && guess->box == op.box && guess->arrived <= timeline_.now();
  job.began = timeline_.now();
  job.slowest = Tier::kMemory;
  job.missing = 1;
  const Hint hint = job.model->BeforeRead(op.box, workload_.array.shape, job.began);
  job.forecast = DecodeHint(hint.payload, layout_->rank);
  std::set<int> told;
  const auto tell = [&](ShardId shard) {
    if (!told.insert(OwnerOf(shard)).second) return false;
    nodes_[OwnerOf(shard)].Hint(job.id, hint.payload);
    return true;
  };
  const auto arrived = [this, &job, &op, there] {
    if (--job.missing > 0) return;
    timeline_.At(timeline_.now() + (there ? kReadAlreadyThere : kWarmRead),
                 [this, &job, &op] { EndRead(job, op); });
  };
  const Cuts cuts(*layout_, op.box);
  for (std::int64_t i = 0; i < cuts.size(); ++i) {
    const ChunkKey chunk = cuts.ChunkAt(i);
    accesses_.push_back({chunk, false, Timed(job.began)});
    tell(layout_->ShardOf(chunk));
    if (there) {
      OwnerOf(chunk).Learn(chunk, job.id);
      continue;
    }
    const Tier tier = OwnerOf(chunk).Read(chunk, job.id, arrived);
    job.slowest = std::max(job.slowest, tier);
    job.missing += tier == Tier::kMemory ? 0 : 1;
  }
  for (const ShardId shard : hint.also_tell) hints_ += tell(shard) && Timed(job.began) ? 1 : 0;
  arrived();
}

void Simulation::EndRead(Job& job, const Op& op) {
  const Duration waited = timeline_.now() - job.began;
  job.model->AfterRead(job.slowest, waited, timeline_.now());
  if (Timed(job.began))
    job.waits += {1, job.slowest == Tier::kMemory ? 1 : 0, waited, op.think, waited};
  if (Timed(job.began) && job.reads_begun == 1) waited_by_first_reads_ += waited;
  FetchAhead(job);
  Continue(job, timeline_.now() + op.think);
}

void Simulation::Declare(Job& job) {
  std::vector<Box> boxes;
  for (const Op& op : job.client.ops) {
    if (op.kind == Op::Kind::kRead) boxes.push_back(op.box);
  }
  const Hint hint = job.model->Declare(boxes, timeline_.now());
  for (const ShardId shard : hint.also_tell) nodes_[OwnerOf(shard)].Hint(job.id, hint.payload);
}

// A real client also fetches further ahead for a fast reader, and keeps score of its guesses.
void Simulation::FetchAhead(Job& job) {
  const bool believed =
      contender_ == Contender::kDeclared ||
      (contender_ == Contender::kForeseen && (job.foreseen || job.reads_begun <= kOpeningReads));
  if (!believed || !job.forecast || job.forecast->next >= job.forecast->end) return;
  const Box box = ClipTo(job.forecast->pattern.At(job.forecast->next), workload_.array.shape);
  if (box.cell_count() == 0) return;
  job.guess = std::make_shared<Guess>(Guess{box});
  const MonotonicTime start = timeline_.now() + job.forecast->pace.Earliest(1) - kFetchLead;
  timeline_.At(start, [this, guess = job.guess] {
    const auto arrived = [this, guess] {
      if (--guess->missing == 0) guess->arrived = timeline_.now() + kWarmRead;
    };
    const Cuts cuts(*layout_, guess->box);
    guess->missing = cuts.size();
    for (std::int64_t i = 0; i < cuts.size(); ++i) {
      const ChunkKey chunk = cuts.ChunkAt(i);
      if (Exists(chunk)) OwnerOf(chunk).Guess(chunk, arrived);
    }
  });
}

void Simulation::Write(Job& job, const Op& op) {
  const Cuts cuts(*layout_, op.box);
  for (std::int64_t i = 0; i < cuts.size(); ++i) {
    accesses_.push_back({cuts.ChunkAt(i), true, Timed(timeline_.now())});
    OwnerOf(cuts.ChunkAt(i)).Write(cuts.ChunkAt(i));
  }
  const MonotonicTime acknowledged = timeline_.now() + kWrite;
  if (Step& step = steps_[op.step]; --step.writes_left == 0) {
    for (Job* reader : std::exchange(step.awaiting, {})) Continue(*reader, acknowledged);
  }
  Continue(job, acknowledged + op.think);
}

SimulatedFigures Simulation::Figures() const {
  SimulatedFigures figures;
  std::vector<double> slowdowns;
  for (const Job& job : jobs_) {
    if (job.waits.reads == 0) continue;
    figures.all += job.waits;
    figures.by_kind[job.client.kind] += job.waits;
    if (job.waits.thought > Duration{}) slowdowns.push_back(1 / (1 - job.waits.stall_share()));
  }
  std::ranges::sort(slowdowns);
  if (!slowdowns.empty()) figures.slowdown_p99 = slowdowns[(slowdowns.size() - 1) * 99 / 100];

  const std::int64_t chunk_bytes = layout_->chunk_bytes();
  const std::int64_t capacity =
      workload_.cluster.nodes * (workload_.cluster.memory_bytes / chunk_bytes);
  figures.loaded_over_belady = Share(traffic_.loaded, BeladyLoads(accesses_, capacity));
  figures.unused_prefetch = Share(traffic_.unused, std::max(traffic_.prefetched, traffic_.unused));
  figures.loaded_bytes = traffic_.loaded * chunk_bytes;
  figures.archive_read_bytes = traffic_.from_archive * chunk_bytes;
  figures.distinct_bytes = BeladyLoads(accesses_, INT64_MAX) * chunk_bytes;
  figures.waited_by_first_reads = waited_by_first_reads_;
  figures.hints_per_read = Share(hints_, figures.all.reads);
  return figures;
}

}  // namespace

SimulatedWaits& SimulatedWaits::operator+=(const SimulatedWaits& more) {
  reads += more.reads;
  ready += more.ready;
  waited += more.waited;
  thought += more.thought;
  longest = std::max(longest, more.longest);
  return *this;
}

double SimulatedWaits::ready_rate() const { return Share(ready, reads); }
double SimulatedWaits::stall_share() const {
  return Share(Seconds(waited), Seconds(waited + thought));
}

SimulatedFigures Simulate(const Workload& workload, Contender contender, Duration archive_jitter) {
  return Simulation(workload, contender, archive_jitter).Run();
}

}  // namespace upwell::bench
