// A read's buffer, and what is known about the cells in it.
#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "client/read/projection.h"
#include "forecast/tier.h"
#include "rpc/inquiry.h"

namespace upwell {

// What a node's answer to a guess says of the notaries. See `pb::ReadResponse`.
struct Attestation {
  std::shared_ptr<const Panel> panel;  // Null if it says nothing.
  Version version{};
  std::int64_t settled_steps = 0;
  std::int64_t breadth = 0;
};

// Some pieces that one node sent in one answer, or is to be asked for.
struct Share {
  // What is true of a share is true of any of its pieces, so this passes to each part of it.
  struct History {
    // Whether the buffer holds its cells. They were the same at every version from `lo` to `hi`.
    bool held = false;
    Version lo{};
    Version hi{};
    std::uint64_t starts = 0;             // As in `ReadResponse`.
    MonotonicTime connected_at = kNever;  // As in `Reply`.
    Attestation attested = {};            // If it was fetched as a guess.
    bool redirected = false;  // A crowded node has sent it away, which happens only once.
    bool direct = false;      // Something has failed, so it goes to a member, and the owner first.
    int failures = 0;
    int lacked_weights = 0;
    bool overdue = false;              // A node was too busy for it.
    std::vector<NodeId> shunned = {};  // They failed, so the other members come first.
    std::vector<NodeId> damaged = {};  // They have no good copy.
  };

  PieceList parcel;
  NodeId node{};
  bool detour = false;  // These two are as in `ReadRequest`.
  std::vector<pb::Spread> spreads = {};
  History history;
};

// Belongs to no runtime, so one client may fill it and another bring it up to date.
struct ReadBuffer {
  // Requires boxes that fit the array, and room for one after another at `out`. The arguments must
  // outlive this.
  ReadBuffer(const Layout& of, std::span<const Box> wanted, std::byte* out);
  // The same, with room for each box in a place of its own.
  ReadBuffer(const Layout& of, std::span<const Box> wanted, std::vector<std::byte*> places);
  // The answers go to `through`, which must outlive this too.
  ReadBuffer(const Layout& of, std::span<const Box> wanted, Projection& through,
             std::vector<PieceRef> all);

  // Copies an answer's cells to their places, or gives false if they do not fit the parcel.
  // The last two are as in `ReadResponse`. Different parcels may be placed at once.
  [[nodiscard]] bool Place(const PieceList& parcel, const Bytes& cells,
                           std::span<const std::int64_t> masked_bytes,
                           std::span<const bool> packed = {}) const;

  const Layout& layout;
  std::span<const Box> boxes;
  std::vector<std::byte*> outs;  // For each box.
  Projection* projection = nullptr;
  std::int64_t bytes = 0;
  std::size_t pieces = 0;
  std::vector<Share> shares;
  bool is_guess = false;  // Its cells then need not be fresh.
  std::int64_t received_bytes = 0;
  Tier slowest = Tier::kMemory;
  Duration disk_wait{};  // The longest that a node waited for its disk.
  std::int64_t retries = 0;
};

}  // namespace upwell
