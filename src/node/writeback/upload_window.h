// Decides how many packs a node has on their way to the archive, and measures the rate of that.
#pragma once

#include <memory>

#include "node/archive/guarded_archive.h"
#include "node/write/piece_store.h"
#include "tiers/archive/shard_update.h"
#include "tiers/tier_manager.h"

namespace upwell {

// The window holds what the archive takes in a few round trips, as far as memory allows. It is no
// longer, so that readers meet a short queue, and so that the oldest commits can go first. See
// journal/write-back.md.
class UploadWindow {
 public:
  // A pack's place in the window and its memory, from its first image until it is stored.
  class Turn final : public PackRoom {
   public:
    Turn(UploadWindow& window, Semaphore::Permit place, Semaphore::Permit memory)
        : window_(window), place_(std::move(place)), memory_(std::move(memory)) {}

    // The pack is full. It holds this many bytes of chunks, and needs that much less memory.
    void Filled(std::int64_t chunk_bytes, std::int64_t spare_bytes);
    void OnStored() override;

   private:
    UploadWindow& window_;
    Semaphore::Permit place_;
    Semaphore::Permit memory_;
    const MonotonicTime began_ = Now();
    const std::int64_t sent_before_bytes_ = window_.sent_bytes_;
    std::int64_t chunk_bytes_ = 0;
  };

  // `on_stored` hears of each pack.
  UploadWindow(const GuardedArchive& archive, const PieceStore& pieces, TierManager& tiers,
               std::function<void()> on_stored);

  // Packs of `older` commits go first, since later ones free no room in the journal before them.
  Task<std::shared_ptr<Turn>> Take(Version older, std::int64_t pack_bytes,
                                   std::int64_t memory_bytes);

  // Of chunks, before compression.
  double rate_bytes_per_s() const { return rate_bytes_per_s_; }

 private:
  void Resize();

  const GuardedArchive& archive_;
  const PieceStore& pieces_;
  TierManager& tiers_;
  const std::function<void()> on_stored_;
  Semaphore window_;
  Duration length_{};  // How long the archive should take for a full window.
  double rate_bytes_per_s_;
  std::int64_t sent_bytes_ = 0;
  MonotonicTime next_start_ = MonotonicTime::min();
};

}  // namespace upwell
