// Adds, lists, revokes and resumes users. All need the admin's token.
#pragma once

#include <string>
#include <vector>

#include "client/cluster/client.h"
#include "upwell/user.h"

namespace upwell {

// Only a digest of `token` leaves this process. See `Commit` for `in_doubt`.
Task<Status> AddUser(Client& client, User user, std::string token, bool* in_doubt = nullptr);
// On success, no node serves that user any more.
Task<Status> RevokeUser(Client& client, std::string name, bool* in_doubt = nullptr);
Task<Status> ResumeUser(Client& client, std::string name, bool* in_doubt = nullptr);
Task<Result<std::vector<User>>> ListUsers(Client& client);

}  // namespace upwell
