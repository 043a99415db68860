// Copies the objects of a shard from one archive to another, and checks every block that is needed.
#pragma once

#include <set>
#include <string>

#include "recovery/backup.h"
#include "recovery/moment_needs.h"
#include "tiers/archive/inventory.h"
#include "tiers/archive/parity_reader.h"

namespace upwell {

using ObjectSizes = std::map<std::string, std::int64_t>;  // By name.
Task<Result<ObjectSizes>> SizesIn(Archive& archive, std::string_view folder);

class ShardCopier {
 public:
  ShardCopier(Runtime& runtime, Archive& source, Archive& destination,
              const BackupOptions& options);

  // Adds the shard's objects, and any damage, to `backup`. The destination gets sets of its own,
  // since the source's may hold packs that nothing needs.
  Task<Status> Copy(ShardRoot root, Backup& backup);

  // Deletes the destination's objects that only earlier roots need, but for the `kept` ones.
  Task<Status> Prune(ShardRoot root, std::vector<ShardRoot> kept);
  // The same for a root that the destination had no room for. It also deletes what earlier backups
  // that failed have left, unless this root needs it.
  Task<Status> MakeRoomFor(ShardRoot root, std::vector<ShardRoot> kept);

  std::int64_t copied_bytes() const { return copied_bytes_; }

 private:
  Task<Status> CopyObject(ShardId shard, ObjectId object, const std::vector<SealedBlock>& blocks,
                          const ObjectSizes& originals, const ObjectSizes& copies, Backup& backup);
  struct Contents {
    Bytes bytes;                 // What could be read. Empty if the object is missing.
    bool sound = false;          // They hold all of the blocks.
    bool is_complete = false;    // They were read in one piece, and are as many as are listed.
    bool is_whole_pack = false;  // They are known to be one.
  };
  Task<Result<Contents>> Read(Archive& archive, const std::string& name, const ObjectSizes& sizes,
                              const std::vector<SealedBlock>& blocks);
  Task<Result<Contents>> ReadOriginal(ShardId shard, const std::string& name,
                                      const ObjectSizes& originals,
                                      const std::vector<SealedBlock>& blocks);
  Task<Result<bool>> MayReplaceUnseen(ShardId shard, ObjectId object,
                                      std::span<const SealedBlock> blocks, Contents contents);
  Task<Status> Collect(ShardRoot root, std::vector<ShardRoot> kept, Freeing freeing,
                       WantedObjects wanted);
  Task<Status> ReplaceDamagedParity(ShardId shard, const ObjectSizes& copies);
  Task<Status> StoreSets(ShardId shard, const ParityWork& work, bool replacing);
  Task<Status> Store(const std::string& name, Bytes object);

  Runtime& runtime_;
  Archive& source_;
  Archive& destination_;
  const bool quick_;
  const bool keep_damaged_;
  Counters counters_;
  PageStore source_pages_;
  ParityReader source_parity_;
  ArchiveIndex destination_index_;
  MomentNeeds moment_needs_{destination_index_.pages()};
  Semaphore memory_;
  std::set<std::string> checked_;  // In the destination, during this backup.
  std::int64_t copied_bytes_ = 0;
};

}  // namespace upwell
