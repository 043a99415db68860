// Who has lately asked how much of a node, and how long they waited.
#pragma once

#include <map>
#include <memory>
#include <tuple>
#include <vector>

#include "rpc/call.h"
#include "upwell/load.h"

namespace upwell {

// A number for the machine that a client runs on, as its address shows it. Never zero.
std::uint32_t ClientMachineOf(const Origin& origin);

// It keeps rates, which fade within seconds, so it need not remember clients that have left.
class Usage {
 public:
  class Meter {
   public:
    explicit Meter(const Origin& origin);

    // Takes each of its rates as an amount that has just passed.
    void Add(const ClientLoad& amounts);
    std::int64_t& running() { return load_.running; }

   private:
    friend class Usage;
    void Fade();

    ClientLoad load_;
    std::uint32_t machine_;
    MonotonicTime faded_at_;
    MonotonicTime used_at_ = MonotonicTime::min();
  };

  // All connections of one client share it. It is not forgotten while anyone holds it.
  std::shared_ptr<Meter> MeterOf(const Origin& origin);

  // Whether the client has no connection left.
  bool HasLeft(const Requester& requester) const;

  // How many have read or written since then, or are waiting to.
  struct Count {
    std::int64_t clients = 0;
    std::int64_t machines = 0;
  };
  Count ClientsSince(MonotonicTime time) const;

  // Counts a load from the archive for the running task's requester.
  void NoteArchiveRead(std::int64_t bytes);

  // The busiest users, with an empty `client`, and then the busiest clients.
  std::vector<ClientLoad> Busiest();

 private:
  void Forget();

  std::map<std::tuple<std::uint32_t, Rank, std::uint32_t>, std::shared_ptr<Meter>> meters_;
  std::size_t forget_at_ = 0;
};

}  // namespace upwell
