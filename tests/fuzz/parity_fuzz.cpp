// Damages a set's objects at will. A rebuilt pack must then be right, or fail.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/units.h"
#include "sim/runtime/archive.h"
#include "sim/runtime/world.h"
#include "tiers/archive/pack_writer.h"
#include "tiers/archive/parity_reader.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace upwell;
  FuzzedDataProvider input(data, size);
  sim::World world;
  sim::SimArchive archive(world);
  Counters counters;
  ArchiveIndex index(world.runtime(), archive, /*cache_bytes=*/0, counters);
  index.parity().least_pack_bytes = 1;
  PackWriter writer(index, {}, {});
  for (std::uint32_t step = 0; step < 3; ++step)
    writer.Add({{ArrayId{1}, step}}, Bytes::Copy(std::string(step + 1, 'x')));
  const ObjectId pack = writer.LayOut(0).front().listing.place.object;
  UPWELL_CHECK(world.Run(writer.Flush()).ok());
  const std::string sound = archive.objects.at(ObjectName({}, pack));

  for (auto& [name, object] : archive.objects) {
    const std::size_t at = input.ConsumeIntegralInRange<std::size_t>(0, object.size());
    object.replace(at, input.ConsumeIntegral<std::uint8_t>(), input.ConsumeRandomLengthString());
  }
  ParityReader reader(world.runtime(), archive);
  const Result<Bytes> rebuilt = world.Run(reader.RebuildPack(ObjectName({}, pack)));
  UPWELL_CHECK(rebuilt.ok() ? rebuilt->text() == sound : rebuilt.code() == Code::kDataLoss);

  // Any names and sizes in a listing, and any header that is sealed.
  std::vector<ObjectEntry> listing;
  for (const auto& [name, object] : archive.objects) {
    ObjectEntry& entry = listing.emplace_back(name, input.ConsumeIntegral<std::uint32_t>());
    const std::size_t at = input.ConsumeIntegralInRange<std::size_t>(0, name.size());
    entry.name.replace(at, input.ConsumeIntegral<std::uint8_t>(),
                       input.ConsumeRandomLengthString());
    std::ignore = ParseObjectName(entry.name);
  }
  const bool held = input.ConsumeBool();
  std::ignore = PlanSets({}, listing, {pack}, [held](Version) { return held; }, index.parity());
  const Bytes header = Bytes::Copy(input.ConsumeRemainingBytesAsString());
  if (header.size() >= sizeof(std::uint64_t)) Seal(Writable(header), 0);
  std::ignore = DecodeParityHeader({.nonces = {0}}, header.span());
  return 0;
}
