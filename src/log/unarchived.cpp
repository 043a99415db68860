#include "log/unarchived.h"

#include <google/protobuf/io/coded_stream.h>

#include "base/check.h"

namespace upwell {
namespace {

constexpr std::size_t kMaxVarintBytes = 10;
constexpr std::size_t kNumbersPerWrite = 3;
constexpr std::size_t kMaxNumbersPerPart = 4 + 3 * kMaxRank;

}  // namespace

void Unarchived::Add(const CommittedWrite& write) {
  const std::size_t old_size = numbers_.size();
  numbers_.resize(old_size + kMaxVarintBytes * (kNumbersPerWrite + write.shards.size() +
                                                kMaxNumbersPerPart * write.parts.size()));
  auto* const start = reinterpret_cast<std::uint8_t*>(numbers_.data());
  std::uint8_t* next = start + old_size;
  const auto put = [&next](std::uint64_t number) {
    next = google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(number, next);
  };
  put(Raw(write.version));
  put(write.shards.size());
  for (const ShardId shard : write.shards) put(Raw(shard));
  put(write.parts.size());
  for (const auto& [array, box, id, number] : write.parts) {
    put(number);
    if (number == 0) {
      put(id.high);
      put(id.low);
    }
    if (arrays_.empty() || arrays_.back() != array) arrays_.push_back(array);
    put(arrays_.size() - 1);
    for (const Range& range : box) {
      put(range.start);
      put(range.stop);
      put(range.step);
    }
  }
  numbers_.resize(next - start);
  ++size_;
  parts_ += std::ssize(write.parts);
}

void Unarchived::ForEach(const std::function<void(const CommittedWrite&)>& visit) const {
  google::protobuf::io::CodedInputStream in(reinterpret_cast<const std::uint8_t*>(numbers_.data()),
                                            static_cast<int>(numbers_.size()));
  const auto get = [&in] {
    std::uint64_t number = 0;
    UPWELL_CHECK(in.ReadVarint64(&number), "the list of unarchived commits ends early");
    return number;
  };
  const auto get_index = [&get] { return static_cast<std::int64_t>(get()); };
  CommittedWrite write;
  for (std::int64_t i = 0; i < size_; ++i) {
    write.version = Version{get()};
    write.shards.resize(get());
    for (ShardId& shard : write.shards) shard = static_cast<ShardId>(get());
    write.parts.resize(get());
    WriteId last_id;
    for (auto& [array, box, id, number] : write.parts) {
      number = static_cast<std::uint32_t>(get());
      if (number == 0) last_id = {get(), get()};
      id = last_id;
      array = arrays_[get()];
      box = {};
      while (box.rank() < array->layout->rank)
        box.push_back({get_index(), get_index(), get_index()});
    }
    visit(write);
  }
}

void Unarchived::ForgetIf(const std::function<bool(const CommittedWrite&)>& archived) {
  Unarchived kept;
  ForEach([&](const CommittedWrite& write) {
    if (!archived(write)) kept.Add(write);
  });
  *this = std::move(kept);
}

}  // namespace upwell
