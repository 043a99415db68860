// Copies the objects of a shard from one archive to another, and checks every block that is needed.
#pragma once

#include <set>
#include <string>

#include "tiers/archive/inventory.h"
#include "tiers/archive/parity_reader.h"

namespace upwell {

using ObjectSizes = std::map<std::string, std::int64_t>;  // By name.
Task<Result<ObjectSizes>> SizesIn(Archive& archive, std::string_view folder);

struct Copied {
  std::int64_t object_count = 0;
  std::int64_t size_bytes = 0;
  std::int64_t copied_bytes = 0;         // Those that the destination lacked.
  std::vector<std::string> damage = {};  // What neither the archive nor the destination has whole.
};

class ShardCopier {
 public:
  struct Rules {
    // Trusts an object that is in the destination with the right size. It then reads only those
    // leaves of the index that are no older than the oldest object that is lacking.
    bool quick = false;
    bool keep_damaged = false;
  };

  // `memory` bounds the bytes of the objects on their way.
  ShardCopier(Runtime& runtime, Archive& source, Archive& destination, Semaphore& memory,
              Rules rules);

  // Adds the shard's objects, and any damage, to `copied`. Where a set of the source holds packs
  // that nothing needs, the destination gets one of its own.
  Task<Status> Copy(ShardRoot root, Copied& copied);

  // Deletes the destination's objects that only earlier roots need, but for the `kept` ones.
  Task<Status> Prune(ShardRoot root, std::vector<ShardRoot> kept);
  // The same for a root that the destination had no room for. It also deletes what earlier backups
  // that failed have left, unless this root needs it.
  Task<Status> MakeRoomFor(ShardRoot root, std::vector<ShardRoot> kept);

  // Those of recoveries before `root`, which an operator has deleted from the source.
  Task<Status> RemoveReleasedHolds(ShardRoot root);

 private:
  Task<Result<Inventory>> ListBlocks(const ShardRoot& root, const ObjectSizes& originals,
                                     const ObjectSizes& copies, std::set<ObjectId>& packs);
  Task<Status> GiveParity(ShardId shard, const std::set<ObjectId>& packs,
                          const ObjectSizes& originals, ObjectSizes& copies);
  Task<Result<bool>> CopyParity(ShardId shard, SetName set, std::int64_t size_bytes);
  Task<Status> CopyObject(ShardId shard, ObjectId object, const std::vector<SealedBlock>& blocks,
                          const ObjectSizes& originals, ObjectSizes& copies, Copied& copied);
  struct Contents {
    Bytes bytes;         // What could be read. Empty if the object is missing.
    bool sound = false;  // They hold all of the blocks.
  };
  Task<Result<Contents>> Read(Archive& archive, const std::string& name, const ObjectSizes& sizes,
                              const std::vector<SealedBlock>& blocks);
  Task<Result<Contents>> ReadOriginal(ShardId shard, const std::string& name,
                                      const ObjectSizes& originals,
                                      const std::vector<SealedBlock>& blocks);
  Task<Status> Collect(ShardRoot root, std::vector<ShardRoot> kept, Freeing freeing,
                       WantedObjects wanted);
  Task<Status> RemoveDamagedParity(ShardId shard, const ObjectSizes& copies);
  Task<Status> StoreSets(ShardId shard, const ParityWork& work, bool replacing);

  Runtime& runtime_;
  Archive& source_;
  Archive& destination_;
  const bool quick_;
  const bool keep_damaged_;
  Counters counters_;
  PageStore source_pages_;
  ParityReader source_parity_;
  ArchiveIndex destination_index_;
  Semaphore& memory_;
  std::set<std::string> checked_;  // In the destination, during this copy.
};

}  // namespace upwell
