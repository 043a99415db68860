#include "host/credentials.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdlib>

#include "base/check.h"
#include "base/crypto.h"
#include "base/status.h"
#include "host/address.h"
#include "host/certificates.h"
#include "host/paths.h"
#include "host/posix.h"

namespace upwell {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kSecretBytes = 32;
constexpr std::size_t kMinTokenBytes = 16;
constexpr std::size_t kMaxTokenBytes = 1024;
constexpr const char* kTokenFile = "token";
constexpr const char* kInheritedFile = "inherited";
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";  // Windows editors add it.

struct Role {
  const char* name;
  Access access;
};
constexpr std::array kClientRoles = {Role{"reader", Access::kRead}, Role{"writer", Access::kWrite},
                                     Role{"admin", Access::kAdmin}};

fs::path AcceptedTokenFile(const fs::path& node_directory, const Role& role) {
  return node_directory / fmt::format("{}.token", role.name);
}

TlsFiles FilesIn(const fs::path& directory, const std::string& prefix = "") {
  return {directory / (prefix + "ca.pem"), directory / (prefix + "cert.pem"),
          directory / (prefix + "key.pem")};
}

bool Exists(const fs::path& path) {
  std::error_code ignored;
  return fs::exists(path, ignored);
}

bool AnyExists(const TlsFiles& files) {
  return Exists(files.authority) || Exists(files.certificate) || Exists(files.key);
}

std::string NewToken() {
  std::array<unsigned char, kSecretBytes> secret{};
  UPWELL_CHECK(getentropy(secret.data(), secret.size()) == 0, "the kernel gave no random bytes");
  return fmt::format("{:02x}\n", fmt::join(secret, ""));
}

// Whether a message that quoted the text might give one of `NewToken`'s away.
bool HoldsToken(std::string_view text) {
  std::size_t digits = 0;
  return std::ranges::any_of(text, [&](char c) {
    digits = absl::ascii_isxdigit(c) ? digits + 1 : 0;
    return digits == 2 * kSecretBytes;
  });
}

Status WriteSecret(const fs::path& path, const std::string& text) {
  UPWELL_TRY(MakeDirectories(path.parent_path()));
  UPWELL_LET(file, OpenFile(path, O_WRONLY | O_CREAT | O_EXCL | O_SYNC));
  UPWELL_TRY(WriteAt(file, 0, std::as_bytes(std::span(text)), path));
  return SyncDirectory(path.parent_path());
}

// A group may share a secret.
Status CheckPrivate(const fs::path& path) {
  std::error_code missing;
  const fs::perms file = fs::status(path, missing).permissions();
  const fs::perms directory = fs::status(path.parent_path(), missing).permissions();
  if (!Exists(path) || (file & fs::perms::others_read) == fs::perms::none ||
      (directory & fs::perms::others_exec) == fs::perms::none) {
    return {};
  }
  return Error(Code::kPermissionDenied, "every user can read the secret {0}; run `chmod o-rwx {0}`",
               path.native());
}

Result<std::string> ReadToken(const fs::path& path) {
  UPWELL_TRY(CheckPrivate(path));
  auto text = ReadWholeFile(path);
  if (!text.ok()) {
    return Error(
        Code::kPermissionDenied,
        "{}; name one role's directory, such as `reader`, of those that `upwell init` made",
        text.status().message());
  }
  if (text->starts_with(kByteOrderMark)) text->erase(0, kByteOrderMark.size());
  absl::StripAsciiWhitespace(&*text);
  if (!std::ranges::all_of(*text, absl::ascii_isprint)) {
    return Error(Code::kInvalidArgument,
                 "{} must hold one line of plain text; save it as UTF-8, or copy it again",
                 path.native());
  }
  if (text->size() < kMinTokenBytes || text->size() > kMaxTokenBytes) {
    return Error(Code::kInvalidArgument, "{} must hold a token of {} to {} characters",
                 path.native(), kMinTokenBytes, kMaxTokenBytes);
  }
  return text;
}

// Whoever makes credentials is taken to run the nodes too.
std::string NodeUsersText(const NodeUsers& others) {
  std::set<uid_t> users = others.value_or(std::set<uid_t>());
  users.insert(geteuid());
  return fmt::format("{}\n", fmt::join(users, "\n"));
}

// The token's owner has nothing to steal, so it may listen too.
Result<std::set<uid_t>> ReadNodeUsers(const fs::path& role_directory) {
  std::set<uid_t> users;
  struct stat token{};
  if (stat((role_directory / kTokenFile).c_str(), &token) == 0) users.insert(token.st_uid);
  const fs::path path = role_directory / kNodeUsersFile;
  if (!Exists(path)) return users;
  UPWELL_LET(text, ReadWholeFile(path));
  for (const absl::string_view line : absl::StrSplit(text, '\n', absl::SkipWhitespace())) {
    uid_t user = 0;
    if (!absl::SimpleAtoi(line, &user)) {
      return Error(Code::kInvalidArgument,
                   "each line of {} must be a user's number, as `id -u` prints it", path.native());
    }
    users.insert(user);
  }
  return users;
}

// By path below the credentials directory.
Result<std::map<fs::path, std::string>> PlanFiles(const CredentialsPlan& plan) {
  std::vector<std::string> etcd_hosts = {"localhost", "127.0.0.1", "::1"};
  etcd_hosts.insert(etcd_hosts.end(), plan.etcd_hosts.begin(), plan.etcd_hosts.end());
  std::optional<Identity> authority;
  if (!plan.keep.empty()) {
    const TlsFiles kept = FilesIn(plan.keep / "authority");
    UPWELL_TRY(CheckPrivate(kept.key));
    UPWELL_LET(certificate, ReadWholeFile(kept.certificate));
    UPWELL_LET(key, ReadWholeFile(kept.key));
    authority = {certificate, key};
  }
  UPWELL_LET(identities,
             IssueCertificates({{"etcd", "serverAuth,clientAuth", etcd_hosts, plan.earlier_etcd},
                                {"upwell", "clientAuth", {}},
                                {"Upwell node", "serverAuth", {kNodeCertificateName}}},
                               authority));

  std::map<fs::path, std::string> files;
  auto add = [&](const TlsFiles& paths, const Identity& identity) {
    files[paths.authority] = identities.authority.certificate;
    files[paths.certificate] = identity.certificate;
    files[paths.key] = identity.key;
  };
  add(FilesIn("authority"), identities.authority);
  add(FilesIn("etcd"), identities.issued[0]);
  add(FilesIn("node", "etcd-"), identities.issued[1]);
  if (plan.tls) add(FilesIn("node"), identities.issued[2]);
  files[fs::path("node") / kTokenFile] = NewToken();
  for (const Role& role : kClientRoles) {
    std::string token = NewToken();
    if (!plan.keep.empty()) {
      UPWELL_LET(kept, ReadToken(plan.keep / role.name / kTokenFile));
      token = kept + "\n";
    }
    files[fs::path(role.name) / kTokenFile] = token;
    files[AcceptedTokenFile("node", role)] = token;
    if (plan.tls) files[FilesIn(role.name).authority] = identities.authority.certificate;
    if (!plan.tls) files[fs::path(role.name) / kNodeUsersFile] = NodeUsersText({});
  }
  return files;
}

// Where a link to the credentials for `address` is, or would be.
Result<fs::path> AnnouncementFor(const std::string& address) {
  UPWELL_LET(parsed, ParseAddress(address));
  if (!parsed.IsLoopback()) return Error(Code::kInvalidArgument, "{} is not on loopback", address);
  UPWELL_LET(directory, RendezvousDirectory());
  return directory / fmt::format("port-{}", parsed.port);
}

// 0.1.0 gave nodes the admin's token. Those of such a cluster all work out a token of their own
// from the rest of their directory, which no client has.
Result<std::string> DeriveNodeToken(const Credentials& node) {
  std::string secrets;
  for (const auto& [token, access] : node.accepted_tokens) secrets += token;
  if (node.etcd) {
    UPWELL_LET(key, ReadWholeFile(node.etcd->key));
    secrets += key;
  }
  return absl::BytesToHexString(Sha256(secrets));
}

std::string NamedByEnvironment() {
  const char* named = std::getenv("UPWELL_CREDENTIALS");
  return named != nullptr ? named : "";
}

Result<Credentials> LoadNamed(const std::string& typed) {
  UPWELL_LET(directory, ExpandPath(typed));
  return LoadCredentials(directory);
}

std::string Fingerprint(const std::string& named) {
  const auto credentials = LoadNamed(named);
  return absl::BytesToHexString(Sha256(named + (credentials.ok() ? credentials->token : "")));
}

// Whether what the environment names is known to be for another cluster than the announced one.
bool IsForAnotherCluster(const std::string& named, const fs::path& announced) {
  const auto inherited = ReadWholeFile(announced / kInheritedFile);
  if (inherited.ok() && *inherited == Fingerprint(named)) return true;
  const auto theirs = LoadNamed(named);
  const auto own = LoadCredentials(announced);
  return theirs.ok() && own.ok() && !theirs->authority.empty() &&
         theirs->authority != own->authority;
}

// Whole or not at all.
Status WriteDirectory(const fs::path& directory, const std::map<fs::path, std::string>& files) {
  std::error_code ignored;
  const fs::path target = (fs::absolute(directory, ignored) / "").lexically_normal().parent_path();
  UPWELL_TRY(MakeDirectories(target.parent_path()));
  std::string draft = target.native() + ".XXXXXX";
  if (mkdtemp(draft.data()) == nullptr) return FileError("create the directory", target);
  const absl::Cleanup tidy = [&] { fs::remove_all(draft, ignored); };
  for (const auto& [path, text] : files) UPWELL_TRY(WriteSecret(draft / path, text));
  if (rename(draft.c_str(), target.c_str()) == 0) return SyncDirectory(target.parent_path());
  if (errno != ENOTEMPTY && errno != EEXIST) return FileError("create the directory", target);
  return Error(Code::kAlreadyExists, "{} is not empty; choose another directory", target.native());
}

}  // namespace

