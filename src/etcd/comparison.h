// Finds the members of etcd whose data is damaged, or is of another history.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "etcd/ensemble.h"

namespace upwell {

// Whether a majority of all members have the same keys, and `member` has others. A difference from
// one member blames neither. Fails with kUnavailable if it takes one that does not answer.
Result<bool> IsOutvoted(const EtcdEnsemble& ensemble, int member, const std::vector<int>& others);

// Gives nothing if there is none. Warns of any member that it could not compare.
std::optional<int> FindOutvoted(EtcdEnsemble& ensemble, std::vector<int> members);

// Whether the member passes over the entries of Raft's log, as it does if its database says that it
// has applied them. It then votes, but answers no write. False if that cannot be told now.
bool SkipsEntries(const EtcdEnsemble& ensemble, int member, const std::vector<int>& others);

// Checks one member's copy of Upwell's log against the log's own checksums, and gives its last
// batch. Fails with kDataLoss if it is damaged.
Result<std::uint64_t> CheckLogOf(const EtcdEnsemble& ensemble, int member,
                                 const std::string& prefix);

}  // namespace upwell
