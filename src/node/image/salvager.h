// Saves what it can of an image whose base or pieces are lost.
#pragma once

#include <span>
#include <vector>

#include "base/counters.h"
#include "node/image/assembler.h"
#include "node/image/remnant.h"
#include "node/replica/log_view.h"
#include "runtime/archive.h"
#include "runtime/runtime.h"
#include "tiers/common/loss.h"

namespace upwell {

class Salvager {
 public:
  using LayoutPtr = std::shared_ptr<const Layout>;

  struct Salvage {
    Remnant remnant;  // Whole if later writes hide the loss, or if what was lost has returned.
    Version version{};
    bool gained = false;                     // It has cells that the archived remnant lacks.
    bool out_of_reach = false;               // A node that is down may have a piece that it lacks.
    bool unlisted = false;                   // It lacks a piece that the log does not list as lost.
    std::vector<LostPiece::Key> found = {};  // The listed pieces that it could fetch.
    Status source_failure = {};              // Why it lacks cells of attached files, if it does.
    Status base_failure = {};                // Why it lacks cells of an archived image, if it does.
  };

  Salvager(const LogView& log, Runtime& runtime, Archive& archive, Counters& counters,
           TierManager& tiers, Assembler& assembler)
      : log_(log),
        runtime_(runtime),
        archive_(archive),
        tiers_(tiers),
        assembler_(assembler),
        archived_remnants_(counters["archived_remnants"]) {}

  // Fails if the archive or an unlisted piece is only out of reach, or if the index is lost too.
  Task<Result<Salvage>> Collect(const Recipe& recipe);
  // Whether `Collect` now does without a base whose object hangs, as it would without a lost one.
  bool PassesHungObjects() const;

  // Reads an archived image or remnant, and fills its holes with the pieces that can be found.
  // `lost` is the log's list for the chunk, of the same instant as the root that has `where`. Only
  // `written` can differ from fill. The array need have no source.
  Task<Result<Salvage>> Reopen(AttachedArray array, ArchivedImage where, Box written,
                               std::span<const LostPiece> lost, bool pass_hung = false);

  // Whether some running node has the piece.
  Task<bool> CanFetch(const LostPiece& piece);

  // Names the chunk as its users know it, what it lacks, and the remedies.
  Status Explain(const Recipe& recipe, const Salvage& salvage) const;

  // The block with which write-back passes the loss. Fails, with the explanation, unless the log
  // lists every piece that is missing. A missing base is never collected after this, so restoring
  // it still mends the chunk. It is added to `lost_bases`, which the caller logs with the root.
  Task<Result<Bytes>> Pass(const Recipe& recipe, Salvage salvage,
                           std::vector<LostPiece>& lost_bases);
  // An image's block if it is whole, and otherwise a remnant's.
  Task<Bytes> Encode(Salvage salvage);

 private:
  Task<Result<Salvage>> Recover(AttachedArray array, ArchivedImage where, Box written,
                                bool pass_hung);
  Task<Salvage> RecoverSource(AttachedArray array, ChunkKey chunk, Box written);
  Task<Result<Bytes>> Fetch(const Layout& layout, const LostPiece& piece);

  const LogView& log_;
  Runtime& runtime_;
  Archive& archive_;
  TierManager& tiers_;
  Assembler& assembler_;
  std::int64_t& archived_remnants_;
};

}  // namespace upwell
