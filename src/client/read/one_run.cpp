#include "client/read/one_run.h"

#include <algorithm>
#include <set>

namespace upwell {

bool OneRun::Gave(const ReadBuffer& buffer) const {
  std::set lasting{starts_};
  for (const Share& share : buffer.shares) {
    if (share.history.connected_at < since_) lasting.insert(share.history.starts);
  }
  return std::ranges::all_of(
      buffer.shares, [&](const Share& share) { return lasting.contains(share.history.starts); });
}

bool HasOneDigest(const ReadBuffer& buffer) {
  return std::ranges::all_of(buffer.shares, [&](const Share& share) {
    return share.history.starts == buffer.shares.front().history.starts;
  });
}

}  // namespace upwell
