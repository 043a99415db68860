#include "host/paths.h"

#include <pwd.h>
#include <unistd.h>

#include <cstdlib>
#include <vector>

#include "base/status.h"

namespace upwell {
namespace {

constexpr std::size_t kUserEntryBytes = 64 << 10;

Result<std::string> HomeOf(const std::string& user) {
  const char* own = std::getenv("HOME");
  if (user.empty() && own != nullptr && *own != '\0') return std::string(own);
  std::vector<char> buffer(kUserEntryBytes);
  passwd entry{};
  passwd* found = nullptr;
  if (user.empty()) {
    getpwuid_r(getuid(), &entry, buffer.data(), buffer.size(), &found);
  } else {
    getpwnam_r(user.c_str(), &entry, buffer.data(), buffer.size(), &found);
  }
  if (found != nullptr) return std::string(found->pw_dir);
  return Error(Code::kInvalidArgument, "~{} is nobody's home directory; give the whole path", user);
}

}  // namespace

Result<std::string> ExpandPath(const std::string& path, const std::filesystem::path& base) {
  std::error_code ignored;
  if (path.find("://") != std::string::npos) return path;
  std::string whole = path;
  if (path.starts_with('~') && !std::filesystem::exists(base / path, ignored)) {
    const std::size_t end = std::min(path.find('/'), path.size());
    UPWELL_LET(home, HomeOf(path.substr(1, end - 1)));
    whole = home + path.substr(end);
  }
  const std::size_t variable = whole.rfind('$');
  if (variable != std::string::npos &&
      !std::filesystem::exists(base / whole.substr(0, whole.find('/', variable)), ignored)) {
    return Error(Code::kInvalidArgument,
                 "variables are not expanded in {}; give the whole path, or make that folder first",
                 path);
  }
  return whole;
}

}  // namespace upwell
