#include "etcd/member_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/status.h"
#include "os/files.h"

namespace upwell {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kData = "member";  // etcd's own name for it.
constexpr std::string_view kReplacingMark = "being-replaced";
constexpr std::string_view kAheadMark = "member/ahead";  // So it goes wherever the log goes.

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
