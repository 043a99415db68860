// Parses and unpacks arbitrary bundles, and round-trips arbitrary cells.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.h"
#include "grid/chunk_cells.h"
#include "tiers/common/stored.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace upwell;
  FuzzedDataProvider input(data, size);
  BundleCoder::UseVectorSet(input.ConsumeIntegral<std::uint8_t>() % BundleCoder::VectorSets());
  const std::int64_t cell_bytes = 1 << input.ConsumeIntegralInRange(0, 3);
  const auto cell_count = input.ConsumeIntegralInRange<std::uint64_t>(1, 4 * kBundleCells);
  const Bytes bytes = Bytes::Copy(input.ConsumeRemainingBytesAsString());

  const auto round_trip = [&](const Bytes& plain) {
    const Bytes room = Bytes::Allocate(2 * plain.size() + 100);
    const std::size_t packed_bytes = PackedCells::Pack(plain.span(), cell_bytes, Writable(room));
    const auto packed =
        PackedCells::Parse(Bytes::Copy(room.span().first(packed_bytes)), SizeOf(plain));
    UPWELL_CHECK(plain.empty() || ChunkCells(packed.value()).Plain().text() == plain.text());
  };
  round_trip(bytes.Slice(0, bytes.size() / cell_bytes * cell_bytes));

  // With a sound header too, so that the bundles are reached.
  const std::array<std::uint64_t, 3> header{0xF1 | cell_bytes << 8 | (24 + bytes.size()) << 32,
                                            cell_count, 7};
  for (const Bytes& form : {bytes, Bytes::Join(std::array{Bytes::Copy(BytesOf(header)), bytes})}) {
    if (const auto packed = PackedCells::Parse(form, cell_count * cell_bytes))
      round_trip(ChunkCells::ToKeep(*packed).Plain());
  }
  return 0;
}
