// Gathers blocks into archive objects with new names.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/units.h"
#include "tiers/archive/page_store.h"

namespace upwell {

// Tasks may share it. After a failure, the places that it gave mean nothing.
class ObjectWriter {
 public:
  ObjectWriter(PageStore& pages, ShardId shard, Version base_revision);

  // Into the object being gathered.
  BlockPlace Append(Bytes block);

  // A page with a twin belongs to a tree, and is left in the cache for its readers.
  template <Stored Record>
  PageRef AppendPage(std::span<const Record> records, std::uint32_t height, ObjectWriter* twin) {
    return AppendPage(Bytes::Copy(std::as_bytes(records)), sizeof(Record), height, twin);
  }

  // Uploads the object, unless it is empty. Appends after this call go to the next.
  Task<Status> Flush();
  // The same, but it gives the object's parts, for the caller to upload.
  std::vector<Bytes> Take();

  std::int64_t size_bytes() const { return size_bytes_; }
  // The names of the objects that it has begun to upload.
  const std::vector<std::string>& flushed() const { return flushed_; }

 private:
  PageRef AppendPage(Bytes page, std::int64_t record_bytes, std::uint32_t height,
                     ObjectWriter* twin);

  PageStore& pages_;
  ShardId shard_;
  ObjectId object_;
  std::vector<Bytes> blocks_;
  std::vector<std::string> flushed_;
  std::int64_t size_bytes_ = 0;
};

// Objects that hold the same index pages. One live page keeps its whole object, so they are small.
struct PageObjects {
  PageObjects(PageStore& pages, ShardId shard, Version base_revision)
      : first(pages, shard, base_revision), second(pages, shard, base_revision) {}

  bool full() const { return first.size_bytes() >= kMiB; }
  Task<Status> Flush();

  ObjectWriter first;
  ObjectWriter second;
};

}  // namespace upwell
