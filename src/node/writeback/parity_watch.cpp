#include "node/writeback/parity_watch.h"

namespace upwell {
namespace {

// After a round that asked the archive, it waits this many upkeep periods, and so many times as
// long as that took.
constexpr int kPeriodsPerRound = 3;
constexpr int kRestsPerRound = 4;
constexpr std::size_t kReviewsPerTurn = 256;

}  // namespace

ParityWatch::ParityWatch(const LogView& log, const NodeOptions& options, TierManager& tiers)
    : log_(log), options_(options), tiers_(tiers) {
  if (options.limits.parity.enabled)
    tiers.disk().RequireParity(std::bind_front(&ParityWatch::HasParity, this));
}

// So a new cluster never has to ask.
Task<> ParityWatch::CoverEmptyShards() {
  while (!log_.state().founded() || !AllNodesStoreParity()) co_await log_.NextBatch();
  for (const ShardId shard : log_.AllShards()) {
    if (log_.RootOf(shard).pointer.empty()) covered_.insert(shard);
  }
}

Task<> ParityWatch::Run() {
  Scope scope;
  scope.Spawn(CoverEmptyShards());
  for (;;) {
    const MonotonicTime began = Now();
    ++rounds_begun_;
    Surveys surveys;
    for (ChunkKey after;; co_await Yield()) {
      const auto chunks = tiers_.disk().KeysAwaitingParity(after, kReviewsPerTurn);
      if (chunks.empty()) break;
      for (const ChunkKey& chunk : chunks) co_await Review(chunk, surveys);
      after = chunks.back();
    }
    const int periods = std::exchange(surveys, {}).empty() ? 1 : kPeriodsPerRound;
    ++rounds_done_;
    done_.NotifyAll();
    if (wanted_round_ > rounds_done_) continue;
    co_await wanted_.Wait(Now() + periods * options_.upkeep_period +
                          kRestsPerRound * (Now() - began));
  }
}

Task<bool> ParityWatch::AwaitRound(MonotonicTime deadline) {
  if (!tiers_.disk().KeysAwaitingParity({}, 1).empty()) {
    if (wanted_round_ == 0) wanted_round_ = rounds_begun_ + 1;
    wanted_.NotifyAll();
    while (rounds_done_ < wanted_round_ && Now() < deadline) co_await done_.Wait(deadline);
    if (rounds_done_ < wanted_round_) co_return false;
  }
  wanted_round_ = 0;
  co_return true;
}

Task<Result<ParityWork>> ParityWatch::Plan(ShardId shard, std::vector<ShardRoot> earlier,
                                           Freeing freeing) {
  const bool lasts = AllNodesStoreParity();
  UPWELL_CO_LET(
      work, co_await tiers_.index().PlanParity(log_.RootOf(shard), std::move(earlier), freeing));
  covered_.erase(shard);
  if (lasts && work.without_parity.empty()) covered_.insert(shard);
  co_return work;
}

// Index pages are stored twice, and a block without a version is a copy from an attached file.
bool ParityWatch::HasParity(const ChunkKey& chunk, Version version) const {
  if (PageCopies::IsPage(chunk) || version == Version{}) return true;
  const auto array = log_.state().catalog->FindReadable(chunk);
  return array != nullptr && covered_.contains(array->layout->ShardOf(chunk));
}

Task<std::optional<ParityWatch::Survey>> ParityWatch::SurveyOf(ShardId shard) {
  Survey survey{log_.RootOf(shard),
                AllNodesStoreParity() ? kLatest : log_.state().shard(shard).archived_through};
  const Result<ParityWork> work = co_await Plan(shard);
  if (!work.ok()) co_return std::nullopt;
  for (const ObjectId& pack : work->without_parity)
    survey.packs_without_parity.insert(ObjectName(shard, pack));
  co_return survey;
}

// While the archive cannot tell, the block stays.
Task<> ParityWatch::Review(ChunkKey chunk, Surveys& surveys) {
  DiskCache& disk = tiers_.disk();
  const std::optional<Version> version = disk.VersionOf(chunk);
  if (!version) co_return;
  if (HasParity(chunk, *version)) co_return disk.NoteParity(chunk, *version);
  if (*version > log_.state().version) co_return;
  const auto array = log_.state().catalog->FindReadable(chunk);
  if (array == nullptr) co_return disk.Drop(chunk);
  const ShardId shard = array->layout->ShardOf(chunk);
  if (!surveys.contains(shard)) surveys.emplace(shard, co_await SurveyOf(shard));
  const std::optional<Survey>& survey = surveys.at(shard);
  if (!survey || *version > survey->settled) co_return;
  if (!survey->packs_without_parity.empty()) {
    const auto images = co_await tiers_.index().Find(survey->root, chunk);
    const auto lacks_parity = [&](const ArchivedImage& image) {
      return image.version == version && survey->packs_without_parity.contains(image.object);
    };
    if (!images.ok() || std::ranges::any_of(*images, lacks_parity)) co_return;
  }
  disk.NoteParity(chunk, *version);
}

}  // namespace upwell
