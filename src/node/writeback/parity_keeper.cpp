#include "node/writeback/parity_keeper.h"

#include <spdlog/spdlog.h>

#include "tiers/common/loss.h"

namespace upwell {
namespace {

// After a failure, it waits this many upkeep periods, and so many times as long as the try took.
constexpr int kPeriodsAfterFailure = 5;
constexpr int kRestsPerFailure = 10;
// Someone may restore a damaged pack at any time.
constexpr Duration kUnsoundPackRest = 10min;

}  // namespace

ParityKeeper::ParityKeeper(const LogView& log, const NodeOptions& options, RootWriter& roots,
                           Counters& counters, TierManager& tiers)
    : log_(log),
      options_(options),
      roots_(roots),
      archive_(roots.archive()),
      tiers_(tiers),
      watch_(log, options, tiers),
      repaired_packs_(counters["repaired_packs"]),
      repaired_parity_(counters["repaired_parity"]),
      packs_without_parity_now_(counters["packs_without_parity_now"]),
      woken_(tiers.index().shards_that_want_sets()) {}

// Each round makes one set for each shard, so the first has counted the packs of all.
Task<> ParityKeeper::Run() {
  if (!options_.limits.parity.enabled) co_return;
  Scope scope;
  scope.Spawn(watch_.Run());
  scope.Spawn(MendWhatReadsMeet());
  for (bool busy = false;;) {
    if (!std::exchange(busy, false)) co_await Sleep(options_.upkeep_period / 2);
    std::erase_if(shards_, [this](const auto& shard) { return !log_.Owns(shard.first); });
    UpdateGauge();
    for (const ShardId id : log_.SeatedShards()) {
      if (!log_.Owns(id)) continue;
      Shard& shard = shards_[id];
      const bool looks = shard.work.sets.empty();
      if (looks && Now() < shard.due && !woken_.contains(id)) continue;
      if (!looks && MustWait(shard.work.sets.back())) {
        shard.work = {};  // The collector asks again after the next recovery point.
        continue;
      }
      const MonotonicTime began = Now();
      const Version revision = log_.RootOf(id).revision;
      const Status status = co_await (looks ? Look(id) : StoreNextSet(id));
      (looks ? shard.look_trouble : shard.work_trouble) = status;
      // No pack can be told from another until the index has been rebuilt.
      if (status.code() == Code::kDataLoss && looks && log_.RootOf(id).revision == revision)
        shard.has_looked = true;
      if (!status.ok()) {
        if (!looks && !std::exchange(shard.has_warned, true))
          spdlog::warn("cannot store parity for shard {}: {}", Raw(id), status.message());
        // A later set may be the one that frees room.
        const bool goes_on = !looks && status.code() == Code::kNoSpace;
        shard.lacked_room |= goes_on;
        if (goes_on) shard.work.sets.pop_back();
        std::erase_if(shard.work.sets, [goes_on](const NewSet& set) {
          return !goes_on || set.reason != NewSet::Reason::kFrees;
        });
        shard.due = Now() + kPeriodsAfterFailure * options_.upkeep_period +
                    kRestsPerFailure * (Now() - began);
      }
      UpdateGauge();
      busy |= !shard.work.sets.empty();
      // While others use the archive, it works half of the time.
      if (!looks) co_await archive_.AwaitIdle(Now() + (Now() - began));
    }
  }
}

// Joining only saves room, so write-back has the archive first.
bool ParityKeeper::MustWait(const NewSet& set) const {
  return set.reason == NewSet::Reason::kJoins &&
         std::ranges::any_of(log_.SeatedShards(), [this](ShardId shard) {
           return log_.Owns(shard) && log_.machine().BehindCheckpoint(shard);
         });
}

Result<bool> ParityKeeper::IsCatchingUp() {
  if (!options_.limits.parity.enabled) return false;
  bool is_behind = !beyond_repair_.empty();
  Status trouble;
  for (const ShardId id : log_.SeatedShards()) {
    if (!log_.Owns(id)) continue;
    const Shard& shard = shards_[id];
    if (shard.has_looked && shard.unread_count == 0) continue;
    is_behind = true;
    const Status& own = shard.look_trouble.ok() ? shard.work_trouble : shard.look_trouble;
    if (own.ok()) continue;
    woken_.insert(id);
    trouble = Error(Code::kUnavailable,
                    "the cache may have the only sound copy of a chunk until all packs of shard {} "
                    "have parity: {}",
                    Raw(id), own.message());
  }
  UPWELL_TRY(trouble);
  return is_behind;
}

void ParityKeeper::UpdateGauge() {
  packs_without_parity_now_ = 0;
  for (const auto& [id, shard] : shards_) packs_without_parity_now_ += shard.lacking_count;
}

// A smaller set frees room at once only if it also has what the recovery point needs.
Task<Result<ParityWork>> ParityKeeper::Plan(ShardId id) {
  const bool is_short = shards_.at(id).lacked_room || co_await roots_.room().IsShort();
  const auto earlier = roots_.point_roots().find(id);
  shards_.at(id).frees_now = is_short && earlier != roots_.point_roots().end();
  if (shards_.at(id).frees_now) co_return co_await watch_.Plan(id, earlier->second, Freeing::kAll);
  if (log_.RootOf(id).pointer.empty()) co_return ParityWork();
  co_return co_await watch_.Plan(id);
}

Task<Status> ParityKeeper::Look(ShardId id) {
  Shard& shard = shards_.at(id);
  woken_.erase(id);
  Result<ParityWork> work = co_await Plan(id);
  shard.lacked_room = false;
  UPWELL_CO_TRY(work);
  std::erase_if(shard.unsound, [](const auto& pack) { return pack.second <= Now(); });
  bool mended = false;
  for (const ObjectId& pack : work->missing) {
    if (shard.unsound.contains(pack)) continue;
    const Status status = co_await Mend(ObjectName(id, pack));
    if (!status.ok()) shard.unsound[pack] = Now() + kUnsoundPackRest;
    mended |= status.ok();
  }
  if (mended) {
    woken_.insert(id);
    co_return Status();
  }
  shard.lacking_count = shard.unread_count = 0;
  for (NewSet& set : work->sets) {
    if (!set.replaces()) shard.lacking_count += std::ssize(set.packs);
    const auto is_unsound = [&](const StoredPack& pack) { return shard.unsound.contains(pack.id); };
    std::erase_if(set.packs, is_unsound);
    if (!set.replaces()) shard.unread_count += std::ssize(set.packs);
  }
  shard.has_looked = true;
  std::erase_if(work->sets, [](const NewSet& set) { return set.packs.empty(); });
  std::ranges::reverse(work->sets);
  shard.work = *std::move(work);
  shard.due = shard.unsound.empty() ? kNever : Now() + kUnsoundPackRest;
  co_return Status();
}

Task<Status> ParityKeeper::StoreNextSet(ShardId id) {
  Shard& shard = shards_.at(id);
  const NewSet set = shard.work.sets.back();
  const bool frees = shard.frees_now && set.reason == NewSet::Reason::kFrees;
  UPWELL_CO_LET(unsound, co_await Store(id, set.packs, shard.work.generation, frees));
  if (!set.replaces()) shard.lacking_count -= std::ssize(set.packs) - std::ssize(unsound);
  for (const ObjectId& pack : unsound) {
    woken_.insert(id);
    const std::string name = ObjectName(id, pack);
    if ((co_await Mend(name)).ok()) continue;
    shard.unsound[pack] = Now() + kUnsoundPackRest;
    beyond_repair_.emplace(id, name);
  }
  if (!set.replaces()) shard.unread_count -= std::ssize(set.packs);
  shard.work.sets.pop_back();
  co_return Status();
}

Task<Result<std::vector<ObjectId>>> ParityKeeper::Store(ShardId shard,
                                                        std::vector<StoredPack> packs,
                                                        std::uint32_t generation,
                                                        bool may_use_reserve) {
  const std::int64_t largest = std::ranges::max(packs, {}, &StoredPack::size_bytes).size_bytes;
  if (!may_use_reserve) UPWELL_CO_TRY(co_await roots_.room().CheckReserve(largest));
  const auto memory = co_await tiers_.memory().Reserve(MemoryUse::kWriteBack, 3 * largest);
  // A full archive has no room to mend a pack until its set has been replaced.
  auto unsound = co_await StoreSet(tiers_.index().pages(), shard, std::move(packs), generation,
                                   may_use_reserve ? &tiers_.damaged_packs() : nullptr);
  if (unsound.ok()) tiers_.index().shards_with_new_sets().insert(shard);
  co_return unsound;
}

// Reads go on through the parity meanwhile. What cannot be mended now is left to the next read that
// meets it, and to the scrub.
Task<> ParityKeeper::MendWhatReadsMeet() {
  for (std::set<std::string>& packs = tiers_.damaged_packs();;) {
    co_await Sleep(options_.upkeep_period / 2);
    for (const std::string& pack : std::set(packs)) {
      const MonotonicTime began = Now();
      const Status status = co_await Mend(pack);
      if (status.ok() || IsLoss(status.code())) packs.erase(pack);
      if (status.ok()) continue;
      if (const auto parsed = ParseObjectName(pack)) beyond_repair_.emplace(parsed->first, pack);
      co_await Sleep(kPeriodsAfterFailure * options_.upkeep_period +
                     kRestsPerFailure * (Now() - began));
    }
  }
}

Task<Status> ParityKeeper::Mend(std::string pack) {
  if (!options_.limits.parity.enabled) co_return Error(Code::kDataLoss, "{} has no parity", pack);
  const auto rebuild = [this, pack] { return Rebuild(pack); };
  co_return co_await mending_.Run(pack, rebuild);
}

Task<Status> ParityKeeper::Rebuild(std::string pack) {
  const auto turn = co_await rebuilding_.Acquire();
  UPWELL_CO_LET(bytes, co_await tiers_.parity().RebuildPack(pack));
  UPWELL_CO_TRY(co_await tiers_.index().pages().Upload(pack, std::vector(1, bytes)));
  spdlog::warn("the archive's object {} was missing or damaged; rebuilt it from its parity", pack);
  tiers_.damaged_packs().erase(pack);
  ++repaired_packs_;
  co_return Status();
}

Task<Result<std::set<std::string>>> ParityKeeper::Scrub(ShardId shard, ReadPace pace) {
  std::set<std::string> sound;
  if (!options_.limits.parity.enabled) co_return sound;
  const ShardRoot root = log_.RootOf(shard);
  UPWELL_CO_LET(entries, co_await archive_.ListToRead(ShardFolder(shard)));
  Status unchecked;
  for (const ObjectEntry& entry : entries) {
    const std::optional<SetName> set = ParseParityName(shard, entry.name);
    // Later ones may still be on their way.
    if (!set || set->revision >= root.revision || !log_.Owns(shard)) continue;
    if (const Status status = co_await ScrubSet(shard, *set, pace, sound); !status.ok())
      unchecked = status;
  }
  woken_.insert(shard);  // Only a look finds the parity that is missing.
  UPWELL_CO_TRY(unchecked);
  co_return sound;
}

Task<Status> ParityKeeper::ScrubSet(ShardId shard, SetName set, const ReadPace& pace,
                                    std::set<std::string>& sound) {
  PageStore& pages = tiers_.index().pages();
  const Result<ParityHeader> header = co_await CheckParity(pages, shard, set, pace);
  if (header.code() == Code::kNotFound) co_return Status();
  if (header.code() == Code::kDataLoss ||
      (!header.ok() && archive_.KeepsFailing(ParityName(shard, set)))) {
    UPWELL_CO_LET(entries, co_await archive_.List(ShardFolder(shard)));
    std::vector<StoredPack> packs;
    for (const ObjectEntry& entry : entries) {
      const std::optional<ObjectId> pack = ParseObjectName(shard, entry.name);
      if (pack && set.Has(*pack)) packs.push_back({*pack, entry.size_bytes});
    }
    if (packs.empty()) co_return Status();
    UPWELL_CO_TRY(co_await Store(shard, std::move(packs), set.generation + 1));
    spdlog::warn("{}; stored the set's parity again", header.status().message());
    ++repaired_parity_;
    co_return Status();
  }
  UPWELL_CO_TRY(header);
  for (const SetMember& member : header->members) {
    const std::string name = ObjectName(shard, member.pack);
    Status status = co_await CheckMember(pages, shard, member, pace);
    if (status.code() == Code::kUnavailable) co_await archive_.AwaitVerdict(name);
    if (IsLoss(status.code()) || archive_.KeepsFailing(name)) status = co_await Mend(name);
    if (!status.ok() && archive_.KeepsFailing(name)) {
      beyond_repair_.emplace(shard, name);
      continue;
    }
    if (status.ok()) sound.insert(name);
    if (!IsLoss(status.code())) UPWELL_CO_TRY(status);
  }
  co_return Status();
}

}  // namespace upwell
