#include "tiers/archive/object_writer.h"

namespace upwell {

ObjectWriter::ObjectWriter(PageStore& pages, ShardId shard, Version base_revision)
    : pages_(pages), shard_(shard), object_{base_revision, pages.runtime().Random()} {}

BlockPlace ObjectWriter::Append(Bytes block) {
  const BlockPlace place{object_, static_cast<std::uint32_t>(size_bytes_),
                         static_cast<std::uint32_t>(block.size())};
  size_bytes_ += SizeOf(block);
  UPWELL_CHECK(size_bytes_ <= UINT32_MAX, "an object of {} bytes", size_bytes_);
  blocks_.push_back(std::move(block));
  return place;
}

PageRef ObjectWriter::AppendPage(Bytes page, std::int64_t record_bytes, std::uint32_t height,
                                 ObjectWriter* twin) {
  if (page.empty()) return {};
  const std::uint64_t seal = Checksum(page.span());
  const Bytes block = EncodePage(page, record_bytes, seal);
  const PageRef ref{.place = Append(block),
                    .twin = twin == nullptr ? BlockPlace() : twin->Append(block),
                    .seal = seal,
                    .count = static_cast<std::uint32_t>(SizeOf(page) / record_bytes),
                    .height = height};
  if (twin == nullptr) return ref;
  pages_.Keep(ref.place, std::move(page));
  if (pages_.copies() != nullptr) pages_.copies()->Store(shard_, ref, block);
  return ref;
}

Task<Status> ObjectWriter::Flush() {
  if (blocks_.empty()) return []() -> Task<Status> { co_return Status(); }();
  std::string name = flushed_.emplace_back(ObjectName(shard_, object_));
  return pages_.Upload(std::move(name), Take());
}

std::vector<Bytes> ObjectWriter::Take() {
  object_.nonce = pages_.runtime().Random();
  size_bytes_ = 0;
  return std::exchange(blocks_, {});
}

Task<Status> PageObjects::Flush() {
  return ForEach(2, 2, [this](std::size_t i) { return (i == 0 ? first : second).Flush(); });
}

}  // namespace upwell
