#include "tiers/archive/parity_reader.h"

#include "tiers/common/block.h"
#include "tiers/common/compute.h"
#include "tiers/common/loss.h"

namespace upwell {
namespace {

constexpr Duration kRangeRequestTimeout = 60s;
constexpr std::size_t kRangeRequestsAtOnce = 4;
constexpr std::size_t kMaxRememberedPacks = 1024;  // Past it, all are forgotten.
// Reads of a pack that is lost for good cause no more listings than this.
constexpr Duration kListingLasts = 5s;

Task<Result<Bytes>> RequestRange(Archive& archive, std::string name, std::int64_t offset,
                                 std::int64_t size_bytes) {
  const auto bytes =
      co_await Within(Now() + kRangeRequestTimeout, archive.Get(name, offset, size_bytes));
  if (!bytes) co_return Error(Code::kUnavailable, "the archive does not answer");
  if (!bytes->ok() || SizeOf(**bytes) == size_bytes) co_return *bytes;
  co_return Error(Code::kDataLoss, "the archive's object {} is cut short", name);
}

// The XOR of that range of all objects of the set but `pack`.
Task<Result<Bytes>> SumOfOthers(Runtime& runtime, Archive& archive, ShardId shard, SetName set,
                                ParityHeader header, BlockPlace range) {
  XorSum sum(runtime);
  const auto add = [&](std::size_t i) -> Task<Status> {
    const SetMember& member = header.members[i];
    const bool is_parity = member.pack == range.object;  // It takes the lost pack's turn.
    const std::int64_t size_bytes =
        std::min<std::int64_t>(range.size_bytes, std::int64_t{member.size_bytes} - range.offset);
    if (size_bytes <= 0) co_return Status();
    const std::string name = is_parity ? ParityName(shard, set) : ObjectName(shard, member.pack);
    const std::int64_t start = is_parity ? ParityHeaderBytes(set.nonces.size()) : 0;
    UPWELL_CO_LET(bytes, co_await ReadRange(archive, name, start + range.offset, size_bytes));
    co_await sum.Add(std::vector(1, bytes));
    co_return Status();
  };
  const std::size_t width = range.size_bytes <= kRangeRequestBytes ? kRangeRequestsAtOnce : 1;
  UPWELL_CO_TRY(co_await ForEach(header.members.size(), width, add));
  co_return sum.parts().empty() ? Bytes() : sum.parts().front();
}

}  // namespace

Task<Result<Bytes>> ReadRange(Archive& archive, std::string name, std::int64_t offset,
                              std::int64_t size_bytes) {
  if (size_bytes == 0) co_return Bytes();
  if (size_bytes <= kRangeRequestBytes)
    co_return co_await RequestRange(archive, name, offset, size_bytes);
  const Bytes whole = Bytes::Allocate(size_bytes);
  const auto read = [&](std::size_t i) -> Task<Status> {
    const std::int64_t start = static_cast<std::int64_t>(i) * kRangeRequestBytes;
    UPWELL_CO_LET(part, co_await RequestRange(archive, name, offset + start,
                                              std::min(kRangeRequestBytes, size_bytes - start)));
    std::copy_n(part.data(), part.size(), whole.mutable_data() + start);
    co_return Status();
  };
  UPWELL_CO_TRY(
      co_await ForEach((size_bytes - 1) / kRangeRequestBytes + 1, kRangeRequestsAtOnce, read));
  co_return whole;
}

Task<Result<ParityHeader>> ReadParityHeader(Archive& archive, ShardId shard, SetName set) {
  co_return co_await ReadTwiceIfDamaged([&]() -> Task<Result<ParityHeader>> {
    UPWELL_CO_LET(bytes, co_await ReadRange(archive, ParityName(shard, set), 0,
                                            ParityHeaderBytes(set.nonces.size())));
    co_return DecodeParityHeader(set, bytes.span());
  });
}

ParityReader::ParityReader(Runtime& runtime, Archive& archive,
                           std::function<Task<Listing>(std::string)> list)
    : runtime_(runtime),
      archive_(archive),
      list_(list ? std::move(list) : std::bind_front(&Archive::List, &archive)) {}

Task<Result<Bytes>> ParityReader::RebuildBlock(ArchivedImage image) {
  const auto attempt = [&](ShardId shard, ObjectId pack, SetName set) -> Task<Result<Bytes>> {
    UPWELL_CO_LET(header, co_await ReadParityHeader(archive_, shard, set));
    const BlockPlace range{pack, static_cast<std::uint32_t>(image.offset),
                           static_cast<std::uint32_t>(image.size_bytes)};
    UPWELL_CO_LET(block, co_await SumOfOthers(runtime_, archive_, shard, set, header, range));
    auto check = [block, seal = ImageSeal(image.chunk, image.version)] {
      return VerifyBlock(block, seal);
    };
    UPWELL_CO_TRY(co_await Compute(runtime_, image.size_bytes, std::move(check)));
    co_return block;
  };
  co_return co_await TryEachSet(image.object, attempt);
}

Task<Result<Bytes>> ParityReader::RebuildPack(std::string pack) {
  const auto attempt = [&](ShardId shard, ObjectId id, SetName set) -> Task<Result<Bytes>> {
    UPWELL_CO_LET(header, co_await ReadParityHeader(archive_, shard, set));
    const auto member = std::ranges::find(header.members, id, &SetMember::pack);
    if (member == header.members.end()) co_return Error(Code::kDataLoss, "it is of another set");
    const BlockPlace range{id, 0, member->size_bytes};
    UPWELL_CO_LET(bytes, co_await SumOfOthers(runtime_, archive_, shard, set, header, range));
    const std::uint64_t checksum = co_await ChecksumOfParts(runtime_, std::vector(1, bytes));
    if (checksum == member->checksum) co_return bytes;
    co_return Error(Code::kDataLoss, "another object of its set is damaged too");
  };
  co_return co_await TryEachSet(std::move(pack), attempt);
}

// A set may be replaced at any moment, so all is lost only once a listing shows none that is new.
Task<Result<Bytes>> ParityReader::TryEachSet(std::string name, Attempt attempt) {
  Status failure(Code::kDataLoss, "it has no parity");
  const std::optional<std::pair<ShardId, ObjectId>> parsed = ParseObjectName(name);
  if (!parsed) co_return failure;
  const auto [shard, pack] = *parsed;
  std::vector<SetName> sets;
  if (const auto known = found_.find(name); known != found_.end()) {
    sets = known->second.sets;
    if (sets.empty() && Now() < known->second.at + kListingLasts) co_return failure;
  }
  for (std::set<std::string> tried;;) {
    for (const SetName& set : sets) {
      if (!tried.insert(ParityName(shard, set)).second) continue;
      Result<Bytes> bytes = co_await ReadTwiceIfDamaged([&] { return attempt(shard, pack, set); });
      if (bytes.ok()) co_return bytes;
      if (IsLoss(failure.code())) failure = bytes.status();
    }
    UPWELL_CO_LET(listed, co_await FindSets(shard, pack));
    if (found_.size() >= kMaxRememberedPacks) found_.clear();
    found_[name] = {listed, Now()};
    sets = std::move(listed);
    std::erase_if(sets, [&](const SetName& set) { return tried.contains(ParityName(shard, set)); });
    if (sets.empty()) break;
  }
  co_return IsLoss(failure.code()) ? Status(Code::kDataLoss, failure.message()) : failure;
}

Task<Result<std::vector<SetName>>> ParityReader::FindSets(ShardId shard, ObjectId pack) {
  const auto list = [this, shard] { return list_(ShardFolder(shard)); };
  const Listing entries = co_await listings_.Run(shard, list);
  if (!entries.ok()) co_return Status(Code::kUnavailable, entries.status().message());
  std::vector<SetName> sets;
  for (const ObjectEntry& entry : *entries) {
    const std::optional<SetName> set = ParseParityName(shard, entry.name);
    if (set && set->Has(pack)) sets.push_back(*set);
  }
  co_return sets;
}

}  // namespace upwell
