// The users that the log knows, and what each may do.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/persistent_map.h"
#include "log/records/records.pb.h"
#include "upwell/user.h"

namespace upwell {

struct UserEntry {
  User user;
  std::string token_digest;  // SHA-256. The token itself is stored nowhere in the cluster.
  Version grant{};           // The record that added it. A name that is used again gets a new one.
};

Status CheckUser(const User& user);

void Encode(const User& user, pb::User* out);

// A hidden group to build `target` in, which has its rights.
std::string StagingGroupFor(std::string_view id, std::string target);
// Whether it lies in such a group.
bool IsStaged(std::string_view name);
// Its target if so, and otherwise itself.
std::string TargetOf(std::string_view name);
// Takes an author's name. Everyone is "local" in a cluster without tokens.
bool IsRoleThatWrites(std::string_view name);
User Decode(const pb::User& user);

// A copy takes constant time.
class Users {
 public:
  using Entry = std::shared_ptr<const UserEntry>;

  const PersistentMap<std::string, Entry>& by_name() const { return by_name_; }
  // Null if there is none, or it was revoked. Lasts until the next edit.
  const UserEntry* Find(Version grant) const;
  const UserEntry* FindByDigest(const std::string& token_digest) const;

  Status Add(const pb::User& user, Version grant);
  Status Revoke(const std::string& name);
  void SuspendAll();
  Status Resume(const std::string& name);

  void Encode(google::protobuf::RepeatedPtrField<pb::User>* out) const;

 private:
  Result<Entry> Named(const std::string& name) const;
  void Put(const Entry& entry);
  void SetSuspended(UserEntry entry, bool suspended);

  PersistentMap<std::string, Entry> by_name_;
  PersistentMap<Version, Entry> by_grant_;
  PersistentMap<std::string, Entry> by_digest_;
};

// Whether `name` is `group`, or lies below it. Everything lies below "".
bool IsWithin(std::string_view name, std::string_view group);

// Each check fails with kPermissionDenied. Must not outlive the entry that it was made from.
class Rights {
 public:
  // Those of the reader's token, the writer's, and the admin's.
  static Rights ToRead() { return {nullptr, false, false}; }
  static Rights ToWrite() { return {nullptr, true, false}; }
  static Rights ToAdminister() { return {nullptr, true, true}; }
  // Fails if the user has been revoked, or is suspended.
  static Result<Rights> OfUser(const Users& users, Version grant);
  // A change without an author was checked by the committer, or is a node's own.
  static Result<Rights> OfAuthor(const Users& users, const pb::Change& change);

  bool MayRead(std::string_view name) const;
  bool MayWrite(std::string_view name) const;
  // Whether it may read `name`, or something below it.
  bool MaySee(std::string_view name) const;

  Status CheckRead(std::string_view name) const;
  Status CheckWrite(std::string_view name) const;
  // For a name that was found by an id. The caller may not know it, since the array or group may
  // have been renamed, so the refusal gives it only to one who may see it.
  Status CheckReadFound(std::string_view name) const;
  Status CheckWriteFound(std::string_view name) const;
  Status CheckSeeFound(std::string_view name) const;
  Status CheckAdminister() const;
  // Gives the path of a source as nodes are to open it for this user, if it may attach from there.
  // For a user's folder, that is "PLACE/./REST": links are then followed only within the place.
  Result<std::string> Confine(const std::string& path) const;

  // Null for the token of a role, which many people share.
  const UserEntry* user() const { return user_; }

 private:
  Rights(const UserEntry* user, bool writes_all, bool administers)
      : user_(user), writes_all_(writes_all), administers_(administers) {}

  const UserEntry* user_;
  bool writes_all_;
  bool administers_;
};

}  // namespace upwell
