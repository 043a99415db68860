// The order in which waiting requests are served.
#pragma once

#include <absl/functional/function_ref.h>

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <cstdint>
#include <map>

#include "base/requester.h"
#include "base/time.h"

namespace upwell {

// A higher rank goes first. Within a rank, users take turns, and within a user its clients do,
// each by the amounts that it has been served. So more threads gain nobody a larger share. A
// client's own requests keep their order, with guesses last and by deadline. Not thread-safe.
//
// It is start-time fair queueing, on two levels. Each operation takes logarithmic time.
class FairQueue {
  struct Flow;

 public:
  class Entry : public boost::intrusive::list_base_hook<> {
   public:
    Entry(Requester from, std::int64_t wanted, MonotonicTime deadline = MonotonicTime::min())
        : requester(from), amount(wanted), due(deadline) {}

    // Whether its user has had less than another of its rank that waits. Requires it to be queued.
    bool owed() const;

    const Requester requester;
    const std::int64_t amount;
    const MonotonicTime due;

   private:
    friend class FairQueue;
    Flow* flow_ = nullptr;
  };

  bool empty() const { return root_.waiting.empty(); }

  // Whoever was not waiting starts up to `credit` ahead of those who were. Without that, a user
  // who asks for one thing at a time would lose its share in every pause. A user may get more.
  void Push(Entry& entry, std::int64_t credit, std::int64_t user_credit = 0);
  // The next to serve among the users whose own next entry is `eligible`, or null.
  Entry* Next(absl::FunctionRef<bool(const Entry&)> eligible);
  // Takes it out, and charges its user and client for it if it was `served`.
  void Remove(Entry& entry, bool served);

 private:
  // A rank, a user, a client, or a client's guesses or real requests.
  struct Flow : boost::intrusive::set_base_hook<
                    boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    bool operator<(const Flow& other) const { return start < other.start; }
    Flow& Join(std::uint32_t key, bool takes_turns, std::int64_t credit);

    Flow* parent = nullptr;
    bool charged = false;    // If not, `start` is a fixed place.
    std::int64_t start = 0;  // On its parent's clock.
    std::int64_t clock = 0;  // The latest start of a child that was served.
    std::size_t forget_at = 0;
    boost::intrusive::multiset<Flow, boost::intrusive::constant_time_size<false>> waiting;
    std::map<std::uint32_t, Flow> children;
    boost::intrusive::list<Entry> entries;
  };

  Flow root_;
};

}  // namespace upwell