Status GenerateCredentials(const fs::path& directory, const CredentialsPlan& plan) {
  UPWELL_LET(files, PlanFiles(plan));
  if (const std::string named = NamedByEnvironment(); plan.will_be_announced && !named.empty())
    files[fs::path("admin") / kInheritedFile] = Fingerprint(named);
  return WriteDirectory(directory, files);
}

Result<std::string> GenerateUserCredentials(const fs::path& directory, const std::string& authority,
                                            const NodeUsers& node_users) {
  if (directory.empty())
    return Status(Code::kInvalidArgument, "name a directory for the credentials");
  const std::string token = NewToken();
  std::map<fs::path, std::string> files = {{kTokenFile, token}};
  if (!authority.empty()) files[FilesIn({}).authority] = authority;
  if (authority.empty()) files[kNodeUsersFile] = NodeUsersText(node_users);
  UPWELL_TRY(WriteDirectory(directory, files));
  return std::string(absl::StripAsciiWhitespace(token));
}

void RemoveUserCredentials(const fs::path& directory) {
  std::error_code ignored;
  for (const fs::path& made : {directory / kTokenFile, directory / kNodeUsersFile,
                               FilesIn(directory).authority, directory}) {
    fs::remove(made, ignored);
  }
}

TlsFiles EtcdServerFiles(const fs::path& role_directory) { return FilesIn(role_directory); }

