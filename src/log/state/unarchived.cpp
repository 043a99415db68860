#include "log/state/unarchived.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>

#include "base/check.h"
#include "base/units.h"

namespace upwell {
namespace {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

constexpr std::size_t kSegmentBytes = 256 * kKiB;
// About 30 ms of work.
constexpr int kMaxSegmentsSwept = 32;
constexpr std::size_t kMaxVarintBytes = 10;
constexpr std::size_t kNumbersPerWrite = 4;
constexpr std::size_t kMaxNumbersPerPart = 4 + 3 * kMaxRank;
constexpr std::int64_t kBytesPerArray = sizeof(Geometry) + 96;

}  // namespace

// A commit is its length, then its shards, so that a search for one shard can leap over the rest.
void Unarchived::Segment::Add(const CommittedWrite& write) {
  if (size++ == 0) first = write.version;
  last = write.version;
  const std::size_t old_size = numbers.size();
  numbers.resize(old_size + kMaxVarintBytes * (kNumbersPerWrite + write.shards.size() +
                                               kMaxNumbersPerPart * write.parts.size()));
  auto* const start = reinterpret_cast<std::uint8_t*>(numbers.data());
  std::uint8_t* const body = start + old_size + kMaxVarintBytes;
  std::uint8_t* next = body;
  const auto put = [&next](std::uint64_t number) {
    next = CodedOutputStream::WriteVarint64ToArray(number, next);
  };
  put(write.shards.size());
  for (const ShardId shard : write.shards) {
    put(Raw(shard));
    if (Raw(shard) >= shards.size()) shards.resize(Raw(shard) + 1);
    shards[Raw(shard)] = true;
  }
  put(Raw(write.version) - Raw(first));
  put(write.parts.size());
  for (const auto& [array, box, id, number] : write.parts) {
    put(number);
    if (number == 0) {
      next = CodedOutputStream::WriteLittleEndian64ToArray(id.high, next);
      next = CodedOutputStream::WriteLittleEndian64ToArray(id.low, next);
    }
    const auto [newest, is_first] = newest_of_array.try_emplace(array->id());
    if (is_first || arrays[newest->second]->shape != array->shape ||
        arrays[newest->second]->source != array->source ||
        arrays[newest->second]->layout->last_epoch() != array->layout->last_epoch()) {
      newest->second = arrays.size();
      arrays.push_back(array);
    }
    put(newest->second);
    for (const Range& range : box) {
      put(range.start);
      put(range.stop - range.start);
      put(range.step);
    }
  }
  std::uint8_t* const end = std::exchange(next, start + old_size);
  put(end - body);
  numbers.resize(std::copy(body, end, next) - start);
}

void Unarchived::Segment::ForEach(const Visit& visit) const {
  ForSome(std::nullopt, Version{}, [&visit](const CommittedWrite& write) {
    visit(write);
    return true;
  });
}

Version Unarchived::Segment::ForSome(std::optional<ShardId> only, Version after,
                                     const VisitWhile& visit) const {
  CodedInputStream in(reinterpret_cast<const std::uint8_t*>(numbers.data()),
                      static_cast<int>(numbers.size()));
  const auto get = [&in] {
    std::uint64_t number = 0;
    UPWELL_CHECK(in.ReadVarint64(&number), "the list of unarchived commits ends early");
    return number;
  };
  const auto get_index = [&get] { return static_cast<std::int64_t>(get()); };
  CommittedWrite write;
  for (std::int64_t i = 0; i < size; ++i) {
    const auto length = static_cast<int>(get());
    const int end = in.CurrentPosition() + length;
    write.shards.resize(get());
    for (ShardId& shard : write.shards) shard = static_cast<ShardId>(get());
    write.version = Version{Raw(first) + get()};
    if (write.version <= after || (only && !std::ranges::binary_search(write.shards, *only))) {
      in.Skip(end - in.CurrentPosition());
      continue;
    }
    write.parts.resize(get());
    WriteId last_id;
    for (auto& [array, box, id, number] : write.parts) {
      number = static_cast<std::uint32_t>(get());
      if (number == 0) {
        in.ReadLittleEndian64(&last_id.high);
        in.ReadLittleEndian64(&last_id.low);
      }
      id = last_id;
      array = arrays[get()];
      box = {};
      while (box.rank() < array->layout->rank) {
        const std::int64_t start = get_index();
        box.push_back({start, start + get_index(), get_index()});
      }
    }
    if (!visit(write)) return write.version;
  }
  return last;
}

std::uint64_t Unarchived::Segment::Lag(const std::vector<ShardEntry>& entries) const {
  std::uint64_t lag = 0;
  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    if (!shards[shard]) continue;
    lag += Raw(last) - std::clamp(Raw(entries[shard].archived_through), Raw(first) - 1, Raw(last));
  }
  return lag;
}

std::int64_t Unarchived::Segment::memory_bytes() const {
  return std::ssize(numbers) + std::ssize(arrays) * kBytesPerArray;
}

void Unarchived::Add(const CommittedWrite& write) {
  if (segments_.empty() || segments_.back().numbers.size() >= kSegmentBytes) {
    if (!segments_.empty()) segments_.back().numbers.shrink_to_fit();
    segments_.emplace_back();
  }
  Segment& segment = segments_.back();
  memory_bytes_ -= segment.memory_bytes();
  segment.Add(write);
  segment.swept_at_lag = 0;
  memory_bytes_ += segment.memory_bytes();
  ++size_;
}

bool Unarchived::ForgetArchived(const std::vector<ShardEntry>& shards) {
  int swept = 0;
  for (Segment& segment : segments_) {
    const std::uint64_t lag = segment.Lag(shards);
    if (lag != 0 && (lag == segment.swept_at_lag || ++swept > kMaxSegmentsSwept)) continue;
    Segment kept;
    const auto keep_if_needed = [&](const CommittedWrite& write) {
      const auto lacks_it = [&](ShardId id) {
        return shards[Raw(id)].archived_through < write.version;
      };
      if (std::ranges::any_of(write.shards, lacks_it)) kept.Add(write);
    };
    if (lag != 0) segment.ForEach(keep_if_needed);
    kept.numbers.shrink_to_fit();
    kept.swept_at_lag = kept.Lag(shards);
    size_ += kept.size - segment.size;
    memory_bytes_ += kept.memory_bytes() - segment.memory_bytes();
    segment = std::move(kept);
  }
  std::erase_if(segments_, [](const Segment& segment) { return segment.size == 0; });
  return swept <= kMaxSegmentsSwept;
}

void Unarchived::ForEach(const Visit& visit) const {
  for (const Segment& segment : segments_) segment.ForEach(visit);
}

std::optional<Version> Unarchived::ForSomeIn(ShardId shard, Version after,
                                             const VisitWhile& visit) const {
  const auto segment =
      std::find_if(std::ranges::upper_bound(segments_, after, {}, &Segment::last), segments_.end(),
                   [shard](const Segment& one) {
                     return Raw(shard) < one.shards.size() && one.shards[Raw(shard)];
                   });
  if (segment == segments_.end()) return std::nullopt;
  const Version passed = segment->ForSome(shard, after, visit);
  return passed < segments_.back().last ? std::optional(passed) : std::nullopt;
}

}  // namespace upwell
