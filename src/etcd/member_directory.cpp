#include "etcd/member_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <optional>

#include "base/status.h"
#include "host/services/files.h"
#include "os/files.h"

namespace upwell {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kData = "member";  // etcd's own name for it.
constexpr std::string_view kReplacingMark = "being-replaced";
constexpr std::string_view kTrustedMark = "trusted";
constexpr std::string_view kMayVoteMark = "member/may-vote";
constexpr std::string_view kAheadMark = "member/ahead";  // So it goes wherever the log goes.
constexpr std::string_view kOriginalMark = "original";   // It holds its own stamp.

std::optional<std::string> StampOfMark(const fs::path& data_dir) {
  const auto files = ListFiles(data_dir / kData);
  if (!files.ok()) return {};
  const auto mark = std::ranges::find(*files, kOriginalMark, &FileEntry::name);
  return mark == files->end() ? std::nullopt : std::optional(std::to_string(mark->stamp));
}

Status KeepAside(const fs::path& data_dir, const fs::path& data) {
  fs::path aside;
  for (int i = 1; !fs::create_directory(aside = data_dir / fmt::format("aside-{}", i));) ++i;
  fs::rename(data, aside / kData);
  spdlog::warn("this member's earlier data is kept in {}; delete it once the cluster is healthy",
               aside.string());
  UPWELL_TRY(SyncDirectory(aside));
  return SyncDirectory(data_dir);
}

}  // namespace

Status MoveAside(const fs::path& data_dir) {
  return fs::exists(data_dir / kData) ? KeepAside(data_dir, data_dir / kData) : Status();
}

Status CopyAside(const fs::path& data_dir) {
  const fs::path draft = data_dir / "copying";
  fs::remove_all(draft);
  fs::copy(data_dir / kData, draft, fs::copy_options::recursive);
  for (const auto& entry : fs::recursive_directory_iterator(draft)) {
    UPWELL_LET(file, OpenFile(entry, O_RDONLY));
    if (fsync(file.get()) != 0) return FileError("sync", entry);
  }
  UPWELL_TRY(SyncDirectory(draft));
  return KeepAside(data_dir, draft);
}

Status BeginReplacement(const fs::path& data_dir) {
  UPWELL_TRY(MakeDirectories(data_dir));
  return ReplaceFile(data_dir / kReplacingMark, "");
}

Status EndReplacement(const fs::path& data_dir) {
  return fs::remove(data_dir / kReplacingMark) ? SyncDirectory(data_dir) : Status();
}

bool IsBeingReplaced(const fs::path& data_dir) { return fs::exists(data_dir / kReplacingMark); }

Status MarkMayVote(const fs::path& data_dir) { return ReplaceFile(data_dir / kMayVoteMark, ""); }

void ForgetMayVote(const fs::path& data_dir) { fs::remove(data_dir / kMayVoteMark); }

bool MayVote(const fs::path& data_dir) {
  return IsBeingReplaced(data_dir) && fs::exists(data_dir / kMayVoteMark);
}

// Written in place, since a rename would change the stamp.
Status MarkOriginal(const fs::path& data_dir) {
  const fs::path path = data_dir / kData / kOriginalMark;
  UPWELL_LET(file, OpenFile(path, O_WRONLY | O_CREAT | O_TRUNC | O_SYNC));
  const std::string stamp = StampOfMark(data_dir).value_or("");
  UPWELL_TRY(WriteAt(file, 0, std::as_bytes(std::span(stamp)), path));
  return SyncDirectory(data_dir / kData);
}

bool IsOriginal(const fs::path& data_dir) {
  const Result<std::string> text = ReadWholeFile(data_dir / kData / kOriginalMark);
  return text.ok() && *text == StampOfMark(data_dir);
}

Status MarkTrusted(const fs::path& data_dir) { return ReplaceFile(data_dir / kTrustedMark, ""); }

Status ForgetTrusted(const fs::path& data_dir) {
  return fs::remove(data_dir / kTrustedMark) ? SyncDirectory(data_dir) : Status();
}

bool IsTrusted(const fs::path& data_dir) { return fs::exists(data_dir / kTrustedMark); }

Status MarkAhead(const fs::path& data_dir) { return ReplaceFile(data_dir / kAheadMark, ""); }

void ForgetAhead(const fs::path& data_dir) { fs::remove(data_dir / kAheadMark); }

bool IsAhead(const fs::path& data_dir) { return fs::exists(data_dir / kAheadMark); }

std::string ExplainAhead(const fs::path& data_dir) {
  return fmt::format(
      "{} has writes that the running members of etcd lack, so they were put back to an earlier "
      "copy. Stop them, give each its newest directory, and start them again. To give those writes "
      "up instead, move this directory away",
      data_dir.string());
}

}  // namespace upwell
