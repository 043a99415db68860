// The fetcher's side of read-ahead: it fetches slices in batches and in time.
#pragma once

#include <memory>
#include <span>

#include "client/ahead/slice_queue.h"
#include "client/read/read_buffer.h"

namespace upwell {

// The client that fetches a reader's slices, as any thread sees it.
class Fetcher {
 public:
  virtual ~Fetcher() = default;
  // These two are the calling process's, so they change at a fork.
  virtual std::uint64_t process() const = 0;
  virtual AheadCommons& commons() const = 0;
  // The most that the whole process may hold.
  virtual std::int64_t budget_bytes() const = 0;
  // Runs `work` on the client's runtime. If there can be none, readers fetch for themselves.
  virtual void Post(std::function<void(Client&)> work) = 0;
};

// What a reader's threads and its fetch loop share.
struct AheadState {
  AheadState(std::unique_ptr<Fetcher> by, std::shared_ptr<Reader> of, std::shared_ptr<Reader> as)
      : fetcher(std::move(by)), handle(std::move(of)), reader(std::move(as)) {}

  // Gives the queue to `use`, as this process has it.
  template <typename Use>
  auto With(Use use) const {
    const std::uint64_t process = fetcher->process();
    return queue.With([&](SliceQueue& held) {
      held.Enter(process);
      return use(held);
    });
  }

  // Brings the model up to date. Gives what the owners should hear of a new declaration, if any.
  Hint InformModel(MonotonicTime now) const;

  const std::unique_ptr<Fetcher> fetcher;
  const std::shared_ptr<Reader> handle;  // Counts the reads.
  const std::shared_ptr<Reader> reader;  // Learns from them.
  const Guarded<SliceQueue> queue{};
};

// Makes the loop look at the queue, on the fetcher's runtime. It runs for as long as it has work.
void WakeFetchLoop(const std::shared_ptr<AheadState>& state);

// Whether `second` is among what may be fetched for a reader whose only read was `first`.
bool IsOpeningGuess(const Reader& reader, const Box& first, const Box& second);

// Whether a guess may be larger than its read, which is cut out only on the notaries' word.
bool MayEnclose(Client& client);

// Gives the slice room for its cells, unless it has that.
Status MakeRoom(Slice& slice);

// Fills slices of one reader with one read, at one version.
class SliceBuffer {
 public:
  // Requires slices that have no cells yet, or all have those of one version. The caller must own
  // their cells for as long as this lasts.
  SliceBuffer(const Layout& layout, std::vector<std::shared_ptr<Slice>> slices);

  // Cells that the slices have travel only if they have changed. After a failure they may have
  // some. See `upwell::Fetch`.
  Task<Status> Fetch(Client& client, const Reader& reader, const Hint& hint, ReadOptions options,
                     bool is_guess);

  const std::vector<std::shared_ptr<Slice>>& slices() const { return slices_; }
  std::int64_t received_bytes() const { return buffer_ ? buffer_->received_bytes : 0; }
  // These two require a fetch that has succeeded.
  const ReadBuffer& buffer() const { return *buffer_; }
  std::size_t SliceOf(const PieceRef& piece) const { return slice_of_box_[piece.box]; }

 private:
  std::pair<std::size_t, std::int64_t> KeyOf(const PieceRef& piece) const;
  bool Has(const PieceRef& piece) const;

  const Layout& layout_;
  const std::vector<std::shared_ptr<Slice>> slices_;
  std::vector<Box> boxes_;
  std::vector<std::size_t> slice_of_box_;
  std::optional<ReadBuffer> buffer_;
};

}  // namespace upwell
