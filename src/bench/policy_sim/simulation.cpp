#include "bench/policy_sim/simulation.h"

#include <deque>

#include "bench/belady.h"
#include "bench/policy_sim/model_node.h"
#include "forecast/announcement.h"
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
  struct Job {
    const Client& client;
    ReaderId id{};
    std::unique_ptr<ReaderModel> model = nullptr;
    SimulatedWaits waits = {};
    std::int64_t reads_begun = 0;
    std::optional<Forecast> forecast = {};
    std::optional<Box> fetched_ahead = {};  // The slice that its client has for the next read.
  };

  int OwnerOf(ShardId shard) const { return static_cast<int>(Raw(shard) % nodes_.size()); }
  ModelNode& OwnerOf(const ChunkKey& chunk) { return nodes_[OwnerOf(layout_->ShardOf(chunk))]; }
  bool Exists(const ChunkKey& chunk) const;
  bool Timed(MonotonicTime time) const { return time.time_since_epoch() >= workload_.warmup; }
  void Preload();
  Task<> Measure();
  Task<> Replay(Job& job);
  Task<> Read(Job& job, const Op& op);
  Task<std::optional<Tier>> Fetch(Box box);
  void Declare(Job& job);
  Task<> FetchAhead(Job& job, std::int64_t for_read);
  void Write(const Op& op);
  SimulatedFigures Figures() const;

  const Workload& workload_;
  const Contender contender_;
  std::shared_ptr<const Layout> layout_;
  Timeline timeline_;
  Device archive_;
  Traffic traffic_;
  std::deque<ModelNode> nodes_;
  std::deque<Job> jobs_;
  std::map<std::int64_t, std::int64_t> writes_left_;  // By step.
  Signal step_written_;
  std::vector<Access> accesses_;
  std::int64_t hints_ = 0;
  Duration waited_by_first_reads_{};
  Scope background_;
  Scope replays_;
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
        .prefetch = contender <= Contender::kAnnounced          ? "on"
                    : contender == Contender::kLruWithReadahead ? "eager"
                                                                : "off",
        .seed = static_cast<std::uint64_t>(node),
        .owns = [this, node](const Layout& layout, const ChunkKey& chunk) {
          return OwnerOf(layout.ShardOf(chunk)) == node && Exists(chunk);
        }};
    nodes_.emplace_back(archive_, traffic_, layout_, options, contender == Contender::kS3Fifo);
  }
  for (const Client& client : workload.clients) {
    jobs_.push_back({client, ReaderId{jobs_.size() + 1}});
    for (const Op& op : client.ops) {
      if (op.kind == Op::Kind::kWrite) ++writes_left_[op.step];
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
  const auto step = writes_left_.find(first);
  return first < workload_.preloaded_steps || (step != writes_left_.end() && step->second == 0);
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
  const Scheduler::Enter enter(timeline_);
  if (workload_.starts_on_disk) Preload();
  background_.Spawn(Measure());
  for (ModelNode& node : nodes_) background_.Spawn(node.prefetcher().Run());
  for (Job& job : jobs_) {
    const Requester requester{.client = static_cast<std::uint32_t>(job.id), .rank = Rank::kNormal};
    replays_.Spawn(OnBehalfOf(requester, Replay(job)));
  }
  while (replays_.size() > 0 && timeline_.RunNext()) {
  }
  return Figures();
}

Task<> Simulation::Measure() {
  co_await Sleep(workload_.warmup);
  traffic_ = {};
}

Task<> Simulation::Replay(Job& job) {
  co_await Sleep(job.client.start);
  for (const Op& op : job.client.ops) {
    co_await SleepUntil(MonotonicTime(op.at));
    if (op.kind == Op::Kind::kRead) {
      co_await Read(job, op);
    } else if (op.kind == Op::Kind::kWrite) {
      Write(op);
      co_await Sleep(kWrite);
    } else if (const auto left = writes_left_.find(op.step);
               left != writes_left_.end() && left->second > 0) {
      while (left->second > 0) co_await step_written_.Wait();
      co_await Sleep(kWrite);
    }
    co_await Sleep(op.think);
  }
  job.model.reset();
}

Task<> Simulation::Read(Job& job, const Op& op) {
  if (!job.model) {
    job.model = std::make_unique<ReaderModel>(layout_);
    Declare(job);
  }
  ++job.reads_begun;
  const bool foreseen = job.forecast && job.forecast->pattern.At(job.forecast->next) == op.box;
  const bool there = std::exchange(job.fetched_ahead, {}) == op.box;
  const MonotonicTime began = Now();
  const Hint hint = job.model->BeforeRead(op.box, workload_.array.shape, began);
  job.forecast = DecodeHint(hint.payload, layout_->rank);
  std::map<int, std::vector<ChunkKey>> requests;
  const Cuts cuts(*layout_, op.box);
  for (std::int64_t i = 0; i < cuts.size(); ++i) {
    accesses_.push_back({cuts.ChunkAt(i), false, Timed(began)});
    requests[OwnerOf(layout_->ShardOf(cuts.ChunkAt(i)))].push_back(cuts.ChunkAt(i));
  }
  for (const ShardId shard : hint.also_tell)
    hints_ += requests.try_emplace(OwnerOf(shard)).second && Timed(began) ? 1 : 0;
  for (const auto& [node, chunks] : requests)
    nodes_[node].prefetcher().Learn(layout_, chunks, job.id, hint.payload);

  const Tier slowest = there ? Tier::kMemory : (co_await Fetch(op.box)).value_or(Tier::kArchive);
  if (there) co_await Sleep(kReadAlreadyThere);
  const Duration waited = Now() - began;
  job.model->AfterRead(slowest, waited, Now());
  if (Timed(began)) job.waits += {1, slowest == Tier::kMemory ? 1 : 0, waited, op.think, waited};
  if (Timed(began) && job.reads_begun == 1) waited_by_first_reads_ += waited;
  if (contender_ == Contender::kDeclared ||
      (contender_ == Contender::kForeseen && (foreseen || job.reads_begun <= kOpeningReads))) {
    Requester guesser = CurrentRequester();
    guesser.guess = true;
    background_.Spawn(OnBehalfOf(guesser, FetchAhead(job, job.reads_begun)));
  }
}

// Gives the slowest tier, or nothing if a part of a guess is refused or has yet to be written.
Task<std::optional<Tier>> Simulation::Fetch(Box box) {
  const Cuts cuts(*layout_, box);
  std::vector<Task<std::optional<Tier>>> reads;
  for (std::int64_t i = 0; i < cuts.size(); ++i) {
    if (CurrentRequester().guess && !Exists(cuts.ChunkAt(i))) co_return std::nullopt;
    reads.push_back(OwnerOf(cuts.ChunkAt(i)).Read(cuts.ChunkAt(i)));
  }
  const auto tiers = co_await WhenAll(std::move(reads));
  co_await Sleep(kWarmRead);
  if (tiers.empty() || !std::ranges::min(tiers)) co_return std::nullopt;
  co_return std::ranges::max(tiers);
}

void Simulation::Declare(Job& job) {
  std::vector<Box> boxes;
  for (const Op& op : job.client.ops) {
    if (op.kind == Op::Kind::kRead) boxes.push_back(op.box);
  }
  if (contender_ == Contender::kDeclared) {
    const Hint hint = job.model->Declare(boxes, Now());
    for (const ShardId shard : hint.also_tell)
      nodes_[OwnerOf(shard)].prefetcher().Learn(layout_, {}, job.id, hint.payload);
  } else if (contender_ == Contender::kAnnounced) {
    for (const Box& box : boxes) {
      const Cuts cuts(*layout_, box);
      for (std::int64_t i = 0; i < cuts.size(); ++i) {
        const ChunkKey chunk = cuts.ChunkAt(i);
        std::string hint;
        AppendAnnounced(*layout_, chunk, hint);
        OwnerOf(chunk).prefetcher().Learn(layout_, {}, ReaderId{~Raw(job.id)}, hint);
      }
    }
  }
}

// A real client also fetches further ahead for a fast reader, and keeps score of its guesses.
Task<> Simulation::FetchAhead(Job& job, std::int64_t for_read) {
  if (!job.forecast || job.forecast->next >= job.forecast->end) co_return;
  const Box box = ClipTo(job.forecast->pattern.At(job.forecast->next), workload_.array.shape);
  co_await Sleep(job.forecast->pace.Earliest(1) - kFetchLead);
  if (co_await Fetch(box) && job.reads_begun == for_read) job.fetched_ahead = box;
}

void Simulation::Write(const Op& op) {
  const Cuts cuts(*layout_, op.box);
  for (std::int64_t i = 0; i < cuts.size(); ++i) {
    accesses_.push_back({cuts.ChunkAt(i), true, Timed(Now())});
    OwnerOf(cuts.ChunkAt(i)).Write(cuts.ChunkAt(i));
  }
  if (--writes_left_[op.step] == 0) step_written_.NotifyAll();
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
