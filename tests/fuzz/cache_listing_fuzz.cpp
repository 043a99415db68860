// Starts a disk cache on an arbitrary listing, and uses it.
#include "base/units.h"
#include "sim/runtime/disk.h"
#include "sim/runtime/world.h"
#include "tiers/common/stored.h"
#include "tiers/disk_cache/disk_cache.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace upwell;
  constexpr std::int64_t kCapacityBytes = 256 * kKiB;
  const Bytes sector = Bytes::AllocateAligned(kSectorBytes);
  std::ranges::fill(Writable(sector), std::byte{0});
  std::ranges::copy(std::as_bytes(std::span(data, std::min(size, sector.size()))),
                    sector.mutable_data());
  Seal(Writable(sector), 0);

  sim::World world;
  sim::SimDisk disk(world);
  UPWELL_CHECK(world.Run((*world.Run(disk.Open("cache-listing")))->Write(0, sector)).ok());
  UPWELL_CHECK(world.Run((*world.Run(disk.Open("cache-blocks")))->Resize(kCapacityBytes)).ok());

  Counters counters;
  DiskCache cache(world.runtime(), disk, kCapacityBytes,
                  {[](const ChunkKey&, std::int64_t) {}, [](const ChunkKey&) {},
                   [] { return std::optional<ChunkKey>(); }},
                  counters);
  world.Run(cache.Recover());
  for (const ChunkKey& chunk : cache.KeysAfter({}, SIZE_MAX)) {
    UPWELL_CHECK(world.Run(cache.Get(chunk, cache.VersionOf(chunk).value())).ok());
  }
  world.Run(cache.DropIf([](const ChunkKey&) { return true; }));
  UPWELL_CHECK(world.Run(cache.Put({}, Version{1}, sector)));
  return 0;
}