Result<Credentials> LoadCredentials(const fs::path& role_directory) {
  if (HoldsToken(role_directory.native()) && !Exists(role_directory)) {
    return Status(Code::kPermissionDenied,
                  "the credentials look like a token, or a directory that is missing; name the "
                  "directory that holds the file `token`");
  }
  UPWELL_LET(token, ReadToken(role_directory / kTokenFile));
  Credentials credentials{std::move(token)};

  // Any one file of a group calls for all, so that a careless copy never turns a guard off.
  const bool is_node = std::ranges::any_of(kClientRoles, [&](const Role& role) {
    return Exists(AcceptedTokenFile(role_directory, role));
  });
  for (const Role& role : kClientRoles) {
    if (!is_node) break;
    UPWELL_LET(accepted, ReadToken(AcceptedTokenFile(role_directory, role)));
    credentials.accepted_tokens.emplace(accepted, role.access);
  }
  if (const TlsFiles files = FilesIn(role_directory); AnyExists(files)) {
    UPWELL_TRY(CheckPrivate(files.key));
    UPWELL_LET(tls, LoadTlsContext(is_node ? files : TlsFiles{files.authority}));
    credentials.tls = std::move(tls);
    UPWELL_LET(authority, ReadWholeFile(files.authority));
    credentials.authority = std::move(authority);
  }
  if (const TlsFiles files = FilesIn(role_directory, "etcd-"); AnyExists(files)) {
    UPWELL_TRY(CheckPrivate(files.key));
    credentials.etcd = files;
  }
  if (credentials.accepted_tokens.contains(credentials.token)) {
    UPWELL_LET(derived, DeriveNodeToken(credentials));
    credentials.token = std::move(derived);
  }
  if (is_node) credentials.accepted_tokens.emplace(credentials.token, Access::kNode);
  if (is_node || !credentials.tls) {
    UPWELL_LET(users, ReadNodeUsers(role_directory));
    credentials.node_users = std::move(users);
  }
  return credentials;
}

Result<Credentials> FindCredentials(const std::string& role_directory,
                                    const std::vector<std::string>& addresses) {
  if (role_directory == kNoCredentials) return Credentials{.node_users = std::set<uid_t>()};
  if (!role_directory.empty()) return LoadNamed(role_directory);
  const std::string named = NamedByEnvironment();
  for (const std::string& address : addresses) {
    const auto announced = AnnouncementFor(address);
    if (!announced.ok() || !Exists(*announced)) continue;
    if (!named.empty() && !IsForAnotherCluster(named, *announced)) break;
    return LoadCredentials(*announced);
  }
  if (!named.empty()) return LoadNamed(named);
  if (const char* home = std::getenv("HOME"); home != nullptr) {
    const fs::path usual = fs::path(home) / ".config/upwell/credentials";
    if (Exists(usual)) return LoadCredentials(usual);
  }
  return Credentials();
}

Status AnnounceCredentials(const fs::path& role_directory,
                           const std::vector<std::string>& addresses) {
  std::error_code ignored;
  const fs::path target = fs::absolute(role_directory, ignored);
  for (const std::string& address : addresses) {
    UPWELL_LET(link, AnnouncementFor(address));
    // Renamed into place, so that a client never finds it missing.
    const std::string draft = fmt::format("{}.{}", link.native(), getpid());
    unlink(draft.c_str());
    if (symlink(target.c_str(), draft.c_str()) != 0 || rename(draft.c_str(), link.c_str()) != 0) {
      return FileError("create", link);
    }
  }
  return {};
}

void WithdrawCredentials(const std::vector<std::string>& addresses) {
  for (const std::string& address : addresses) {
    if (const auto link = AnnouncementFor(address); link.ok()) unlink(link->c_str());
  }
}

}  // namespace upwell
