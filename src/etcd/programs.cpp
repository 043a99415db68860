#include "etcd/programs.h"

#include <absl/strings/str_split.h>
#include <unistd.h>

#include <cstdlib>
#include <regex>

#include "base/status.h"
#include "os/process.h"

namespace upwell {
namespace {

namespace fs = std::filesystem;

// Before raising it, compare that version's flags with ensemble.cpp, and its log with wal.cpp.
constexpr int kNewestMinorVersion = 7;
constexpr int kOldestMinorVersion = 4;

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
               "{} is not on the PATH; install it with `apt install etcd-server etcd-client` or "
               "`conda install -c conda-forge etcd`",
               name);
}

Result<EtcdPrograms> FindBoth() {
  UPWELL_LET(server, Find("etcd"));
  UPWELL_LET(control, Find("etcdctl"));
  const auto said = RunProgram({server, "--version"});
  std::smatch version;
  if (!said.ok() ||
      !std::regex_search(*said, version, std::regex(R"(Version: (\d+)\.(\d{1,4})\S*)"))) {
    return Error(Code::kIoError, "{} does not tell its version. {}", server.string(),
                 said.ok() ? *said : said.status().message());
  }
  const int minor = std::stoi(version[2]);
  if (version[1] != "3" || minor < kOldestMinorVersion || minor > kNewestMinorVersion) {
    return Error(Code::kIoError,
                 "{} is etcd {}, and this Upwell knows only 3.{} to 3.{}; put one of those first "
                 "on the PATH",
                 server.string(), std::string(version[1].first, version[0].second),
                 kOldestMinorVersion, kNewestMinorVersion);
  }
  return EtcdPrograms{server, control, minor};
}

}  // namespace

const Result<EtcdPrograms>& FindEtcd() {
  static const Result<EtcdPrograms> found = FindBoth();
  return found;
}

}  // namespace upwell
