// Shows that a node's copy of the log is fresh enough for one read, mostly without a barrier.
#pragma once

#include "node/replica/barriers.h"
#include "node/replica/notary.h"
#include "rpc/notary_caller.h"

namespace upwell {

class Freshness {
 public:
  enum class By : std::uint8_t { kNotaries, kBarrier };

  Freshness(const LogView& log, Runtime& runtime, Barriers& barriers, const Notary& notary)
      : log_(log), barriers_(barriers), notary_(notary), caller_(runtime) {}

  Task<> Run();

  // On success, this node has applied every record from before the call that concerns these chunks
  // of the array, or anybody's right to read it. By a barrier, it has applied all others too.
  Task<Result<By>> Await(ArrayId array, const Sketch& chunks);

  // Whether the panel left this node's last question unanswered.
  bool IsSilent() const { return panel_ && !panel_->answers(); }
  // Whether the panel has for some seconds left this node's datagrams unanswered.
  bool IsUnheard() const;
  // Whether this node's notary is on the panel.
  bool Sits() const;

 private:
  // All who come to ask about one array at one time share a question.
  struct Shared {
    Sketch chunks;
    Future<Testimony> testimony;
  };

  Task<> Ask(ArrayId array);
  bool Holds(const Testimony& testimony, ArrayId array, const Sketch& chunks) const;

  const LogView& log_;
  Barriers& barriers_;
  const Notary& notary_;
  NotaryCaller caller_;
  std::shared_ptr<const Panel> panel_;  // Null if the log names none.
  MonotonicTime heard_at_;              // Or else when the panel was new.
  std::map<ArrayId, Shared> unsent_;
  Scope asking_;
};

}  // namespace upwell
