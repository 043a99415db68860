#include "tiers/journal/journal_files.h"

#include <charconv>

#include "base/status.h"
#include "tiers/journal/journal_frame.h"

namespace upwell {
namespace {

constexpr std::string_view kAnyFormatPrefix = "journal-";
constexpr std::string_view kPrefix = "journal-v1-";
constexpr std::string_view kAsidePrefix = "aside-";
constexpr int kListAttempts = 4;  // One passing error should not keep a node from starting.

Task<Result<std::vector<SegmentFile>>> ListAfterPrefix(Disk& disk, std::string_view prefix) {
  Result<std::vector<FileEntry>> entries = co_await disk.List();
  for (int tries = 1; entries.code() == Code::kIoError && tries < kListAttempts; ++tries) {
    entries = co_await disk.List();
  }
  UPWELL_CO_TRY(entries);
  std::vector<SegmentFile> files;
  for (const FileEntry& entry : *entries) {
    if (!entry.name.starts_with(fmt::format("{}{}", prefix, kAnyFormatPrefix))) continue;
    const std::string name = entry.name.substr(prefix.size());
    std::uint64_t salt = 0;
    if (name.starts_with(kPrefix)) {
      std::from_chars(name.data() + kPrefix.size(), name.data() + name.size(), salt, 16);
    }
    if (SegmentName(salt) != name) {
      co_return Error(Code::kInvalidArgument,
                      "the file {} is not in a journal format that this Upwell knows; run the "
                      "version that wrote it",
                      entry.name);
    }
    files.push_back({entry, salt});
  }
  co_return files;
}

}  // namespace

std::string SegmentName(std::uint64_t salt) { return fmt::format("{}{:016x}", kPrefix, salt); }

Task<Result<std::vector<SegmentFile>>> ListSegments(Disk& disk) {
  return ListAfterPrefix(disk, "");
}

Task<Status> SetJournalAside(Disk& disk) {
  UPWELL_CO_LET(files, co_await ListSegments(disk));
  for (const auto& [entry, salt] : files) {
    UPWELL_CO_TRY(co_await disk.Rename(entry.name, std::string(kAsidePrefix) + entry.name));
  }
  co_return Status();
}

Task<Result<std::vector<Piece>>> ReadSetAside(Runtime& runtime, Disk& disk,
                                              std::set<PieceKey> wanted) {
  UPWELL_CO_LET(files, co_await ListAfterPrefix(disk, kAsidePrefix));
  std::vector<Piece> pieces;
  for (const auto& [entry, salt] : files) {
    if (wanted.empty()) break;
    UPWELL_CO_LET(file, co_await disk.Open(entry.name));
    UPWELL_CO_LET(found, co_await ScanSegment(runtime, file, salt, entry.size_bytes));
    for (const Journal::Found& piece : found) {
      if (!wanted.contains(piece.key)) continue;
      const Result<Bytes> cells = co_await ReadPiece(runtime, file, piece.key, piece.slot);
      if (cells.code() == Code::kDataLoss) continue;
      UPWELL_CO_TRY(cells);
      wanted.erase(piece.key);
      pieces.push_back({piece.key, piece.staged_at, *cells});
    }
  }
  co_return pieces;
}

Task<Result<std::vector<Journal::Found>>> InspectJournals(Runtime& runtime, Disk& disk,
                                                          bool set_aside) {
  std::vector<Journal::Found> found;
  UPWELL_CO_LET(files, co_await ListAfterPrefix(disk, set_aside ? kAsidePrefix : ""));
  for (const auto& [entry, salt] : files) {
    UPWELL_CO_LET(file, co_await disk.Open(entry.name));
    UPWELL_CO_LET(pieces, co_await ScanSegment(runtime, file, salt, entry.size_bytes));
    found.insert(found.end(), pieces.begin(), pieces.end());
  }
  co_return found;
}

}  // namespace upwell
