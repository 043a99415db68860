#include "tiers/journal/journal_frame.h"

#include <optional>

#include "base/limits.h"
#include "base/scope.h"
#include "grid/compression.h"
#include "tiers/common/compute.h"
#include "tiers/common/direct_io.h"
#include "tiers/common/loss.h"
#include "tiers/common/stored.h"

namespace upwell {
namespace {

struct Header {
  std::uint64_t checksum = 0;  // Of the header and the entries.
  std::uint64_t mark = 0;      // Lets a scan reject a sector at a glance.
  std::uint16_t piece_count = 0;
  std::uint16_t compressed = 0;  // If 1, the entries are followed by the pieces' stored sizes.
  std::uint32_t synced_bytes = 0;
};

struct Entry {
  WriteId write;
  ChunkKey chunk;
  Version staged_at{};
  std::uint64_t checksum = 0;
  std::uint32_t part = 0;
  std::uint32_t size_bytes = 0;
};

constexpr std::int64_t kSearchBytes = kMiB;
constexpr std::size_t kChecksInFlight = 16;

// What a scan skips is lost for good, so it tries hard, and tells bad sectors from a bad disk.
constexpr int kReadAttempts = 4;
constexpr std::int64_t kMaxUnreadable = 16;

template <typename Read>
Task<Result<Bytes>> Insist(Read read) {
  for (int attempt = 1;; ++attempt) {
    Result<Bytes> bytes = co_await read();
    if (bytes.code() != Code::kIoError || attempt == kReadAttempts) co_return bytes;
  }
}

// The least number of bad sectors that the failed reads show. Small pieces share one.
class BadSectors {
 public:
  void NoteRead(Code code, std::int64_t offset, std::int64_t size) {
    if (code != Code::kIoError) return;
    const std::int64_t start = FloorToSector(offset);
    const std::int64_t stop = CeilToSector(offset + size);
    const auto overlaps = [&](const auto& bad) { return bad.first < stop && start < bad.second; };
    if (std::ranges::none_of(ranges_, overlaps)) ranges_.emplace_back(start, stop);
  }
  std::int64_t count() const { return std::ssize(ranges_); }

