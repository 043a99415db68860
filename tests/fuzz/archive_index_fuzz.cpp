// Damages a shard's objects at will. A lookup must then be right, or fail.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/units.h"
#include "sim/runtime/archive.h"
#include "sim/runtime/world.h"
#include "tiers/archive/shard_update.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace upwell;
  constexpr std::uint32_t kSteps = 24;
  constexpr std::size_t kPageRows = 4;
  FuzzedDataProvider input(data, size);
  sim::World world;
  sim::SimArchive archive(world);
  Counters counters;
  ArchiveIndex index(world.runtime(), archive, /*cache_bytes=*/0, counters, kPageRows);

  ShardUpdate update(index, {}, {{kLatest, [](const ChunkKey&) { return true; }}}, kMiB);
  for (std::uint32_t step = 0; step < kSteps; ++step) {
    UPWELL_CHECK(world.Run(update.Add({ArrayId{1}, step}, Version{step}, Bytes::Copy("x"))).ok());
  }
  const ShardRoot root{.pointer = *world.Run(update.Finish())};

  for (auto& [name, object] : archive.objects) {
    const std::size_t at = input.ConsumeIntegralInRange<std::size_t>(0, object.size());
    object.replace(at, input.ConsumeIntegral<std::uint8_t>(), input.ConsumeRandomLengthString());
  }
  const auto step = input.ConsumeIntegralInRange<std::uint32_t>(0, kSteps - 1);
  const auto images = world.Run(index.Find(root, {ArrayId{1}, step}));
  UPWELL_CHECK(!images.ok() || (images->size() == 1 && images->front().version == Version{step}));

  const std::string rest = input.ConsumeRemainingBytesAsString();
  std::ignore = DecodePointer(rest);
  std::ignore = ParseObjectName({}, rest);
  return 0;
}
