#include "node/layout/layout_builder.h"

#include <algorithm>
#include <deque>

#include "client/cluster/metadata.h"
#include "client/read/fetch.h"
#include "client/write/write.h"
#include "grid/copy.h"

namespace upwell {
namespace {

constexpr Duration kLookPeriod = 200ms;
constexpr Duration kBuildTurn = 200ms;  // It ends with the slab that passes this.
constexpr Duration kPauseAfterFailure = 1s;
constexpr Duration kPauseAfterLoss = 10s;
// A slab is one write, which must fit the journals and the write window with room to spare.
constexpr std::int64_t kMaxSlabBytes = 256 * kMiB;
constexpr std::int64_t kSlabsPerDisk = 16;
// The node's own thread copies each message, and answers nobody meanwhile.
constexpr std::int64_t kMessageBytes = 256 * kKiB;
// While others read from this node, it rests this many times as long as it has worked.
constexpr int kRestFactor = 4;
constexpr Duration kLongestRest = 10s;
constexpr double kLeastRequestsPerS = 2;

bool IsLasting(const Status& failure) {
  return failure.code() == Code::kDataLoss || failure.code() == Code::kLimitExceeded;
}

Task<Status> ReadInto(Client& client, const Reader& reader, const Box& box, Bytes& cells) {
  ReadBuffer buffer(reader.layout(), {&box, 1}, cells.mutable_data());
  co_return co_await Fetch(client, reader, buffer, {}, {});
}

}  // namespace

LayoutBuilder::LayoutBuilder(const LogView& log, const NodeOptions& options, Runtime& runtime,
                             Counters& counters, MemoryCache& memory, Usage& usage)
    : log_(log),
      options_(options),
      runtime_(runtime),
      memory_(memory),
      usage_(usage),
      schedule_(options.limits.layout_quiet),
      built_bytes_(counters["layout_built_bytes"]) {}

void LayoutBuilder::OnCommit(const CommittedWrite& write) {
  const auto& with_layouts = log_.state().catalog->with_layouts();
  for (const CommittedWrite::Part& part : write.parts) {
    if (with_layouts.contains(part.array->id()))
      schedule_.NoteWritten(part.array->id(), part.box[part.array->layout->order_dim]);
  }
}

Task<> LayoutBuilder::Run() {
  std::optional<Client> client;
  std::deque<Job> unfinished;
  std::set<ArrayId> busy;
  const auto run = [&](Job job) -> Task<> {
    const ArrayId layout = job.work.layout->array;
    const Result<bool> done = co_await TakeTurn(*client, job);
    if (done.ok() && !*done) {
      busy.insert(layout);
      unfinished.push_back(std::move(job));
      co_return;
    }
    busy.erase(layout);
    const Duration pause = IsLasting(done.status()) ? kPauseAfterLoss : kPauseAfterFailure;
    schedule_.PutOff(job.work, done.ok() ? Now() : Now() + pause);
  };
  for (;;) {
    const auto work = schedule_.Next(
        *log_.state().catalog, [this](ShardId shard) { return log_.Owns(shard); }, Now(), busy);
    if (!work && unfinished.empty()) {
      co_await Sleep(kLookPeriod);
      continue;
    }
    if (!client) {
      client.emplace(runtime_, std::make_shared<ClusterView>(std::vector{options_.address}),
                     ClientOptions{.token = options_.peer_token,
                                   .message_bytes = kMessageBytes,
                                   .name = "layout-builder",
                                   .priority = Priority::kLow});
    }
    if (work) {
      Job fresh{*work};
      co_await run(std::move(fresh));
    }
    if (unfinished.empty()) continue;
    Job oldest = std::move(unfinished.front());
    unfinished.pop_front();
    co_await run(std::move(oldest));
  }
}

Task<Result<bool>> LayoutBuilder::TakeTurn(Client& client, Job& job) {
  pb::Edit::LayoutClaim& claim = job.claim;
  pb::Edit edit;
  if (claim.key() == 0) {
    claim.set_array(Raw(job.work.array));
    claim.set_layout(Raw(job.work.layout->array));
    claim.set_key(runtime_.Random() | 1U);
    claim.set_start(job.work.steps.start);
    claim.set_stop(job.work.steps.stop);
    *edit.mutable_claim_steps() = claim;
    UPWELL_CO_TRY(co_await CommitEdit(client, edit));
  }
  const Result<bool> copied = co_await CopySome(client, job);
  if (IsLasting(copied.status())) {
    claim.set_trouble(fmt::format("{:.{}}", copied.status().message(), kMaxNameBytes));
  } else if (!copied.ok() || !*copied) {
    co_return copied;
  }
  *edit.mutable_end_claim() = claim;
  UPWELL_CO_LET(ended, co_await CommitEdit(client, edit));
  // The schedule must not see these steps as lacking again.
  co_await log_.WaitApplied(ended, Now() + options_.failure_timeout);
  co_return copied;
}

// The shape is taken after the claim, so it holds every cell that was written before the claim.
Task<Status> LayoutBuilder::Plan(Client& client, Job& job) {
  const LayoutWork& work = job.work;
  UPWELL_CO_LET(from, co_await OpenArray(client, work.array));
  UPWELL_CO_LET(to, co_await OpenArray(client, work.layout->array));
  Box region;
  const auto facts = from->array()->facts();
  for (const std::int64_t extent : facts->entry.spec.shape) region.push_back({0, extent});
  region[work.layout->order_dim] = work.steps;
  job.slabs.emplace(from->layout(), *work.layout, region,
                    std::min({kMaxSlabBytes, memory_.share_bytes(MemoryUse::kLayouts),
                              options_.disk_bytes / kSlabsPerDisk}));
  job.from = std::move(from);
  job.to = std::move(to);
  co_return Status();
}

Task<Result<bool>> LayoutBuilder::CopySome(Client& client, Job& job) {
  if (!job.slabs) UPWELL_CO_TRY(co_await Plan(client, job));
  for (const MonotonicTime until = Now() + kBuildTurn; Now() < until;) {
    const std::optional<Box> slab = job.slabs->Next();
    if (!slab) co_return true;
    const MonotonicTime began = Now();
    UPWELL_CO_TRY(co_await CopySlab(client, *job.from, *job.to, *slab, job.claim.key()));
    if (OthersRead()) co_await Sleep(std::min(kRestFactor * (Now() - began), kLongestRest));
  }
  co_return false;
}

Task<Status> LayoutBuilder::CopySlab(Client& client, const Reader& from, const Reader& to,
                                     const Box& slab, std::uint64_t key) {
  const std::string& fill = to.layout().fill_value;
  const std::int64_t bytes = BytesOf(to.layout(), slab);
  const Semaphore::Permit room = co_await memory_.Reserve(MemoryUse::kLayouts, bytes);
  Bytes cells = Bytes::Allocate(bytes);
  UPWELL_CO_TRY(co_await ReadInto(client, from, slab, cells));
  // Steps that nobody has written yet need no room in the copy either.
  if (AllCellsAre(cells.span(), fill)) {
    if ((co_await ReadInto(client, to, slab, cells)).ok() && AllCellsAre(cells.span(), fill))
      co_return Status();
    FillCells({cells.mutable_data(), cells.size()}, fill);
  }
  const Transaction write{.writes = {{Raw(to.array_id()), slab, cells.span()}}};
  UPWELL_CO_TRY(co_await CommitUnderClaim(client, write, key));
  built_bytes_ += bytes;
  co_return Status();
}

bool LayoutBuilder::OthersRead() const {
  return std::ranges::any_of(usage_.Busiest(), [](const ClientLoad& load) {
    return load.priority != Priority::kLow && load.requests_per_s >= kLeastRequestsPerS &&
           load.read_bytes_per_s > 0;
  });
}

}  // namespace upwell
