#include "client/catalog/users.h"

#include "base/crypto.h"
#include "client/cluster/calls.h"
#include "client/write/write.h"
#include "grid/spec.h"
#include "log/state/users.h"
#include "wire/methods.h"

namespace upwell {

Task<Status> AddUser(Client& client, User user, std::string token, bool* in_doubt) {
  UPWELL_CO_TRY(CheckUser(user));
  pb::Edit edit;
  Encode(user, edit.mutable_add_user());
  edit.mutable_add_user()->set_token_digest(Sha256(token));
  co_return (co_await CommitEdit(client, std::move(edit), in_doubt)).status();
}

Task<Status> RevokeUser(Client& client, std::string name, bool* in_doubt) {
  UPWELL_CO_TRY(CheckLabel("user's name", name));
  pb::Edit edit;
  edit.set_revoke_user(std::move(name));
  co_return (co_await CommitEdit(client, std::move(edit), in_doubt)).status();
}

Task<Status> ResumeUser(Client& client, std::string name, bool* in_doubt) {
  UPWELL_CO_TRY(CheckLabel("user's name", name));
  pb::Edit edit;
  edit.set_resume_user(std::move(name));
  co_return (co_await CommitEdit(client, std::move(edit), in_doubt)).status();
}

Task<Result<std::vector<User>>> ListUsers(Client& client) {
  for (std::vector<User> users;;) {
    pb::UsersRequest request;
    request.set_after(users.empty() ? "" : users.back().name);
    UPWELL_CO_LET(response, co_await AskAnyNode<UsersMethod>(client, request, "list the users"));
    for (const pb::User& user : response.users()) users.push_back(Decode(user));
    if (!response.has_more()) co_return users;
  }
}

}  // namespace upwell
