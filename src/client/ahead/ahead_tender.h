// The fetcher's side of read-ahead: it starts each fetch in time, keeps the leases of the slices
// that have arrived, and tells the nodes what became of them.
#pragma once

#include <memory>
#include <span>

#include "client/ahead/ahead_queue.h"

namespace upwell {

// What a reader's threads and its tender share.
struct AheadState {
  AheadState(std::unique_ptr<Fetcher> by, std::shared_ptr<Reader> of, std::shared_ptr<Reader> as)
      : fetcher(std::move(by)), handle(std::move(of)), reader(std::move(as)) {}

  // Gives the queue to `use`, as this process has it.
  template <typename Use>
  auto With(Use use) const {
    const std::uint64_t process = fetcher->process();
    return queue.With([&](AheadQueue& held) {
      held.Enter(process);
      return use(held);
    });
  }

  // Brings the model up to date. Gives what the owners should now hear, if anything has changed.
  Hint InformModel(MonotonicTime now) const;

  const std::unique_ptr<Fetcher> fetcher;
  const std::shared_ptr<Reader> handle;  // Counts the reads.
  const std::shared_ptr<Reader> reader;  // Learns from them.
  const Guarded<AheadQueue> queue{};
};

// Makes the tender look at the queue, on the fetcher's runtime. It runs for as long as it has work.
void WakeTender(const std::shared_ptr<AheadState>& state);

// Gives the slice room for its cells, unless it has that, and a buffer that holds none of them.
Status ResetBuffer(const Layout& layout, Slice& slice);

}  // namespace upwell