 private:
  std::vector<std::pair<std::int64_t, std::int64_t>> ranges_;
};

std::uint64_t MarkOf(FramePlace place) { return Checksum(BytesOf(place)); }

// The size of the head that seems to start here.
std::optional<std::int64_t> PeekHeadBytes(FramePlace place, std::span<const std::byte> start) {
  if (start.size() < sizeof(Header)) return std::nullopt;
  const auto header = RecordAt<Header>(start);
  if (header.mark != MarkOf(place) || header.piece_count > kMaxPiecesPerFrame ||
      header.compressed > 1)
    return std::nullopt;
  return FrameHeadBytes(header.piece_count, header.compressed != 0);
}

// The next sector that seems to start a frame, or else the file's end.
Task<std::int64_t> SearchForFrame(File& file, FramePlace from, std::int64_t file_bytes) {
  for (std::int64_t start = from.offset; start < file_bytes; start += kSearchBytes) {
    const Result<Bytes> window = co_await file.Read(start, kSearchBytes);
    // The caller then tries sector after sector, and so gets past the unreadable ones.
    if (!window.ok()) co_return start;
    for (std::int64_t at = 0; at < SizeOf(*window); at += kSectorBytes) {
      if (PeekHeadBytes({from.salt, start + at}, window->span().subspan(at))) co_return start + at;
    }
  }
  co_return file_bytes;
}

// Empty if there seems to be none.
Task<Result<Bytes>> ReadHead(std::shared_ptr<File> file, FramePlace place, BadSectors& bad) {
  Result<Bytes> head = co_await Insist([&] { return file->Read(place.offset, kSectorBytes); });
  bad.NoteRead(head.code(), place.offset, kSectorBytes);
  UPWELL_CO_TRY(head);
  const auto size = PeekHeadBytes(place, head->span());
  if (!size) co_return Bytes();
  if (*size > SizeOf(*head)) {
    head = co_await Insist([&] { return ReadExactly(file, place.offset, *size); });
    bad.NoteRead(head.code(), place.offset, *size);
  }
  co_return head.code() == Code::kDataLoss ? Bytes() : head;
}

std::int64_t EndOf(const JournalSlot& slot) {
  return std::int64_t{slot.offset} + slot.stored_bytes;
}

}  // namespace

std::int64_t FrameHeadBytes(std::size_t piece_count, bool compressed) {
  const std::size_t each = sizeof(Entry) + (compressed ? sizeof(std::uint32_t) : 0);
  return static_cast<std::int64_t>(sizeof(Header) + (piece_count * each));
}

Bytes AllocateAsInFrame(std::size_t size) {
  if (size < std::size_t{kLeastUncopiedBytes}) return Bytes::Allocate(size);
  const auto lead = static_cast<std::size_t>(FrameHeadBytes(1));
  return Bytes::AllocateAligned(lead + size).Slice(lead, size);
}

std::uint64_t PieceChecksum(const PieceKey& key, const Bytes& cells) {
  return Checksum(cells.span(),
                  Checksum(BytesOf(key.chunk), Checksum(BytesOf(key.write), key.part)));
}

Bytes EncodeFrameHead(FramePlace place, std::int64_t synced_bytes, std::span<const Piece> pieces) {
  const bool compressed = std::ranges::any_of(pieces, &Piece::plain_bytes);
  const Header header{.mark = MarkOf(place),
                      .piece_count = static_cast<std::uint16_t>(pieces.size()),
                      .compressed = compressed,
                      .synced_bytes = static_cast<std::uint32_t>(synced_bytes)};
  Bytes head = Bytes::Allocate(FrameHeadBytes(pieces.size(), compressed));
  std::byte* next = std::ranges::copy(BytesOf(header), head.mutable_data()).out;
  for (const Piece& piece : pieces) {
    const Entry entry{.write = piece.key.write,
                      .chunk = piece.key.chunk,
                      .staged_at = piece.staged_at,
                      .checksum = PieceChecksum(piece.key, piece.cells),
                      .part = piece.key.part,
                      .size_bytes = static_cast<std::uint32_t>(piece.size_bytes())};
    next = std::ranges::copy(BytesOf(entry), next).out;
  }
  for (const Piece& piece : pieces.first(compressed ? pieces.size() : 0))
    next = std::ranges::copy(BytesOf(static_cast<std::uint32_t>(piece.cells.size())), next).out;
  Seal(Writable(head), place.salt);
  return head;
}

std::vector<Journal::Found> DecodeFrameHead(FramePlace place, std::span<const std::byte> head) {
  const std::optional<std::int64_t> size = PeekHeadBytes(place, head);
  if (!size || *size > std::ssize(head) || !IsSealed(head.first(*size), place.salt)) return {};
  std::vector<Journal::Found> pieces;
  std::int64_t offset = place.offset + *size;
  const std::int64_t entries_end = FrameHeadBytes(RecordAt<Header>(head).piece_count);
  const auto sizes = RecordsIn<std::uint32_t>(head.first(*size).subspan(entries_end));
  for (const Entry& entry : RecordsIn<Entry>(head.first(entries_end).subspan(sizeof(Header)))) {
    const std::uint32_t stored = sizes.empty() ? entry.size_bytes : sizes[pieces.size()];
    if (stored > entry.size_bytes || entry.size_bytes > kMaxChunkBytes || offset > UINT32_MAX)
      return {};
    pieces.push_back({.key = {entry.write, entry.part, entry.chunk},
                      .staged_at = entry.staged_at,
                      .slot = {.offset = static_cast<std::uint32_t>(offset),
                               .size_bytes = entry.size_bytes,
                               .stored_bytes = stored,
                               .checksum = entry.checksum}});
    offset += stored;
  }
  return pieces;
}

Task<Result<Bytes>> ReadPiece(Runtime& runtime, std::shared_ptr<File> file, PieceKey key,
                              JournalSlot slot) {
  co_return co_await ReadTwiceIfDamaged([&]() -> Task<Result<Bytes>> {
    const auto attempt = [&] { return ReadExactly(file, slot.offset, slot.stored_bytes); };
    UPWELL_CO_LET(read, co_await Insist(attempt));
    auto check = [key, slot, cells = read]() -> Result<Bytes> {
      if (PieceChecksum(key, cells) == slot.checksum) {
        // The piece may be kept as an image. With its sectors, it would take the allocator's next
        // size.
        if (slot.stored_bytes == slot.size_bytes) return Bytes::Copy(cells.span());
        if (Bytes plain = Decompress(cells, slot.size_bytes); !plain.empty()) return plain;
      }
      return Error(Code::kDataLoss, "a piece of chunk {} in the journal fails its checksum",
                   ToString(key.chunk));
    };
    co_return co_await Compute(runtime, slot.size_bytes, std::move(check));
  });
}

Task<Result<std::vector<Journal::Found>>> ScanSegment(Runtime& runtime, std::shared_ptr<File> file,
                                                      std::uint64_t salt, std::int64_t file_bytes) {
  const std::int64_t most_unreadable =
      std::clamp<std::int64_t>(file_bytes / kSectorBytes / 4, 1, kMaxUnreadable);
  BadSectors bad;
  std::vector<Journal::Found> listed;
  std::int64_t synced_bytes = 0;
  for (std::int64_t offset = 0; offset < file_bytes && bad.count() <= most_unreadable;) {
    Result<Bytes> head = Bytes();
    std::vector<Journal::Found> pieces;
    for (int reads = 0; reads < 2 && head.ok() && pieces.empty(); ++reads) {  // One may be garbled.
      head = co_await ReadHead(file, {salt, offset}, bad);
      if (head.ok()) pieces = DecodeFrameHead({salt, offset}, head->span());
    }
    if (pieces.empty()) {
      offset = co_await SearchForFrame(*file, {salt, offset + kSectorBytes}, file_bytes);
      continue;
    }
    synced_bytes =
        std::max<std::int64_t>(synced_bytes, RecordAt<Header>(head->span()).synced_bytes);
    listed.insert(listed.end(), pieces.begin(), pieces.end());
    offset = pieces.front().slot.offset;
    for (const Journal::Found& piece : pieces) offset += piece.slot.size_bytes;
    offset = CeilToSector(offset);
  }

  // A head may have reached the disk without its cells. Taken for a copy, such a piece would leave
  // its write with one copy too few.
  std::vector<bool> torn(listed.size());
  auto check = [&](std::size_t i) -> Task<Status> {
    if (EndOf(listed[i].slot) > std::min(synced_bytes, file_bytes)) {
      const Code read = (co_await ReadPiece(runtime, file, listed[i].key, listed[i].slot)).code();
      torn[i] = read != Code::kOk;
      bad.NoteRead(read, listed[i].slot.offset, listed[i].slot.stored_bytes);
    }
    co_return Status();
  };
  std::ignore = co_await ForEach(listed.size(), kChecksInFlight, check);
  if (bad.count() > most_unreadable) {
    co_return Error(Code::kIoError,
                    "the journal cannot be read; mend the disk, or start on an empty directory");
  }
  std::vector<Journal::Found> found;
  for (std::size_t i = 0; i < listed.size(); ++i) {
    if (!torn[i]) found.push_back(listed[i]);
  }
  co_return found;
}

}  // namespace upwell
