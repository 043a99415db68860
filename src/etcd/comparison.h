// Finds the members of etcd whose data is damaged, or is of another history.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "etcd/ensemble.h"

namespace upwell {

// Whether `member` must take the others' data. The log's checksums decide first: a damaged log
// gives way to any sound one, and has no vote. Otherwise a majority of all members must have the
// same keys, and `member` others. Fails with kUnavailable if it takes one that does not answer.
Result<bool> IsOutvoted(const EtcdEnsemble& ensemble, int member, const std::vector<int>& others,
                        const std::string& prefix);

// Gives nothing if there is none. Warns of any member that it could not compare.
std::optional<int> FindOutvoted(EtcdEnsemble& ensemble, std::vector<int> members,
                                const std::string& prefix);

// Whether the member passes over the entries of Raft's log, as it does if its database says that it
// has applied them. It then votes, but answers no write. False if that cannot be told now.
bool SkipsEntries(const EtcdEnsemble& ensemble, int member, const std::vector<int>& others);

// The leader sends its whole database to a member that is far behind, and with it any damage. So if
// the leader is one of `members` and its log fails its checksums, this gives the lead to one whose
// log passes. With `only`, it looks no further unless that member leads.
Status MoveLeadOffDamage(const EtcdEnsemble& ensemble, const std::vector<int>& members,
                         const std::string& prefix, std::optional<int> only = {});

}  // namespace upwell
