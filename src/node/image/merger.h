// Merges fresh pieces into images in memory: a step that was just written is about to be read.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "node/image/images.h"
#include "node/replica/log_view.h"

namespace upwell {

// A chunk is merged as soon as a chunk's worth of cells has come, or else after a short while. It
// never fetches a base from the archive for that.
class Merger {
 public:
  Merger(const LogView& log, Images& images, PieceStore& pieces, const DirtyChunks& dirty)
      : log_(log), images_(images), pieces_(pieces), dirty_(dirty) {}

  void OnWritten(const ChunkKey& chunk, const DirtyPiece& piece);
  Task<> Run();

 private:
  struct Fresh {
    Images::LayoutPtr layout;
    Version after{};  // Its fresh pieces are the ones after this.
    std::int64_t bytes = 0;
  };

  Task<> Work();
  Task<> Merge(ChunkKey chunk, Fresh fresh);

  const LogView& log_;
  Images& images_;
  PieceStore& pieces_;
  const DirtyChunks& dirty_;
  absl::btree_map<ChunkKey, Fresh> fresh_;
  std::deque<ChunkKey> full_;
  std::deque<std::pair<MonotonicTime, ChunkKey>> waiting_;
  Signal changed_;
};

}  // namespace upwell
