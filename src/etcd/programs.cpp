#include "etcd/programs.h"

#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <regex>

#include "base/status.h"
#include "host/services/files.h"
#include "os/files.h"
#include "os/process.h"

namespace upwell {
namespace {

namespace fs = std::filesystem;

// Before raising it, compare that version's flags with ensemble.cpp, and its log with wal.cpp.
constexpr int kNewestMinorVersion = 7;
constexpr int kOldestMinorVersion = 4;
// Up to here, 3.5 lets the list of members that 3.6 goes by differ from the one that it uses
// itself.
constexpr int kLastUnsyncedPatch = 25;
constexpr const char* kLastEtcdFile = "member/last-etcd";

constexpr auto kFaultsOfMachine = std::to_array<std::string_view>(
    {"address already in use", "cannot assign requested address", "no space left on device",
     "disk quota exceeded", "read-only file system", "permission denied", "too many open files",
     "cannot allocate memory", "file already locked", "x509: ", "tls: "});
constexpr auto kFaultsOfVersion = std::to_array<std::string_view>(
    {"invalid downgrade", "cannot be downgraded", "incompatible with current running cluster"});

Status TooOld() {
  const EtcdProgram& etcd = *FindEtcd();
  return Error(Code::kIoError,
               "{} is etcd 3.{}, which is older than the one that this cluster runs on; put that "
               "one first on the PATH. Nothing is lost",
               etcd.server.string(), etcd.minor_version);
}

Result<fs::path> Find(std::string_view name) {
  const char* path = std::getenv("PATH");
  std::vector<std::string> directories =
      absl::StrSplit(path == nullptr ? "" : path, ':', absl::SkipEmpty());
  directories.push_back(fs::read_symlink("/proc/self/exe").parent_path());
  for (const fs::path directory : directories) {
    const fs::path program = directory / name;
    if (access(program.c_str(), X_OK) == 0 && !fs::is_directory(program)) {
      return fs::absolute(program);
    }
  }
  return Error(Code::kNotFound,
               "{} is not on the PATH; install it with `apt install etcd-server` or "
               "`conda install -c conda-forge etcd`",
               name);
}

Result<EtcdProgram> FindKnownEtcd() {
  UPWELL_LET(server, Find("etcd"));
  const auto said = RunProgram({server, "--version"});
  std::smatch version;
  if (!said.ok() ||
      !std::regex_search(*said, version, std::regex(R"(Version: (\d+)\.(\d{1,4})\S*)"))) {
    return Error(Code::kIoError, "{} does not tell its version. {}", server.string(),
                 said.ok() ? *said : said.status().message());
  }
  const int minor = std::stoi(version[2]);
  const std::string text(version[1].first, version[0].second);
  if (version[1] != "3" || minor < kOldestMinorVersion || minor > kNewestMinorVersion) {
    return Error(Code::kIoError,
                 "{} is etcd {}, and this Upwell knows only 3.{} to 3.{}; put one of those first "
                 "on the PATH",
                 server.string(), text, kOldestMinorVersion, kNewestMinorVersion);
  }
  return EtcdProgram{server, minor, text};
}

}  // namespace

const Result<EtcdProgram>& FindEtcd() {
  static const Result<EtcdProgram> found = FindKnownEtcd();
  return found;
}

Status CheckMachineIsFit(const Status& ended) {
  // A panic logs its cause, and then repeats its message alone.
  const std::string& said = ended.message();
  const std::string last_words = said.substr(said.rfind('\n', said.rfind('\n') - 1) + 1);
  const auto is_said = [&](std::string_view text) {
    return last_words.find(text) != std::string::npos;
  };
  if (std::ranges::any_of(kFaultsOfVersion, is_said)) return TooOld();
  if (std::ranges::none_of(kFaultsOfMachine, is_said)) return {};
  return Error(Code::kIoError, "etcd cannot run here, through no fault of its data. {}",
               ended.message());
}

Status CheckNotOlderThan(const std::string& version) {
  UPWELL_LET(etcd, FindEtcd());
  std::smatch minor;
  if (!std::regex_search(version, minor, std::regex(R"(^3\.(\d{1,4})\.)"))) return {};
  return etcd.minor_version < std::stoi(minor[1]) ? TooOld() : Status();
}

Status NoteEtcdVersion(const fs::path& data_dir) {
  UPWELL_LET(etcd, FindEtcd());
  const Result<std::string> noted = ReadWholeFile(data_dir / kLastEtcdFile);
  if (noted.ok() && *noted == etcd.version) return {};
  return ReplaceFile(data_dir / kLastEtcdFile, etcd.version);
}

Status CheckMayFollowLastEtcd(const fs::path& data_dir) {
  UPWELL_LET(etcd, FindEtcd());
  const Result<std::string> last = ReadWholeFile(data_dir / kLastEtcdFile);
  std::smatch parts;
  if (etcd.minor_version < 6 || !last.ok() ||
      !std::regex_search(*last, parts, std::regex(R"(^3\.([45])\.(\d{1,4}))")) ||
      (parts[1] == "5" && std::stoi(parts[2]) > kLastUnsyncedPatch))
    return {};
  return Error(Code::kIoError,
               "etcd {} last ran on {}, and {} could misread its list of members; run it with "
               "3.5.{} or a later 3.5 first. Nothing is lost",
               parts.str(), data_dir.string(), etcd.version, kLastUnsyncedPatch + 1);
}

}  // namespace upwell
