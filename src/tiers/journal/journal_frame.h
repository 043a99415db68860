// The journal's stored format: frames of pieces, each written once, to sectors of its own.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "tiers/journal/journal.h"

namespace upwell {

inline constexpr std::size_t kMaxPiecesPerFrame = 4096;

// A frame is valid only at its own place, so a reused file's old frames mean nothing, and neither
// do cells that look like a frame.
struct FramePlace {
  std::uint64_t salt = 0;  // Random for each use of a segment file.
  std::int64_t offset = 0;
};

// The bytes before the first piece's cells. A frame takes as much room as it would if none of its
// pieces were `compressed`, and its end is left unwritten.
std::int64_t FrameHeadBytes(std::size_t piece_count, bool compressed = false);

// A buffer for a message's cells. If they are one large piece, and that has a frame to itself, it
// is written from there.
Bytes AllocateAsInFrame(std::size_t size);

std::uint64_t PieceChecksum(const PieceKey& key, const Bytes& cells);

// A frame is this head, then each piece's cells. All of the segment before `synced_bytes` must be
// durable already.
Bytes EncodeFrameHead(FramePlace place, std::int64_t synced_bytes, std::span<const Piece> pieces);

// The pieces that a head lists, with zero for their segment. None if it is not a sound head.
std::vector<Journal::Found> DecodeFrameHead(FramePlace place, std::span<const std::byte> head);

// Fails with kDataLoss unless the cells are that piece's.
Task<Result<Bytes>> ReadPiece(Runtime& runtime, std::shared_ptr<File> file, PieceKey key,
                              JournalSlot slot);

// The pieces of all sound frames, with zero for their segment, less those that a crash tore.
// Fails if more than a few sectors are unreadable.
Task<Result<std::vector<Journal::Found>>> ScanSegment(Runtime& runtime, std::shared_ptr<File> file,
                                                      std::uint64_t salt, std::int64_t file_bytes);

}  // namespace upwell
