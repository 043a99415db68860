// Takes a write's pieces from its client, and gives receipts for them.
#pragma once

#include "base/counters.h"
#include "node/access/receipts.h"
#include "node/common/options.h"
#include "node/replica/barriers.h"
#include "node/replica/log_view.h"
#include "node/write/piece_store.h"
#include "rpc/call.h"
#include "rpc/reply.h"
#include "wire/methods.h"

namespace upwell {

class StageService {
 public:
  StageService(const LogView& log, const NodeOptions& options, Counters& counters,
               Barriers& barriers, PieceStore& pieces)
      : log_(log), options_(options), counters_(counters), barriers_(barriers), pieces_(pieces) {}

  Answered<StageMethod> Stage(const pb::StageRequest& request, const Call& call, Bytes cells);

 private:
  const LogView& log_;
  const NodeOptions& options_;
  Counters& counters_;
  Barriers& barriers_;
  PieceStore& pieces_;
  Receipts receipts_{options_.peer_token};
};

}  // namespace upwell
