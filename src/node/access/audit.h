// Says who overwrote, deleted, replaced, dropped or released what.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "node/replica/log_view.h"

namespace upwell {

// One phrase for each edit of an accepted change that the audit covers, such as `deleted "ocean"`.
// `catalog` is the one after the change.
std::vector<std::string> AuditedDeeds(const pb::Change& change, const Catalog& catalog);

// Writes them to this node's own log. Every node does, so that losing one machine loses no line.
class Auditor {
 public:
  explicit Auditor(const LogView& log) : log_(log) {}

  void OnRecord(const AppliedRecord& applied);

 private:
  // For the moments that the log ends by itself.
  void NoteWhatGaveWay(const char* again);

  const LogView& log_;
  // The users and arrays whose overwrites have a line for this second of the log.
  std::set<std::pair<std::string, std::string>> overwriting_;
  std::int64_t second_ = 0;
  std::map<std::string, std::int64_t> gave_way_until_us_;  // By name, as the last line said.
};

}  // namespace upwell
