// Decodes arbitrary blocks, and round-trips arbitrary cells.
#include "tiers/common/block.h"
#include "tiers/common/stored.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace upwell;
  constexpr std::uint64_t kSeal = 1;
  const Bytes input = Bytes::Copy(std::as_bytes(std::span(data, size)));
  std::ignore = DecodeBlock(input, SizeOf(input), kSeal);
  if (size < 4) return 0;

  const Bytes block = EncodeBlock(input, static_cast<Codec>(data[0] % 3), 1 + data[1], kSeal);
  UPWELL_CHECK(DecodeBlock(block, SizeOf(input), kSeal)->text() == input.text());

  // Sealed again after the damage, so that it gets past the checksum to the decompressor.
  Writable(block)[data[2] % block.size()] = std::byte{data[3]};
  Seal(Writable(block), kSeal);
  const Result<Bytes> cells = DecodeBlock(block, SizeOf(input), kSeal);
  UPWELL_CHECK(!cells.ok() || cells->size() == size);
  return 0;
}
