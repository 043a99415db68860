// Notices writes to the labels that only other arrays' attributes name, such as a 2-D latitude.
#pragma once

#include <map>
#include <optional>

#include "client/cluster/client.h"
#include "client/cluster/guarded.h"
#include "upwell/transaction.h"

namespace upwell {

// Telling such a label from a variable takes a listing, so a connection asks once for each group.
// It asks again after its own edits, but not after another's. Thread-safe.
class NamedLabels {
 public:
  // Whether the write changes such a label where it has been written. `known` is its array.
  Task<Result<bool>> AreChangedBy(Client& client, const BoxWrite& write, const ArrayEntry& known);

  // Call once these have been committed.
  void NoteEdits(const std::vector<Edit>& edits);
  void Forget();

 private:
  Task<Result<bool>> IsLabel(Client& client, const BoxWrite& write, const ArrayEntry& known);

  // By id. An array that has been written to, and not asked about, has no value.
  Guarded<std::map<std::uint64_t, std::optional<bool>>> answers_;
};

}  // namespace upwell
