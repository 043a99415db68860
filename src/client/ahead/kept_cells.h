// Reads that are answered from cells which their handle has read before. Each is as fresh as any
// other read. See docs/internals/kept-cells.md.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <span>

#include "client/ahead/fetch_loop.h"

namespace upwell {

// One handle's part of the process's shelf. Thread-safe.
class KeptCells {
 public:
  // Both must outlive it.
  KeptCells(Reader& handle, const Fetcher& fetcher);
  KeptCells(const KeptCells&) = delete;
  KeptCells& operator=(const KeptCells&) = delete;
  ~KeptCells();

  // What it has that holds the cells of the one box, which may be out of date. Null if nothing.
  std::shared_ptr<const KeptBox> Find(std::span<const Box> boxes) const;
  // Nothing if the read also needs a node.
  std::optional<Question> QuestionFor(const KeptBox& kept, const Box& box, FreshShape shape) const;
  // Whether `kept` may answer the read. It is let go if the testimony speaks against it.
  bool Confirm(const KeptBox& kept, const Box& box, const ReadOptions& options,
               const Testimony& testimony);
  // The same for a read that may wait. If that gives false, `kept` is gone.
  Task<Result<bool>> Confirm(Client& client, const KeptBox& kept, const Box& box,
                             ReadOptions options);

  // Reads from the nodes, and keeps the cells, or their whole chunks, if those seem likely to be
  // read again. `on_course` says that the reader's model foresaw this read or the one before.
  Task<Result<ReadInfo>> Read(Client& client, std::span<const Box> boxes, std::span<std::byte> out,
                              ReadOptions options, bool on_course);

 private:
  struct Wish {
    Box box;
    bool on_trial = false;
  };
  struct Habits {
    void Rest();

    std::shared_ptr<const Attestation> attested;  // For the cells that are read from now on.
    std::int64_t strays = 0;                      // Reads in a row that were not on course.
    std::int64_t resting_reads = 0;               // So many more are not kept.
    std::int64_t next_rest_reads = 0;
  };

  std::optional<Wish> Choose(const Box& box, bool on_course);
  Task<std::shared_ptr<const Attestation>> AttestationFor(Client& client, const Box& box);
  Task<Result<ReadInfo>> ReadChunks(Client& client, const KeptBox& chunks, std::byte* cells,
                                    const Box& box, std::span<std::byte> out, ReadOptions options);
  void Discard(const KeptBox& kept);
  Box ChunksAround(const Box& box) const;
  CellShelf& shelf() const { return fetcher_.commons().shelf; }
  std::int64_t limit_bytes() const;

  Reader& handle_;
  const Fetcher& fetcher_;
  const std::uint64_t owner_;
  std::atomic<bool> has_counted_ = false;
  std::atomic<bool> has_kept_ = false;
  Guarded<Habits> habits_;
};

}  // namespace upwell
