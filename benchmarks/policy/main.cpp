// Times the policy's CPU work: in a handle for each read, and on an owner with full caches.
//
//   ninja -C build policy_bench && build/policy_bench
#include <fmt/format.h>
#include <malloc.h>

#include <algorithm>
#include <chrono>
#include <functional>
#include <numeric>
#include <random>

#include "base/units.h"
#include "forecast/policy.h"
#include "forecast/reader_model.h"
#include "grid/cuts.h"

namespace upwell {
namespace {

constexpr std::int64_t kTiles = 128;
const std::vector<std::int64_t> kShape{4, 10'000'000, 8, 256, 512};
const auto kLayout = std::make_shared<const Layout>(Layout{.array = ArrayId{1},
                                                           .rank = 5,
                                                           .order_dim = 1,
                                                           .chunk_shape = {1, 1, 8, 64, 64},
                                                           .fill_value = std::string(4, '\0'),
                                                           .shard_strides = {5, 0, 0, 8, 1},
                                                           .shard_count = 64});

Box At(std::int64_t variable, std::int64_t step, std::int64_t lat, std::int64_t lon) {
  return {{variable, variable + 1}, {step, step + 1}, {0, 8}, {lat, lat + 32}, {lon, lon + 32}};
}

class Timings {
 public:
  explicit Timings(std::int64_t expected = 0) { micros_.reserve(expected); }

  void Of(auto work) {
    const auto began = std::chrono::steady_clock::now();
    work();
    micros_.push_back(1e6 * Seconds(std::chrono::steady_clock::now() - began));
  }

  void Print(std::string_view name) {
    std::ranges::sort(micros_);
    fmt::print("{:<36} mean {:7.2f}  p99 {:7.2f}  max {:9.1f} us\n", name,
               std::reduce(micros_.begin(), micros_.end()) / micros_.size(),
               micros_[micros_.size() * 99 / 100], micros_.back());
  }

 private:
  std::vector<double> micros_;
};

void TimeHandle(std::string_view name, const std::function<Box(std::int64_t)>& read) {
  ReaderModel model(kLayout);
  Timings timings;
  for (std::int64_t i = 0; i < 200'000; ++i) {
    const Box box = read(i);
    timings.Of([&] { model.BeforeRead(box, kShape, MonotonicTime(i * 10ms)); });
  }
  timings.Print(fmt::format("handle, {}", name));
}

// 1,000 readers sweep cold steps, so that every read brings a load and an eviction.
void TimeOwner(std::int64_t disk_chunks) {
  const PerCache<std::int64_t> capacity{disk_chunks / 16, disk_chunks};
  Timings filling(disk_chunks);
  const std::size_t heap_before = mallinfo2().uordblks + mallinfo2().hblkhd;
  Policy policy({.memory_bytes = capacity.memory * kLayout->chunk_bytes(),
                 .disk_bytes = capacity.disk * kLayout->chunk_bytes(),
                 .owns = [](const Layout&, const ChunkKey&) { return true; },
                 .outlook = [](Tier, ArrayId, Rank) { return Outlook(); }});
  MonotonicTime now{};
  for (std::int64_t i = 0; i < disk_chunks; ++i) {
    const ChunkKey chunk = kLayout->KeyOf({i % 4, i / kTiles, 0, i / 4 % 4, i / 16 % 8});
    filling.Of([&] { policy.OnStored(chunk, Tier::kDisk, now); });
    if (i < capacity.memory) policy.OnStored(chunk, Tier::kMemory, now);
  }
  fmt::print("owner of {} chunks, {} bytes for each\n", disk_chunks,
             (mallinfo2().uordblks + mallinfo2().hblkhd - heap_before) / disk_chunks);

  Timings hearing, planning, evicting;
  std::vector<std::unique_ptr<ReaderModel>> readers(1000);
  for (std::int64_t i = 0; i < 200'000; ++i) {
    const std::int64_t id = i % std::ssize(readers);
    if (!readers[id]) readers[id] = std::make_unique<ReaderModel>(kLayout);
    const Box box = At(id % 4, 100'000 + id * 9000 + i / 1000, id / 4 % 4 * 64, id / 16 % 8 * 64);
    const Hint hint = readers[id]->BeforeRead(box, kShape, now += 200us);
    hearing.Of([&] {
      policy.OnHint(kLayout, {ReaderId(id)}, hint.payload, now);
      policy.OnRead(kLayout, Cuts(*kLayout, box).ChunkAt(0), {ReaderId(id)}, now);
    });
    std::vector<Prefetch> plan;
    planning.Of([&] { plan = policy.Plan(now); });
    for (const Prefetch& prefetch : plan) {
      evicting.Of([&] { policy.OnDropped(*policy.Victim(prefetch.to, now), prefetch.to); });
      policy.OnStored(prefetch.chunk, prefetch.to, now);
      policy.OnPrefetched(prefetch.chunk, Tier::kArchive);
    }
  }
  filling.Print("  a new chunk");
  hearing.Print("  a hint and a read");
  planning.Print("  a plan");
  evicting.Print("  an eviction");
}

}  // namespace
}  // namespace upwell

int main() {
  using namespace upwell;
  std::mt19937 random(1);
  TimeHandle("a sweep", [](std::int64_t i) { return At(0, i, 48, 48); });
  TimeHandle("latitude bands", [](std::int64_t i) { return At(0, i / 8, i % 8 * 32, 48); });
  TimeHandle("a drifting pair",
             [&](std::int64_t i) { return At(i % 2, i / 2, 40 + random() % 9, 48); });
  TimeHandle("random reads", [&](std::int64_t) { return At(0, random() % 9999, 48, 48); });
  for (const std::int64_t chunks : {32 * kKiB, 2 * kMiB}) TimeOwner(chunks);
}
