#include "log/state/users.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/crypto.h"
#include "base/limits.h"
#include "base/status.h"
#include "grid/spec.h"
#include "log/state/catalog_rules.h"

namespace upwell {
namespace {

// An audit line must never leave it open whether a user or a role acted.
constexpr std::array<std::string_view, 4> kRoleNames = {"reader", "writer", "admin", "node"};

constexpr std::string_view kStagingGroup = ".staging";

template <typename Key>
const UserEntry* EntryIn(const PersistentMap<Key, Users::Entry>& entries, const Key& key) {
  const Users::Entry* entry = entries.Get(key);
  return entry == nullptr ? nullptr : entry->get();
}

bool IsWithinAny(std::string_view name, const std::vector<std::string>& groups) {
  const std::string target = TargetOf(name);
  return std::ranges::any_of(groups, [&](const auto& group) { return IsWithin(target, group); });
}

bool IsPlace(const std::string& place) {
  const std::string folder = place + "/";
  return (place.starts_with('/') || place.starts_with("s3://")) &&
         std::ssize(place) <= kMaxNameBytes && (place == "/" || !place.ends_with('/')) &&
         folder.find("/./") == folder.npos && folder.find("/../") == folder.npos;
}

Status Denied(const UserEntry& entry, std::string_view verb, std::string_view name) {
  const std::string what =
      name.empty() ? "the whole cluster" : fmt::format("'{:.{}}'", TargetOf(name), kMaxNameBytes);
  return Error(Code::kPermissionDenied, "user '{}' may not {} {}; ask an admin for that right",
               entry.user.name, verb, what);
}

}  // namespace

Status CheckUser(const User& user) {
  if (std::ssize(user.name) > kMaxUserNameBytes ||
      std::ssize(user.read) + std::ssize(user.write) + std::ssize(user.attach) >
          kMaxRightsPerUser) {
    return Error(Code::kLimitExceeded, "a user may have a name of {} bytes, and {} rights",
                 kMaxUserNameBytes, kMaxRightsPerUser);
  }
  UPWELL_TRY(CheckLabel("user's name", user.name));
  if (std::ranges::count(kRoleNames, user.name) > 0) {
    return Error(Code::kInvalidArgument, "'{}' is the name of a role; pick another", user.name);
  }
  if (user.priority > Priority::kHigh) return {Code::kInvalidArgument, "no such priority"};
  for (const auto* groups : {&user.read, &user.write}) {
    for (const std::string& group : *groups) {
      if (!group.empty()) UPWELL_TRY(CheckName(group));
    }
  }
  for (const std::string& place : user.attach) {
    if (IsPlace(place)) continue;
    return Error(
        Code::kInvalidArgument,
        "{:?} is no place to attach from; give a folder's whole path, or s3://BUCKET/PREFIX",
        place.substr(0, kMaxNameBytes));
  }
  return {};
}

// A dataset is built as ".staging/ID:TARGET/...", with TARGET's slashes escaped, and then renamed.
// Meanwhile it has the rights of its target.
std::string TargetOf(std::string_view name) {
  if (!IsWithin(name, kStagingGroup) || name == kStagingGroup) return std::string(name);
  std::string_view attempt = name.substr(kStagingGroup.size() + 1);
  attempt = attempt.substr(0, attempt.find('/'));
  const std::size_t colon = attempt.find(':');
  if (colon == std::string_view::npos) return std::string(name);
  return absl::StrReplaceAll(std::string(attempt.substr(colon + 1)), {{"%2F", "/"}, {"%25", "%"}});
}

bool IsRoleThatWrites(std::string_view name) {
  return name == "local" || (name != kRoleNames[0] && std::ranges::count(kRoleNames, name) > 0);
}

bool IsStaged(std::string_view name) { return IsWithin(name, kStagingGroup); }

std::string StagingGroupFor(std::string_view id, std::string target) {
  constexpr std::size_t kMaxLabelBytes = 256;  // Leaves most of a name for the paths below it.
  for (;; target = ParentOf(target)) {
    const std::string label = absl::StrReplaceAll(target, {{"%", "%25"}, {"/", "%2F"}});
    if (label.size() <= kMaxLabelBytes) return fmt::format("{}/{}:{}", kStagingGroup, id, label);
  }
}

void Encode(const User& user, pb::User* out) {
  out->set_name(user.name);
  out->mutable_read()->Assign(user.read.begin(), user.read.end());
  out->mutable_write()->Assign(user.write.begin(), user.write.end());
  out->set_priority(Raw(user.priority));
  out->set_suspended(user.suspended);
  out->mutable_attach()->Assign(user.attach.begin(), user.attach.end());
}

User Decode(const pb::User& user) {
  return {.name = user.name(),
          .read = {user.read().begin(), user.read().end()},
          .write = {user.write().begin(), user.write().end()},
          .priority = static_cast<Priority>(std::min<std::uint32_t>(user.priority(), UINT8_MAX)),
          .suspended = user.suspended(),
          .attach = {user.attach().begin(), user.attach().end()}};
}

const UserEntry* Users::Find(Version grant) const { return EntryIn(by_grant_, grant); }

const UserEntry* Users::FindByDigest(const std::string& token_digest) const {
  return EntryIn(by_digest_, token_digest);
}

Status Users::Add(const pb::User& user, Version grant) {
  const auto entry =
      std::make_shared<const UserEntry>(UserEntry{Decode(user), user.token_digest(), grant});
  UPWELL_TRY(CheckUser(entry->user));
  if (by_name_.contains(user.name())) {
    return Error(Code::kAlreadyExists,
                 "user '{}' already exists; to change its rights, revoke it and add it again",
                 user.name());
  }
  if (user.token_digest().size() != kSha256Bytes || by_digest_.contains(user.token_digest()) ||
      by_grant_.contains(grant)) {
    return {Code::kInvalidArgument, "each user needs a token and a commit of its own"};
  }
  if (std::ssize(by_name_) >= kMaxUsers) {
    return Error(Code::kLimitExceeded, "a cluster may have {} users; revoke some", kMaxUsers);
  }
  Put(entry);
  return {};
}

void Users::Put(const Entry& entry) {
  by_name_.Set(entry->user.name, entry);
  by_grant_.Set(entry->grant, entry);
  by_digest_.Set(entry->token_digest, entry);
}

Result<Users::Entry> Users::Named(const std::string& name) const {
  if (!by_name_.contains(name)) {
    return Error(Code::kNotFound, "there is no user '{:.{}}'; see `upwell user ls`", name,
                 kMaxUserNameBytes);
  }
  return by_name_.at(name);
}

Status Users::Revoke(const std::string& name) {
  UPWELL_LET(entry, Named(name));
  by_name_.Erase(name);
  by_grant_.Erase(entry->grant);
  by_digest_.Erase(entry->token_digest);
  return {};
}

void Users::SetSuspended(UserEntry entry, bool suspended) {
  entry.user.suspended = suspended;
  Put(std::make_shared<const UserEntry>(std::move(entry)));
}

void Users::SuspendAll() {
  for (const auto before = by_name_; const auto& [name, entry] : before) SetSuspended(*entry, true);
}

Status Users::Resume(const std::string& name) {
  UPWELL_LET(entry, Named(name));
  SetSuspended(*entry, false);
  return {};
}

void Users::Encode(google::protobuf::RepeatedPtrField<pb::User>* out) const {
  for (const auto& [name, entry] : by_name_) {
    pb::User* user = out->Add();
    upwell::Encode(entry->user, user);
    user->set_token_digest(entry->token_digest);
    user->set_grant(Raw(entry->grant));
  }
}

bool IsWithin(std::string_view name, std::string_view group) {
  return group.empty() ||
         (name.starts_with(group) && (name.size() == group.size() || name[group.size()] == '/'));
}

Result<Rights> Rights::OfUser(const Users& users, Version grant) {
  const UserEntry* entry = users.Find(grant);
  if (entry == nullptr) {
    return Status(Code::kPermissionDenied,
                  "these credentials have been revoked; ask an admin for new ones");
  }
  if (entry->user.suspended) {
    return Error(Code::kPermissionDenied,
                 "user '{}' has been suspended since the cluster was recovered; ask an admin to "
                 "run `upwell user resume`",
                 entry->user.name);
  }
  return Rights(entry, false, false);
}

Result<Rights> Rights::OfAuthor(const Users& users, const pb::Change& change) {
  const pb::Author& author = change.author();
  if (author.grant() != 0) return OfUser(users, Version{author.grant()});
  if (author.user() == "reader") return ToRead();
  return author.user() == "writer" ? ToWrite() : ToAdminister();
}

bool Rights::MayRead(std::string_view name) const {
  return user_ == nullptr || IsWithinAny(name, user_->user.read) || MayWrite(name);
}

bool Rights::MayWrite(std::string_view name) const {
  return user_ == nullptr ? writes_all_ : IsWithinAny(name, user_->user.write);
}

bool Rights::MaySee(std::string_view name) const {
  const auto lies_below = [name](const std::string& group) { return IsWithin(group, name); };
  return MayRead(name) || name == kStagingGroup ||
         std::ranges::any_of(user_->user.read, lies_below) ||
         std::ranges::any_of(user_->user.write, lies_below);
}

Status Rights::CheckRead(std::string_view name) const {
  return MayRead(name) ? Status() : Denied(*user_, "read", name);
}

Status Rights::CheckWrite(std::string_view name) const {
  if (MayWrite(name)) return {};
  if (user_ != nullptr) return Denied(*user_, "write", name);
  return {Code::kPermissionDenied, "this change needs a token that may write"};
}

Status Rights::CheckReadFound(std::string_view name) const {
  UPWELL_TRY(CheckSeeFound(name));
  return CheckRead(name);
}

Status Rights::CheckWriteFound(std::string_view name) const {
  UPWELL_TRY(CheckSeeFound(name));
  return CheckWrite(name);
}

Status Rights::CheckSeeFound(std::string_view name) const {
  if (MaySee(name)) return {};
  return Error(Code::kPermissionDenied,
               "user '{}' may not read or write this array or group, which may have been renamed; "
               "ask an admin for that right",
               user_->user.name);
}

Result<std::string> Rights::Confine(const std::string& path) const {
  if (user_ == nullptr) return path;
  // Of nested places the outermost comes first, since it lets links lead furthest.
  for (const std::string& place : std::set(user_->user.attach.begin(), user_->user.attach.end())) {
    if (place == "/") return path;
    if (!IsWithin(path, place)) continue;
    const std::string rest = path.substr(place.size());
    // A bucket has no links, and takes no ".." in a key.
    return !place.starts_with('/') || rest.starts_with("/./")
               ? path
               : place + "/./" + rest.substr(rest.empty() ? 0 : 1);
  }
  return Error(Code::kPermissionDenied,
               "user '{}' may not attach from {:.{}}; ask an admin for that right (`--attach`)",
               user_->user.name, path, kMaxNameBytes);
}

Status Rights::CheckAdminister() const {
  return administers_ ? Status() : Status(Code::kPermissionDenied, "this needs the admin's token");
}

}  // namespace upwell
