#include "node/write/dirty_chunks.h"

#include <absl/container/flat_hash_map.h>
#include <google/protobuf/io/coded_stream.h>

#include "base/check.h"
#include "base/sabotage.h"
#include "grid/cuts.h"

namespace upwell {
namespace {

constexpr std::size_t kMaxVarintBytes = 10;
// Listing goes on for about a millisecond, and then leaves requests a few rounds to themselves.
constexpr std::size_t kListedPerVisit = 8;
constexpr Duration kListingPause = 200us;

// Whether one of the pieces up to `through` is newer than the image.
bool IsOvertaken(const Image* image, std::span<const DirtyPiece> pieces, Version through) {
  const auto later = std::ranges::upper_bound(pieces, through, {}, &DirtyPiece::version);
  return image != nullptr && later != pieces.begin() &&
         image->version < std::prev(later)->version();
}

}  // namespace

DirtyPiece::DirtyPiece(Version version, const CommittedWrite::Part& part, std::uint32_t place) {
  std::array<std::uint8_t, kMaxVarintBytes * 3 * kMaxRank> box;
  std::uint8_t* next = box.data();
  for (const Range& range : part.box) {
    for (const std::int64_t number : {range.start, range.stop - range.start, range.step}) {
      next = google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(number, next);
    }
  }
  part_ = std::make_shared<const Part>(
      Part{version, part.array, part.id, part.number, place, {box.data(), next}});
}

Box DirtyPiece::BoxIn(const ChunkKey& chunk) const {
  google::protobuf::io::CodedInputStream in(
      reinterpret_cast<const std::uint8_t*>(part_->box.data()),
      static_cast<int>(part_->box.size()));
  const auto get = [&in] {
    std::uint64_t number = 0;
    in.ReadVarint64(&number);
    return static_cast<std::int64_t>(number);
  };
  Box box;
  while (box.rank() < array().layout->rank) {
    const std::int64_t start = get();
    box.push_back({start, start + get(), get()});
  }
  return CutOf(*array().layout, box, chunk);
}

std::int64_t DirtyPiece::BytesIn(const ChunkKey& chunk) const {
  return BoxIn(chunk).cell_count() * array().layout->cell_bytes();
}

// There is only fill beyond the shape at its commit, since a revert clears what it cuts off.
bool DirtyPiece::Covers(const ChunkKey& chunk) const {
  return BoxIn(chunk).cell_count() == array().InsideOf(chunk).cell_count();
}

void DirtyChunks::OnRecord(const AppliedRecord& applied) {
  const pb::Record& record = applied.record;
  if (!applied.outcome.status.ok()) return;
  if (applied.write) {
    const auto ours = [this](ShardId shard) { return shards_.contains(shard); };
    if (std::ranges::any_of(applied.write->shards, ours)) Add(*applied.write);
  } else if (record.has_archived()) {
    const auto shard = shards_.find(ShardId{record.archived().shard()});
    if (shard == shards_.end()) return;
    const Version through{record.archived().through()};
    UPWELL_CHECK(through >= shard->second.archived_through,
                 "the archive of shard {} would go back to {}, whose later pieces are freed",
                 Raw(shard->first), Raw(through));
    shard->second.archived_through = through;
    shard->second.unswept_from = ChunkKey{};
    if (sweeping_.size() == 0) sweeping_.Spawn(Sweep());
  } else if (record.has_new_epochs()) {
    ForgetUnwritten(record.new_epochs());
  } else if (record.has_move()) {
    const ShardId shard{record.move().shard()};
    Follow(shard, shards_.contains(shard) && !shards_[shard].seated);
  } else if (record.has_gone() || record.has_register_member()) {
    std::vector<ShardId> held;
    for (const auto& [id, shard] : shards_) {
      if (shard.seated) held.push_back(id);
    }
    for (const ShardId shard : held) Follow(shard, false);
  }
}

// An image of fill would not be outdated by the writes to its chunk's new shard.
void DirtyChunks::ForgetUnwritten(const pb::NewEpochs& record) {
  absl::flat_hash_map<ArrayId, std::int64_t> first_steps;
  for (const pb::NewEpochs::One& one : record.arrays()) {
    const auto array = log_.state().catalog->Find(ArrayId{one.array()});
    if (array && array->layout->last_epoch() == log_.state().version &&
        !Sabotaged("cache-across-epochs"))
      first_steps[array->id()] = array->layout->epochs.back().first_step;
  }
  memory_.DropIf([first_steps = std::move(first_steps)](const ChunkKey& chunk) {
    const auto first = first_steps.find(chunk.array);
    return first != first_steps.end() && chunk.step >= first->second;
  });
}

void DirtyChunks::Add(const CommittedWrite& write) {
  std::vector<ShardId> touched;
  const auto awaiting = [&](ShardId id) -> Shard* {
    const auto shard = shards_.find(id);
    const bool awaits = shard != shards_.end() && shard->second.listed_through < write.version &&
                        !unlisted_.contains(id);
    return awaits ? &shard->second : nullptr;
  };
  for (std::uint32_t place = 0; place < write.parts.size(); ++place) {
    const CommittedWrite::Part& part = write.parts[place];
    const Layout& layout = *part.array->layout;
    const Cuts cuts(layout, part.box);
    // Most parts of a step from many ranks are other nodes'.
    touched.clear();
    cuts.AppendShards(touched);
    if (std::ranges::none_of(touched, awaiting)) continue;
    const DirtyPiece piece(write.version, part, place);
    for (std::int64_t i = 0; i < cuts.size(); ++i) {
      const ChunkKey chunk = cuts.ChunkAt(i);
      const ShardId id = layout.ShardOf(chunk);
      Shard* shard = awaiting(id);
      if (shard == nullptr) continue;
      AddPiece(id, *shard, chunk, piece);
      if (log_.Owns(id)) on_written_(chunk, piece);
    }
  }
}

void DirtyChunks::AddPiece(ShardId id, Shard& shard, const ChunkKey& chunk,
                           const DirtyPiece& piece) const {
  const std::int64_t bytes = piece.BytesIn(chunk);
  auto& listed = shard.table[chunk];
  UPWELL_CHECK(listed.empty() || listed.back().version() <= piece.version(),
               "chunk {} would take version {} after a later one", ToString(chunk),
               Raw(piece.version()));
  listed.push_back(piece);
  shard.bytes += bytes;
  if (!piece.clears()) shard.by_array[chunk.array] += bytes;
  if (shard.seated && !piece.clears())
    pieces_.Require(piece.KeyIn(chunk), {id, piece.version(), bytes});
}

void DirtyChunks::Follow(ShardId shard, bool helps) {
  const bool seated = log_.SeatIn(shard) != nullptr;
  if (const auto held = shards_.find(shard);
      held != shards_.end() && (held->second.seated != seated || (!seated && !helps))) {
    shards_.erase(held);
    unlisted_.erase(shard);
    pieces_.ForgetNeeds(shard);
    memory_.DropIf([this, shard](const ChunkKey& chunk) {
      const auto array = log_.state().catalog->Find(chunk.array);
      return !array || array->layout->ShardOf(chunk) == shard;
    });
  }
  if (!seated && !helps) return;
  if (shards_.try_emplace(shard, Shard{.seated = seated}).second &&
      log_.machine().unarchived().size() > 0 &&
      (seated || !Sabotaged("helper-skips-old-commits"))) {
    unlisted_.insert(shard);
    if (listing_.size() == 0) listing_.Spawn(List());
  }
  if (!seated || log_.Serves(shard)) Listed(shard);
}

Task<> DirtyChunks::List() {
  for (co_await Yield(); !unlisted_.empty();)
    co_await Sleep(ListSome(*unlisted_.begin()) ? kListingPause : 0ns);
  listed_.NotifyAll();
}

bool DirtyChunks::ListSome(ShardId id) const {
  Shard& shard = shards_.at(id);
  std::size_t work = 0;
  const auto list = [&](const CommittedWrite& write) {
    for (std::uint32_t place = 0; place < write.parts.size(); ++place) {
      const CommittedWrite::Part& part = write.parts[place];
      std::optional<DirtyPiece> piece;
      const auto add = [&](const ChunkKey& chunk) {
        if (!piece) piece.emplace(write.version, part, place);
        AddPiece(id, shard, chunk, *piece);
        ++work;
      };
      Cuts(*part.array->layout, part.box).ForEachIn(id, std::ref(add));
    }
    shard.listed_through = write.version;
    work += write.parts.size();
    return work < kListedPerVisit * memory_.visits_per_turn();
  };
  const std::optional<Version> passed = log_.machine().unarchived().ForSomeIn(
      id, std::max(shard.listed_through, log_.state().shard(id).archived_through), list);
  shard.listed_through = passed.value_or(shard.listed_through);
  if (!passed) unlisted_.erase(id);
  return passed.has_value();
}

const DirtyChunks::Shard* DirtyChunks::Listed(ShardId id) const {
  while (unlisted_.contains(id)) ListSome(id);
  const auto held = shards_.find(id);
  return held != shards_.end() ? &held->second : nullptr;
}

Task<> DirtyChunks::AwaitListed() {
  while (!unlisted_.empty()) co_await listed_.Wait();
}

Task<> DirtyChunks::Sweep() {
  for (;;) {
    co_await Yield();
    const auto shard = std::ranges::find_if(
        shards_, [](const auto& held) { return held.second.unswept_from.has_value(); });
    if (shard == shards_.end()) co_return;
    SweepSome(shard->second);
  }
}

void DirtyChunks::SweepSome(Shard& shard) {
  auto entry = shard.table.lower_bound(shard.unswept_from.value());
  for (std::size_t visits = 0; entry != shard.table.end() && visits < memory_.visits_per_turn();
       ++visits) {
    auto& [chunk, pieces] = *entry;
    if (IsOvertaken(memory_.FindPart(chunk, nullptr), pieces, shard.archived_through))
      memory_.Drop(chunk);
    const auto kept =
        std::ranges::upper_bound(pieces, shard.archived_through, {}, &DirtyPiece::version);
    for (auto piece = pieces.begin(); piece != kept; ++piece) {
      const std::int64_t bytes = piece->BytesIn(chunk);
      shard.bytes -= bytes;
      if (!piece->clears() && (shard.by_array[chunk.array] -= bytes) == 0)
        shard.by_array.erase(chunk.array);
    }
    pieces.erase(pieces.begin(), kept);
    entry = pieces.empty() ? shard.table.erase(entry) : std::next(entry);
  }
  shard.unswept_from = entry == shard.table.end() ? std::nullopt : std::optional(entry->first);
}

bool DirtyChunks::IsWhole(const Layout& layout, const ChunkKey& chunk) const {
  const auto array = log_.state().catalog->Find(layout.array);
  const auto pieces = Between(layout.ShardOf(chunk), chunk, {}, kLatest);
  if (!array || pieces.empty()) return false;
  std::int64_t missing_bytes = array->InsideOf(chunk).cell_count() * layout.cell_bytes();
  for (const DirtyPiece& piece : pieces) missing_bytes -= piece.BytesIn(chunk);
  return missing_bytes <= 0;
}

const Image* DirtyChunks::CachedImage(ShardId shard, const ChunkKey& chunk) const {
  return UnlessOvertaken(shard, chunk, memory_.Find(chunk));
}

const Image* DirtyChunks::CachedPart(ShardId shard, const ChunkKey& chunk,
                                     const Box* region) const {
  return UnlessOvertaken(shard, chunk, memory_.FindPart(chunk, region));
}

const Image* DirtyChunks::UnlessOvertaken(ShardId shard, const ChunkKey& chunk,
                                          const Image* image) const {
  if (image == nullptr || sweeping_.size() == 0) return image;
  const auto held = shards_.find(shard);
  if (held == shards_.end()) return image;
  const auto entry = held->second.table.find(chunk);
  const bool overtaken = entry != held->second.table.end() &&
                         IsOvertaken(image, entry->second, held->second.archived_through);
  return overtaken ? nullptr : image;
}

Task<Status> DirtyChunks::ForEachIn(ShardId shard, Visit visit) const {
  for (ChunkKey from;; co_await Yield()) {
    const Shard* held = Listed(shard);
    if (held == nullptr)
      co_return Error(Code::kWrongNode, "this node does not hold shard {}", Raw(shard));
    const auto& table = held->table;
    auto entry = table.lower_bound(from);
    for (std::size_t visits = 0; entry != table.end() && visits < memory_.visits_per_turn();
         ++visits, ++entry) {
      const auto& [chunk, pieces] = *entry;
      visit(chunk,
            {std::ranges::upper_bound(pieces, held->archived_through, {}, &DirtyPiece::version),
             pieces.end()});
    }
    if (entry == table.end()) co_return Status();
    from = entry->first;
  }
}

std::span<const DirtyPiece> DirtyChunks::Between(ShardId shard, const ChunkKey& chunk,
                                                 Version after, Version through) const {
  const Shard* held = Listed(shard);
  if (held == nullptr) return {};
  after = std::max(after, held->archived_through);
  if (after >= through) return {};
  const auto entry = held->table.find(chunk);
  if (entry == held->table.end()) return {};
  return {std::ranges::upper_bound(entry->second, after, {}, &DirtyPiece::version),
          std::ranges::upper_bound(entry->second, through, {}, &DirtyPiece::version)};
}

Task<Result<DirtyChunks::BytesOfArrays>> DirtyChunks::BytesByArray(ShardId shard) const {
  for (;; co_await Sleep(kListingPause)) {
    const auto held = shards_.find(shard);
    if (held == shards_.end())
      co_return Error(Code::kWrongNode, "this node does not hold shard {}", Raw(shard));
    if (!unlisted_.contains(shard) && !held->second.unswept_from) co_return held->second.by_array;
  }
}

std::int64_t DirtyChunks::BacklogBytes() const {
  std::int64_t bytes = 0;
  for (const auto& [id, shard] : shards_) bytes += log_.Owns(id) ? shard.bytes : 0;
  return bytes;
}

}  // namespace upwell
