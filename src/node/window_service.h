// Shows ready images to the clients on this node's machine, and hears what they have read.
#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <memory>

#include "node/image_service.h"
#include "wire/methods.h"
#include "wire/note_ring.h"
#include "wire/window.h"

namespace upwell {

// An image is shown only while a read of it would take the fast path: this node owns the shard, the
// image is the newest, and no intent touches it. It is hidden the moment that ends.
// Showing is never needed, since a client asks for what it does not find.
class WindowService {
 public:
  WindowService(NodeContext& node, Follower& follower, MemoryCache& memory, PieceStore& pieces,
                Images& images, ImageService& service);

  Task<> Run();

  // Null unless a client in that place can open the window.
  const std::string* TicketFor(const std::string& place) const;

  // Does nothing if the chunk may not be shown. Not while a record is being applied.
  void Show(const ChunkKey& chunk);
  // Call for each committed piece of an owned chunk.
  void Hide(const ChunkKey& chunk);

  // Takes in the notes that clients have left. Call before counting or learning from later reads.
  void ReceiveNotes();
  Answered<HintMethod> Hint(const pb::HintRequest& note);

 private:
  struct Open {
    Open(std::unique_ptr<MemoryOffer> made, std::size_t slots)
        : offer(std::move(made)), window(offer->pages.board, slots), notes(offer->pages.inbox) {}

    std::unique_ptr<MemoryOffer> offer;
    WindowWriter window;
    NoteRing notes;
  };
  // The images that had been written by `version`, and were too young to show.
  struct Generation {
    MonotonicTime of_age{};
    Version version{};
    absl::btree_set<ChunkKey> chunks;
  };

  void FollowLog();
  void Vouch();
  void Age();
  void Take(const pb::HintRequest& note);

  NodeContext& node_;
  Follower& follower_;
  MemoryCache& memory_;
  PieceStore& pieces_;
  Images& images_;
  ImageService& service_;
  std::unique_ptr<Open> open_;  // Null if direct reads are off.

  Version map_version_{};
  std::shared_ptr<const Catalog> catalog_;
  Version aged_through_{};
  absl::btree_set<ChunkKey> young_;
  std::deque<Generation> generations_;
  MonotonicTime listen_until_ = MonotonicTime::min();
  Signal woken_;
  std::int64_t& reads_;
  std::int64_t& ready_reads_;
  std::int64_t& direct_reads_;
};

}  // namespace upwell
