// Asks what arrays exist and what they are like. Answers include every acknowledged edit.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "client/cluster/client.h"
#include "client/cluster/reader.h"
#include "upwell/info.h"

namespace upwell {

// kNotFound, for a snapshot whose name now means nothing, or another version.
Status Released(const SnapshotInfo& snapshot);
// Whether a snapshot of the same name, with that version and id, is known to be another.
bool IsAnother(const SnapshotInfo& snapshot, std::uint64_t version, std::uint64_t id);

struct Description {
  Catalog catalog;
  Version as_of{};
  std::string name = {};        // What was asked for, as it is called at that version.
  std::uint64_t reused_at = 0;  // As in `Listing`.
  std::map<ArrayId, WriteInfo> writes = {};
  std::uint64_t snapshot_id = 0;  // As in `DescribeResponse`.
  std::uint64_t life = 0;         // As in `Listing`.
  bool lacks_moved = false;       // As in `Listing`.
};
Task<Result<Description>> Describe(Client& client, pb::DescribeRequest request);

// All that it takes to open an array.
struct ListedArray {
  std::shared_ptr<const ArrayEntry> entry;
  Version as_of{};
  std::optional<SnapshotInfo> snapshot;
};
std::shared_ptr<Reader> OpenListed(Client& client, const ListedArray& array);

Task<Result<std::shared_ptr<Reader>>> OpenArray(Client& client,
                                                std::variant<std::string, ArrayId> array,
                                                std::optional<SnapshotInfo> snapshot = {});

// Brings the process's record of the array up to date, and gives it.
Task<Result<std::shared_ptr<KnownArray>>> RefreshArray(Client& client, ArrayId array);

Task<Result<Listing>> List(Client& client, std::string name,
                           std::optional<SnapshotInfo> snapshot = {},
                           std::optional<int> levels = {});

// Asks for a new map first, if the one at hand shows a lower level.
Task<Result<bool>> HasLevel(Client& client, Level level);

// Of one request to wait. Short enough that a reader soon leaves a node that has paused.
inline constexpr Duration kLongestPoll = 1s;

// Returns once the step is published. Fails with kTimedOut at `until`.
Task<Status> AwaitStep(Client& client, ArrayId array, std::int64_t step, MonotonicTime until);
// The same, once an array or a group has the name.
Task<Status> AwaitName(Client& client, std::string name, MonotonicTime until);

}  // namespace upwell
