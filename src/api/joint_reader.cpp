#include "api/joint_reader.h"

#include <absl/container/flat_hash_map.h>

#include "api/handles.h"
#include "api/pool_fetcher.h"
#include "client/cluster/buffers.h"
#include "client/cluster/metadata.h"
#include "client/read/joint_read.h"
#include "host/posix.h"

namespace upwell {
namespace {

constexpr std::size_t kMaxOpeningsUnderWay = 128;

}  // namespace

struct JointReader::State {
  struct Known {
    std::shared_ptr<const ListedArray> listed;
    std::shared_ptr<Reader> reader;
  };

  Task<Result<std::shared_ptr<Reader>>> Open(Client& client, std::uint64_t array) {
    Known known = arrays.With([&](auto& all) { return all[array]; });
    if (known.reader) co_return known.reader;
    if (known.listed) {
      known.reader = OpenListed(client, *known.listed);
    } else {
      const auto in = snapshot ? std::optional(snapshot->info()) : std::nullopt;
      UPWELL_CO_LET(opened, co_await OpenArray(client, ArrayId{array}, in));
      known.reader = std::move(opened);
    }
    co_return arrays.With([&](auto& all) {
      std::shared_ptr<Reader>& reader = all[array].reader;
      return reader ? reader : reader = known.reader;
    });
  }

  const std::shared_ptr<Cluster::State> cluster;
  const std::optional<Snapshot> snapshot;
  const std::size_t thread = cluster->pool->NextIoNumber();
  const std::unique_ptr<Fetcher> fetcher =
      FetcherOn(cluster->pool, thread, cluster->read_ahead_bytes);
  Guarded<absl::flat_hash_map<std::uint64_t, Known>> arrays{};
  Guarded<ReaderStats> stats{};
};

struct JointReader::Work {
  Work(std::shared_ptr<State> of, std::vector<Piece> wanted)
      : state(std::move(of)), pieces(std::move(wanted)) {}
  Work(const Work&) = delete;
  Work& operator=(const Work&) = delete;
  ~Work() {
    if (!guessed.valid() || planned_by != ThisProcess()) return;
    state->fetcher->commons().budget.GiveBack(bytes);
    if (!is_finished) state->stats.With([&](ReaderStats& stats) { stats.vain_bytes += bytes; });
  }

  Task<Status> Open(Client& client) {
    if (!readers.empty()) co_return Status();
    std::vector<std::shared_ptr<Reader>> opened(pieces.size());
    const auto open = [&](std::size_t i) -> Task<Status> {
      UPWELL_CO_LET(reader, co_await state->Open(client, pieces[i].array));
      opened[i] = std::move(reader);
      co_return Status();
    };
    UPWELL_CO_TRY(co_await ForEach(pieces.size(), kMaxOpeningsUnderWay, open));
    readers = std::move(opened);
    std::byte* out = cells.get();
    for (std::size_t i = 0; i < pieces.size(); out += pieces[i++].bytes)
      read.Add(readers[i], pieces[i].boxes, std::span(out, pieces[i].bytes));
    co_return Status();
  }

  Task<Status> Guess(Client& client) {
    UPWELL_CO_TRY(co_await Open(client));
    co_await read.Guess(client);
    co_return Status();
  }

  Task<Result<ReadInfo>> Finish(Client& client) {
    UPWELL_CO_TRY(co_await Open(client));
    co_return co_await read.Finish(client);
  }

  const std::shared_ptr<State> state;
  const std::uint64_t planned_by = ThisProcess();
  std::vector<Piece> pieces;
  std::int64_t bytes = 0;
  std::shared_ptr<std::byte> cells;
  std::vector<std::shared_ptr<Reader>> readers;  // For each piece, once all are open.
  JointRead read;
  std::future<void> guessed;  // Valid if it was fetched ahead. Until it is ready, that owns `read`.
  std::atomic<bool> is_finished = false;
};

JointReader::JointReader(const Cluster& cluster, const Snapshot* snapshot)
    : state_(new State{cluster.state(),
                       snapshot != nullptr ? std::optional(*snapshot) : std::nullopt}) {}

void JointReader::Know(const ArrayInfo& array) const {
  state_->arrays.With(
      [&](auto& all) { all.try_emplace(array.id, State::Known{array.listed, {}}); });
}

Result<JointReader::Plan> JointReader::PlanRead(std::vector<Piece> pieces) const {
  const auto work = std::make_shared<Work>(state_, std::move(pieces));
  for (const Piece& piece : work->pieces) {
    if (piece.bytes <= 0 || __builtin_add_overflow(work->bytes, piece.bytes, &work->bytes))
      return Error(Code::kInvalidArgument, "a read cannot have a piece of {} bytes", piece.bytes);
  }
  work->cells = AllocateCells(work->bytes);
  if (work->cells) return Plan{work};
  return Error(Code::kLimitExceeded, "there is no memory for {} bytes; read less at once",
               work->bytes);
}

bool JointReader::FetchAhead(const Plan& plan) const {
  Work& work = *plan.work;
  const Fetcher& fetcher = *state_->fetcher;
  if (work.guessed.valid() || work.is_finished ||
      !fetcher.commons().budget.TakeSpare(work.bytes, fetcher.budget_bytes())) {
    return false;
  }
  state_->stats.With([&](ReaderStats& stats) { stats.ahead_bytes += work.bytes; });
  const auto done = std::make_shared<std::promise<void>>();
  work.guessed = done->get_future();
  state_->cluster->RunAsync(
      state_->thread, [plan](Client& client) { return plan.work->Guess(client); },
      [done](const Status& /*outcome*/) { done->set_value(); });
  return true;
}

Result<JointReader::Cells> JointReader::Finish(const Plan& plan) const {
  Work& work = *plan.work;
  const Cluster::State& cluster = *state_->cluster;
  if (work.planned_by != ThisProcess() || work.is_finished.exchange(true))
    return Status(Code::kInvalidArgument, "a read is finished once, by the process that began it");
  const MonotonicTime began = BootTime();
  const auto is_under_way = [&](Duration patience) {
    return work.guessed.valid() && work.guessed.wait_for(patience) != std::future_status::ready;
  };
  const bool is_late = is_under_way({});
  while (is_under_way(HostRuntime::kInterruptPeriod)) {
    if (cluster.interrupted && cluster.interrupted())
      return Status(Code::kCancelled, "interrupted");
  }
  const auto finish = [&](Client& client) { return work.Finish(client); };
  // The client that has guessed tells the nodes which of its guesses were used.
  UPWELL_LET(info, work.guessed.valid() ? cluster.RunOnIoThread(state_->thread, finish)
                                        : cluster.Run(finish));
  const Duration waited = BootTime() - began;
  state_->stats.With([&](ReaderStats& stats) {
    ++stats.reads.at(info.tier);
    stats.waited.at(info.tier) += waited;
    stats.already_there += info.already_there && !is_late ? 1 : 0;
    stats.bytes += work.bytes;
  });
  Cells read{work.cells, work.bytes};
  for (std::size_t i = 0; i < work.readers.size(); ++i) {
    const auto facts = work.readers[i]->array()->facts();
    read.restarts.push_back(facts->info.restarts);
    cluster.pool->view().recent_reads().Note(facts->entry, work.pieces[i].boxes, true);
  }
  return read;
}

ReaderStats JointReader::stats() const {
  return state_->stats.With([](const ReaderStats& counted) { return counted; });
}

}  // namespace upwell
