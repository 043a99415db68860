// Slows whoever floods the log, and nobody else.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "base/time.h"
#include "rpc/call.h"

namespace upwell {

// Remembers how many bytes each client and each user has lately logged. A change may go ahead when
// it fits in the log's free room together with its client's bytes and a part of its user's. So the
// more one has taken, the more one must leave: however many flood, room remains for those who do
// not. Reads no clock.
class LogShares {
 public:
  // `memory` is about how long a change stays in the log. Older bytes count less and less.
  explicit LogShares(Duration memory) : memory_(memory) {}

  // Gives how long the caller must wait before it asks again. If that is zero, it was charged.
  Duration Take(const Origin& from, std::int64_t cost_bytes, std::int64_t room_bytes,
                MonotonicTime now);

 private:
  struct Usage {
    double bytes = 0;
    MonotonicTime as_of;
  };

  double& Decayed(Usage& usage, MonotonicTime now) const;

  Duration memory_;
  // By user and client. The entry without a client is the user's sum.
  std::map<std::pair<std::string, std::optional<std::string>>, Usage> usage_;
  std::size_t sweep_at_size_ = 0;
};

}  // namespace upwell
