// A helper's copies of hot chunks that other nodes serve.
#pragma once

#include "node/common/options.h"
#include "node/read/hot_sources.h"
#include "node/replica/log_view.h"
#include "rpc/caller.h"
#include "runtime/runtime.h"

namespace upwell {

// A helper never decides what is fresh: for each read it asks a serving member whether its copy
// still is. Reads that wait for the same chunk share one question.
//
// It also follows the log, and fetches a hot tile's next step as soon as that is written.
class HotImages {
 public:
  struct Checked {
    Image image;
    Version at{};  // The image was the chunk's newest at this position.
    Tier tier = Tier::kMemory;
    LoadWatch::Crowd crowd = {};
  };
  // One of the readers that wait, so that the owner's policy hears of the crowd.
  struct Asker {
    ReaderId reader{};
    std::string_view hint = {};
  };

  HotImages(const LogView& log, const NodeOptions& options, Runtime& runtime, Caller& caller,
            MemoryCache& memory, ImageService& local)
      : log_(log),
        options_(options),
        memory_(memory),
        sources_(log, options, runtime, caller, local) {}

  // As fresh as a read that begins now, and at or after `not_before`. On return, this node has
  // applied every drop that may have touched the image.
  Task<Result<Checked>> Check(Images::LayoutPtr layout, ChunkKey chunk, Version not_before,
                              Asker asker);

  void OnCommit(const CommittedWrite& write);
  // Lets go of the copies that nobody reads any more.
  Task<> Run();
  // Lets go of all copies but those that a read is waiting for.
  void Evict();

 private:
  struct Round {
    Version not_before{};
    ReaderId reader{};
    std::string hint = {};
    Future<Result<Checked>> answer = {};
  };
  struct Copy {
    std::optional<Image> image;
    Semaphore::Permit permit;
    MonotonicTime last_used;
    std::optional<Round> next;  // Not yet begun, so new readers may join it.
    bool asking = false;
  };
  struct Tile {
    std::uint32_t step_read = 0;  // The latest.
    std::uint32_t step_written = 0;
    std::int64_t cells_written = 0;
  };

  Round& NextRound(const Images::LayoutPtr& layout, const ChunkKey& chunk);
  Task<> AskUntilIdle(Images::LayoutPtr layout, ChunkKey chunk);
  Task<Result<Checked>> Ask(const Layout& layout, const ChunkKey& chunk, Copy& copy,
                            const Round& round);
  std::optional<Semaphore::Permit> MakeRoom(std::int64_t bytes);

  const LogView& log_;
  const NodeOptions& options_;
  MemoryCache& memory_;
  HotSources sources_;
  std::map<ChunkKey, Copy> copies_;
  std::map<ChunkKey, Tile> tiles_;  // Keyed with a step of zero.
  Scope asking_;
};

}  // namespace upwell
