#include "wire/handshake.h"

#include <algorithm>

#include "base/status.h"

namespace upwell {

Result<std::uint8_t> AgreeOnVersion(WireVersions caller, WireVersions node) {
  if (caller.newest < node.oldest) {
    return Error(Code::kInvalidArgument,
                 "this client is too old for the cluster; upgrade Upwell on the client (it speaks "
                 "wire version {}, and the node needs at least {})",
                 caller.newest, node.oldest);
  }
  if (caller.oldest > node.newest) {
    return Error(Code::kInvalidArgument,
                 "the cluster is too old for this client; upgrade Upwell on the nodes (they speak "
                 "wire version {}, and the client needs at least {})",
                 node.newest, caller.oldest);
  }
  return std::min(caller.newest, node.newest);
}

}  // namespace upwell
