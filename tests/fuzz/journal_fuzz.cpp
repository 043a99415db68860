// Decodes frame heads with arbitrary entries, and scans a segment that holds one.
#include "sim/runtime/disk.h"
#include "sim/runtime/world.h"
#include "tiers/common/direct_io.h"
#include "tiers/common/stored.h"
#include "tiers/journal/journal_frame.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace upwell;
  constexpr FramePlace kPlace{.salt = 1};
  constexpr std::size_t kChecksumAndMarkBytes = 16;
  if (size < 8) return 0;

  // A true checksum and mark, so that the rest is believed.
  const Bytes start = EncodeFrameHead(kPlace, 0, {}).Slice(0, kChecksumAndMarkBytes);
  const Bytes frame =
      Bytes::Join(std::array{start, Bytes::Copy(std::as_bytes(std::span(data, size)))});
  const auto [count, compressed] =
      RecordAt<std::array<std::uint16_t, 2>>(frame.span().subspan(kChecksumAndMarkBytes));
  const std::int64_t head_bytes = FrameHeadBytes(count, compressed != 0);
  Seal(Writable(frame).first(std::min(head_bytes, SizeOf(frame))), kPlace.salt);
  const std::size_t listed = DecodeFrameHead(kPlace, frame.span()).size();
  UPWELL_CHECK(listed == 0 || listed == count);

  sim::World world;
  sim::SimDisk disk(world);
  const std::shared_ptr<File> file = *world.Run(disk.Open("segment"));
  UPWELL_CHECK(world.Run(WriteJoined(world.runtime(), file, 0, {frame})).ok());
  const std::int64_t file_bytes = CeilToSector(SizeOf(frame));
  const auto found = world.Run(ScanSegment(world.runtime(), file, kPlace.salt, file_bytes));
  for (const Journal::Found& piece : *found) {
    UPWELL_CHECK(piece.slot.stored_bytes == 0 ||
                 std::int64_t{piece.slot.offset} + piece.slot.stored_bytes <= file_bytes);
  }
  return 0;
}
