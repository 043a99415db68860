// Keeps each pack of an owner's shards in a whole set, and stores damaged packs again.
#pragma once

#include <map>
#include <set>
#include <string>

#include "base/counters.h"
#include "node/common/options.h"
#include "node/replica/log_view.h"
#include "node/writeback/parity_watch.h"
#include "node/writeback/root_writer.h"
#include "tiers/archive/stored_sets.h"
#include "tiers/tier_manager.h"

namespace upwell {

// Write-back stores new packs with their parity. This makes the other sets: for packs that an older
// release wrote or whose parity is lost, and in place of sets that are partly dead or too small.
// The collector deletes a set once it sees the new one. Nothing else ever does.
class ParityKeeper {
 public:
  ParityKeeper(const LogView& log, const NodeOptions& options, RootWriter& roots,
               Counters& counters, TierManager& tiers);

  Task<> Run();

  // Whether some of its shards may have packs without parity that it has yet to read. Fails while
  // it cannot go on with one of those, which it then tries again at once.
  Result<bool> IsCatchingUp();

  ParityWatch& watch() { return watch_; }

  // Rebuilds the pack from its set, and stores it again. Fails with kDataLoss if no set can give
  // it.
  Task<Status> Mend(std::string pack);

  // Reads all objects of the shard's sets, and mends those that are bad. Gives the packs that are
  // sound now.
  Task<Result<std::set<std::string>>> Scrub(ShardId shard, ReadPace pace);

  // Damaged packs that it could not mend, though a cache may have their images. Whoever looks into
  // one takes it out.
  std::set<std::pair<ShardId, std::string>>& beyond_repair() { return beyond_repair_; }

 private:
  struct Shard {
    MonotonicTime due = MonotonicTime::min();  // For a look.
    ParityWork work;
    bool has_looked = false;
    std::int64_t lacking_count = 0;
    std::int64_t unread_count = 0;  // Those of them that are not known to be damaged.
    Status look_trouble;
    Status work_trouble;
    bool has_warned = false;
    bool frees_now = false;    // Its work was planned for all the roots that the collector keeps.
    bool lacked_room = false;  // For a set, since the last look.
    std::map<ObjectId, MonotonicTime> unsound;  // Packs that are left out of sets until then.
  };

  bool MustWait(const NewSet& set) const;
  Task<> MendWhatReadsMeet();
  Task<Status> Rebuild(std::string pack);
  Task<Result<ParityWork>> Plan(ShardId shard);
  Task<Status> Look(ShardId shard);
  Task<Status> StoreNextSet(ShardId shard);
  Task<Result<std::vector<ObjectId>>> Store(ShardId shard, std::vector<StoredPack> packs,
                                            std::uint32_t generation, bool may_use_reserve = false);
  Task<Status> ScrubSet(ShardId shard, SetName set, const ReadPace& pace,
                        std::set<std::string>& sound);
  void UpdateGauge();

  const LogView& log_;
  const NodeOptions& options_;
  RootWriter& roots_;
  GuardedArchive& archive_;
  TierManager& tiers_;
  ParityWatch watch_;
  std::int64_t& repaired_packs_;
  std::int64_t& repaired_parity_;
  std::int64_t& packs_without_parity_now_;
  std::map<ShardId, Shard> shards_;
  std::set<ShardId>& woken_;
  std::set<std::pair<ShardId, std::string>> beyond_repair_;
  Semaphore rebuilding_{1};  // One pack at a time, for its memory.
  SingleFlight<std::string, Status> mending_;
};

}  // namespace upwell
