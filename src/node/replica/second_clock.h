// Checks this member's lease by another machine's clock, since a pause may have stopped its own.
#pragma once

#include "node/replica/barriers.h"
#include "rpc/call.h"
#include "wire/holder_methods.h"

namespace upwell {

// A paused machine may wake with a lease that looks valid long after the cluster has gone on
// without it. So a lease counts only as far as a peer's clock or the reader's agrees.
//
// Both give a **reading**: a time on this node's clock such that every lease of this member truly
// had as long left as it seems to have from there. A client that adds the time since, by its own
// clock, gets a reading for its next request. So a steady reader costs no message.
class SecondClock {
 public:
  SecondClock(const LogView& log, Counters& counters, Caller& caller, Barriers& barriers)
      : log_(log), caller_(caller), barriers_(barriers), checks_(counters["clock_checks"]) {}

  void OnRecord(const AppliedRecord& applied);
  Task<> Run();

  // Whether one pause could stop this node and that reader while the cluster goes on. Its clock is
  // then no second one, and nobody would be awake to recall its cells, so it may hold none.
  bool PausesWith(const Origin& reader) const;
  // The request's reading, if it shows that the lease holds.
  std::optional<MonotonicTime> ReadingIn(const pb::ReadRequest& request,
                                         const Origin& reader) const;
  // Gives a reading for the time of the call, from a peer or else by a barrier. On success, this
  // node has applied every edit that was acknowledged by then, and knows if it has lost a shard.
  // All who wait at one time share one question.
  Task<Result<MonotonicTime>> Check();

  // Cuts the answer's lease to what is left at `reading`, and gives the client that reading.
  void Sign(const pb::ReadRequest& request, MonotonicTime reading,
            pb::ReadResponse& response) const;

  Answered<LeaseLeftMethod> LeaseLeft(const pb::Empty& request);

 private:
  using Reading = Future<Result<MonotonicTime>>;

  Task<> AskPeer(MemberId peer, MonotonicTime began, Reading reading);
  Task<> PassBarrier(MonotonicTime began, Reading reading);
  MemberId NextPeer();

  const LogView& log_;
  Caller& caller_;
  Barriers& barriers_;
  std::int64_t& checks_;
  Version last_edit_{};
  struct {
    MonotonicTime began;
    MonotonicTime reading;
  } last_check_{};
  std::optional<Reading> next_;  // Not yet begun, so new callers may join it.
  Signal wanted_;
  std::size_t turn_ = 0;  // Moves on when a peer is late.
};

}  // namespace upwell
