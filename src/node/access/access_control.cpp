#include "node/access/access_control.h"

#include "base/crypto.h"
#include "log/state/catalog_rules.h"

namespace upwell {

Result<Rights> RightsOf(const LogState& state, const Account& account) {
  if (account.grant != Version{}) return Rights::OfUser(state.users, account.grant);
  if (account.access == Access::kRead) return Rights::ToRead();
  return account.access == Access::kWrite ? Rights::ToWrite() : Rights::ToAdminister();
}

Task<Result<Account>> AccessControl::FindUser(std::string token) {
  const std::string digest = Sha256(token);
  const UserEntry* entry = log_.state().users.FindByDigest(digest);
  if (entry == nullptr || entry->user.suspended) {
    UPWELL_CO_TRY(co_await barriers_.Pass());
    entry = log_.state().users.FindByDigest(digest);
  }
  if (entry == nullptr) co_return Status(Code::kNotFound, "no user has that token");
  UPWELL_CO_TRY(Rights::OfUser(log_.state().users, entry->grant));
  co_return Account{.user = entry->user.name,
                    .access = entry->user.write.empty() ? Access::kRead : Access::kWrite,
                    .priority = entry->user.priority,
                    .grant = entry->grant};
}

// Rights follow an array when it is renamed, and one that has been deleted goes by its last name.
// In a snapshot, the name that it had there counts as well, so that a rename discloses no past.
Status AccessControl::Check(const Account& account, const Subject& subject) const {
  UPWELL_LET(rights, RightsOf(log_.state(), account));
  if (subject.array == ArrayId{} || rights.MayRead("")) return {};
  const Catalog& present = *log_.state().catalog;
  auto array = present.Find(subject.array);
  if (const auto* snapshot = present.snapshots.Get(subject.snapshot)) {
    array = present.Find(subject.array, **snapshot);
    if (array) UPWELL_TRY(rights.CheckReadFound(array->spec.name));
  } else if (!array && !subject.snapshot.empty()) {
    return Error(Code::kNotFound, "snapshot '{}' has been released", subject.snapshot);
  }
  if (!array) return NoSuchArray(subject.array);
  return rights.CheckReadFound(present.LatestName(Raw(subject.array), array->spec.name));
}

// This node may only be behind.
Task<Status> AccessControl::CheckAfresh(const Account& account, const Subject& subject) {
  UPWELL_CO_TRY(RightsOf(log_.state(), account));
  UPWELL_CO_TRY(co_await barriers_.Pass());
  co_return Check(account, subject);
}

}  // namespace upwell
