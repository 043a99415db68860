#include "host/services/own_files.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <regex>

#include "base/status.h"

namespace upwell {
namespace {

// Another user must not be able to close a shared folder, such as /scratch, by leaving a mark.
bool HasMark(const std::filesystem::path& folder, const char* mark) {
  struct stat marked{};
  struct stat holder{};
  return lstat((folder / mark).c_str(), &marked) == 0 &&
         (marked.st_uid == geteuid() || stat(folder.c_str(), &holder) != 0 ||
          marked.st_uid == holder.st_uid);
}

}  // namespace

bool IsNamedAsOwnFile(std::string_view path) {
  // See docs/internals/formats.md.
  static const std::regex& names = *new std::regex(
      // Packs, pages, parity, manifests, and etcd's log.
      R"((catalog-)?[0-9a-f]{16}-[0-9a-f]{16}(.*\.(copy|parity|wal|snap|broken))?)"
      R"(|(catalog-)?0\d{19}(\.copy)?)"  // Recovery points.
      R"(|(aside-)*journal-v\d+-[0-9a-f]{16}|cache-blocks|cache-listing)"
      R"(|((reader|writer|admin)\.)?token|(etcd-)?key\.pem)",
      std::regex::icase);
  static const std::regex& in_folders = *new std::regex(
      R"(_drafts/upwell-.*|logs/(node|etcd)-\d+\.log.*|snap/db|wal/\d+\.tmp)", std::regex::icase);
  const std::size_t slash = path.rfind('/');
  const std::string_view name = path.substr(slash + 1);
  const std::string_view both = path.substr(path.substr(0, slash).rfind('/') + 1);
  // A longer text is no name of Upwell's, and could exhaust the stack.
  const auto fits = [](std::string_view text, const std::regex& pattern) {
    return text.size() <= 2 * NAME_MAX && std::regex_match(text.begin(), text.end(), pattern);
  };
  return fits(name, names) || fits(both, in_folders);
}

bool LiesInOwnFolder(const std::filesystem::path& real) {
  constexpr std::array kMarks = {"log-bookmark", "snap/db"};
  for (std::filesystem::path folder = real; folder.has_relative_path();
       folder = folder.parent_path()) {
    if (std::ranges::any_of(kMarks, [&](const char* mark) { return HasMark(folder, mark); }))
      return true;
  }
  return false;
}

Status IsUpwellsOwn(const std::string& path) {
  return Error(
      Code::kPermissionDenied,
      "{:.{}} leads to files that Upwell keeps for a cluster or a backup, and those cannot "
      "be attached",
      path, PATH_MAX);
}

}  // namespace upwell
