#include "tiers/archive/pack_writer.h"

namespace upwell {
namespace {

// Packs end between blocks. Without this slack, a batch would end in one more pack, a tiny one.
constexpr std::int64_t kPackSlackDivisor = 32;

}  // namespace

struct PackWriter::Set {
  explicit Set(Runtime& runtime) : sum(runtime) {}

  ParityHeader header;
  XorSum sum;
  std::size_t summed_count = 0;
  Signal summed;
};

PackWriter::PackWriter(ArchiveIndex& index, ShardId shard, Version base_revision)
    : index_(index), shard_(shard), object_(index.pages(), shard, base_revision) {}

void PackWriter::Add(ImageName image, Bytes block) {
  gathered_bytes_ += SizeOf(block);
  gathered_.push_back({image, std::move(block)});
}

std::vector<PackWriter::Pack> PackWriter::LayOut(std::size_t more_images) {
  std::vector<Pack> packs;
  if (!gathered_.empty()) {
    std::int64_t most_bytes = ChoosePackBytes(more_images);
    while (Cut(most_bytes).size() > kMaxSetPacks) most_bytes += most_bytes / kPackSlackDivisor + 1;
    const std::vector<std::span<const Gathered>> cuts = Cut(most_bytes);
    if (open_ && open_->header.members.size() + cuts.size() > kMaxSetPacks) EndSet();
    for (const std::span<const Gathered> images : cuts) packs.push_back(Lay(images));
    gathered_.clear();
    laid_bytes_ += std::exchange(gathered_bytes_, 0);
  }
  if (more_images == 0 || !parity_room_) EndSet();
  return packs;
}

// A set that stays open holds its sum in memory. Without room for that, each batch is a set.
std::int64_t PackWriter::ChoosePackBytes(std::size_t more_images) {
  const ParityOptions& parity = index_.parity();
  if (!parity.enabled || gathered_bytes_ == 0) return gathered_bytes_;
  const std::int64_t more_bytes =
      gathered_bytes_ / std::ssize(gathered_) * static_cast<std::int64_t>(more_images);
  const std::int64_t whole_bytes = laid_bytes_ + gathered_bytes_ + more_bytes;
  if (more_images > 0 && !parity_room_) {
    parity_room_ =
        index_.open_sets().TryAcquire(std::min(gathered_bytes_, whole_bytes / kUsualSetPacks));
  }
  const std::int64_t set_bytes = parity_room_ ? whole_bytes : gathered_bytes_;
  const std::int64_t count = std::min((kUsualSetPacks * gathered_bytes_ - 1) / set_bytes + 1,
                                      gathered_bytes_ / parity.least_pack_bytes);
  const std::int64_t even_bytes = gathered_bytes_ / std::max<std::int64_t>(count, 1);
  return even_bytes + even_bytes / kPackSlackDivisor;
}

std::vector<std::span<const PackWriter::Gathered>> PackWriter::Cut(std::int64_t most_bytes) const {
  std::vector<std::span<const Gathered>> cuts;
  auto first = gathered_.begin();
  std::int64_t bytes = 0;
  for (auto next = first; next != gathered_.end(); bytes += SizeOf(next++->block)) {
    if (bytes == 0 || next->block.empty() || bytes + SizeOf(next->block) <= most_bytes) continue;
    cuts.emplace_back(std::exchange(first, next), next);
    bytes = 0;
  }
  cuts.emplace_back(first, gathered_.end());
  return cuts;
}

// The blocks are followed by the list by which compaction and recovery find them.
PackWriter::Pack PackWriter::Lay(std::span<const Gathered> images) {
  Pack pack;
  std::vector<ImageName> names;
  for (const auto& [image, block] : images) {
    pack.rows.push_back(
        {image.chunk, image.version, block.empty() ? BlockPlace() : object_.Append(block)});
    names.push_back(image);
  }
  std::ranges::sort(names);
  names.erase(std::ranges::unique(names).begin(), names.end());
  pack.listing = object_.AppendPage<ImageName>(names, 0, /*twin=*/nullptr);
  object_.Append(Bytes::Copy(BytesOf(pack.listing)));
  const SetMember member{pack.listing.place.object,
                         static_cast<std::uint32_t>(object_.size_bytes())};
  Laid& laid = laid_.emplace_back(Laid{ObjectName(shard_, member.pack), object_.Take()});
  // No root needs a pack without blocks.
  if (!index_.parity().enabled || pack.listing.place.offset == 0) return pack;
  if (!open_) open_ = std::make_shared<Set>(index_.pages().runtime());
  laid.set = open_;
  laid.member = open_->header.members.size();
  open_->header.members.push_back(member);
  return pack;
}

void PackWriter::EndSet() {
  if (open_) ended_.push_back(std::exchange(open_, nullptr));
}

Task<Status> PackWriter::Flush() {
  for (const Laid& pack : laid_) flushed_.push_back(pack.name);
  for (const auto& set : ended_) flushed_.push_back(ParityName(shard_, set->header.Name(0)));
  return Store(std::exchange(laid_, {}), std::exchange(ended_, {}));
}

// All at once, so that parity costs no round trip.
Task<Status> PackWriter::Store(std::vector<Laid> packs, std::vector<std::shared_ptr<Set>> ended) {
  std::vector<Task<Status>> tasks;
  for (const Laid& pack : packs) {
    tasks.push_back(index_.pages().Upload(pack.name, pack.parts));
    if (pack.set) tasks.push_back(AddToParity(pack));
  }
  for (const auto& set : ended) tasks.push_back(StoreParity(*set));
  for (const Status& status : co_await WhenAll(std::move(tasks))) UPWELL_CO_TRY(status);
  co_return Status();
}

Task<Status> PackWriter::AddToParity(const Laid& pack) {
  Set& set = *pack.set;
  const std::uint64_t checksum = co_await ChecksumOfParts(index_.pages().runtime(), pack.parts);
  set.header.members[pack.member].checksum = checksum;
  co_await set.sum.Add(pack.parts);
  ++set.summed_count;
  set.summed.NotifyAll();
  co_return Status();
}

Task<Status> PackWriter::StoreParity(Set& set) {
  while (set.summed_count < set.header.members.size()) co_await set.summed.Wait();
  co_return co_await UploadParity(index_.pages(), ParityName(shard_, set.header.Name(0)),
                                  set.header, set.sum.parts());
}

Task<Status> UploadParity(PageStore& pages, std::string name, ParityHeader header,
                          std::vector<Bytes> sum) {
  header.sum_checksum = co_await ChecksumOfParts(pages.runtime(), sum);
  sum.insert(sum.begin(), EncodeParityHeader(header));
  UPWELL_CO_TRY(co_await pages.Upload(std::move(name), std::move(sum)));
  pages.CountParity(ParityHeaderBytes(header.members.size()) + header.sum_bytes());
  co_return Status();
}

}  // namespace upwell
