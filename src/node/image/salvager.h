// Saves what it can of an image whose base or pieces are lost.
#pragma once

#include <map>

#include "base/counters.h"
#include "node/common/options.h"
#include "node/image/assembler.h"
#include "node/image/remnant.h"
#include "node/replica/log_view.h"
#include "runtime/archive.h"
#include "runtime/runtime.h"

namespace upwell {

// Whether a load failed for want of something that should be there.
inline bool IsLoss(Code code) { return code == Code::kDataLoss || code == Code::kNotFound; }

class Salvager {
 public:
  struct Salvage {
    Remnant remnant;  // Whole if later writes hide the loss, or if an object has been restored.
    Version version{};
    bool lacks_piece = false;
  };

  Salvager(const LogView& log, const NodeOptions& options, Runtime& runtime, Archive& archive,
           Counters& counters, TierManager& tiers, PieceStore& pieces, Assembler& assembler)
      : log_(log),
        options_(options),
        runtime_(runtime),
        archive_(archive),
        counters_(counters),
        tiers_(tiers),
        pieces_(pieces),
        assembler_(assembler) {}

  // Fails if something is only out of reach, or if the index is lost too.
  Task<Result<Salvage>> Collect(const Recipe& recipe);

  // Names the chunk as its users know it, what it lacks, and the remedies.
  Status Explain(const Recipe& recipe, const Remnant& remnant) const;

  // The block for the archive. The missing base is never collected after this, so restoring it
  // still mends the chunk. Giving up on a piece is for good, and a disk with it may yet return. So
  // that fails, with the explanation, until it has held up write-back for long and the journal is
  // filling.
  Task<Result<Bytes>> Encode(const Recipe& recipe, Salvage salvage);

 private:
  struct Wait {
    Version revision{};  // Of the shard's root.
    MonotonicTime since;
  };

  Task<Result<Remnant>> Recover(const Recipe& recipe, ArchivedImage where, Box written);
  bool MayGiveUpPieces(ShardId shard);

  const LogView& log_;
  const NodeOptions& options_;
  Runtime& runtime_;
  Archive& archive_;
  Counters& counters_;
  TierManager& tiers_;
  PieceStore& pieces_;
  Assembler& assembler_;
  std::map<ShardId, Wait> waits_;
};

}  // namespace upwell
