// Lays an update's images out in packs, and uploads those in sets, each with its parity.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "tiers/archive/archive_index.h"
#include "tiers/archive/object_writer.h"

namespace upwell {

// Images are gathered into batches. A batch is cut into as many packs as it takes to keep the
// parity near a seventh of the update. After a failure, the places that it gave mean nothing.
class PackWriter {
 public:
  struct Pack {
    PageRef listing;
    std::vector<ImageRow> rows;  // In the order in which they were added.
  };

  PackWriter(ArchiveIndex& index, ShardId shard, Version base_revision);

  // An empty block means all fill.
  void Add(ImageName image, Bytes block);
  std::int64_t gathered_bytes() const { return gathered_bytes_; }
  std::size_t gathered_count() const { return gathered_.size(); }

  // Ends the batch. About `more_images` will follow; if none, this also ends the set.
  std::vector<Pack> LayOut(std::size_t more_images);
  // Uploads the packs that have been laid out, and the parity of the sets that have ended. Each
  // task must be run, since a later one may wait for it.
  Task<Status> Flush();

  // The names of the objects that it has begun to upload.
  const std::vector<std::string>& flushed() const { return flushed_; }

 private:
  struct Set;
  struct Gathered {
    ImageName image;
    Bytes block;
  };
  struct Laid {
    std::string name;
    std::vector<Bytes> parts;
    std::shared_ptr<Set> set = nullptr;
    std::size_t member = 0;
  };

  std::int64_t ChoosePackBytes(std::size_t more_images);
  std::vector<std::span<const Gathered>> Cut(std::int64_t most_bytes) const;
  Pack Lay(std::span<const Gathered> images);
  void EndSet();
  Task<Status> Store(std::vector<Laid> packs, std::vector<std::shared_ptr<Set>> ended);
  Task<Status> AddToParity(const Laid& pack);
  Task<Status> StoreParity(Set& set);

  ArchiveIndex& index_;
  const ShardId shard_;
  ObjectWriter object_;
  std::vector<Gathered> gathered_;
  std::int64_t gathered_bytes_ = 0;
  std::int64_t laid_bytes_ = 0;
  std::vector<Laid> laid_;
  std::shared_ptr<Set> open_;
  std::vector<std::shared_ptr<Set>> ended_;
  std::optional<Semaphore::Permit> parity_room_;  // Lets a set stay open from batch to batch.
  std::vector<std::string> flushed_;
};

// Fills in the checksum of the sum, and uploads both.
Task<Status> UploadParity(PageStore& pages, std::string name, ParityHeader header,
                          std::vector<Bytes> sum);

}  // namespace upwell
