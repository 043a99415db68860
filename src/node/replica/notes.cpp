#include "node/replica/notes.h"

#include <fmt/ranges.h>

#include "base/sabotage.h"
#include "base/scope.h"
#include "base/status.h"
#include "log/panel.h"

namespace upwell {

Task<Status> Notes::Give(const Disturbance& disturbance) {
  UPWELL_CO_TRY(trouble_);
  pb::NoteRequest note;
  note.set_mark(Raw(log_.state().version) + (Sabotaged("mark-last-version") ? 0 : 1));
  for (const auto& [array, chunks] : disturbance.chunks) {
    pb::NoteRequest::Chunks& out = *note.add_chunks();
    out.set_array(Raw(array));
    out.set_start(chunks.steps.start);
    out.set_stop(chunks.steps.stop);
    if (chunks.tiles != Sketch::kAllTiles)
      out.mutable_tiles()->Assign(chunks.tiles.begin(), chunks.tiles.end());
  }
  ++given_;
  co_return co_await Deliver(std::move(note));
}

Task<Status> Notes::Check() { return Deliver({}); }

Task<bool> Notes::AllAnswer(pb::Panel panel) {
  std::vector<Task<Result<pb::NoteResponse>>> calls;
  for (const pb::Notary& seat : panel.seats()) calls.push_back(Tell(seat, {}));
  const auto answers = co_await WhenAll(std::move(calls));
  co_return std::ranges::all_of(answers, [](const auto& answer) {
    return answer.ok() && answer->from() == pb::NoteResponse::NOTARY;
  });
}

Status Notes::LastingTrouble() const {
  return Now() > troubled_since_ + follower_.Timeout() ? trouble_ : Status();
}

bool Notes::PanelHasFaded() {
  const pb::Panel& panel = log_.state().panel;
  if (Sabotaged("take-word-at-once")) return true;
  if (!panel.dismissed()) return false;
  if (std::exchange(dismissed_panel_, panel.id()) != panel.id())
    faded_at_ = Now() + NotaryFadesAfter(options_) * 11 / 10;  // Their clocks may run slow.
  return Now() >= faded_at_;
}

// A notary that has ended misleads no reader, so it is as good as one that has the note. An heir
// may be the clone of a machine that still runs, so its word counts only once the panel has faded.
Task<Status> Notes::Deliver(pb::NoteRequest note) {
  const pb::Panel panel = log_.state().panel;
  const bool has_faded = PanelHasFaded();
  int lacking = Sabotaged("note-at-one-notary") ? std::min(panel.seats_size(), 1)
                                                : NoteQuorum(panel.seats_size());
  int heirs = 0;
  std::size_t under_way = 0;
  std::vector<std::uint32_t> unheard;
  std::vector<std::uint64_t> with_new_heirs;
  Signal answered;
  const auto tell = [&](const pb::Notary& seat) -> Task<> {
    const auto answer = co_await Tell(seat, note);
    const bool from_heir = answer.ok() && answer->from() == pb::NoteResponse::HEIR;
    if (from_heir && !seat.has_heir()) with_new_heirs.push_back(seat.token());
    if (!answer.ok() && !seat.has_heir()) {
      unheard.push_back(seat.node());
    } else if ((from_heir || !answer.ok()) && !has_faded) {
      ++heirs;
    } else {
      --lacking;
    }
    --under_way;
    answered.NotifyAll();
  };
  Scope calls;
  for (const pb::Notary& seat : panel.seats()) {
    if (seat.ended() || (seat.has_heir() && has_faded)) {
      --lacking;
    } else {
      ++under_way;
      calls.Spawn(tell(seat));
    }
  }
  while (lacking > 0 && under_way > 0) co_await answered.Wait();
  with_new_heirs_ = with_new_heirs;
  if (lacking <= 0) co_return trouble_ = {};
  if (heirs >= lacking) {
    troubled_since_ = MonotonicTime::min();  // No return of a node will end it sooner.
    co_return trouble_ = {Code::kUnavailable,
                          "overwrites, drops, deletions and revocations wait a few seconds, until "
                          "the notaries from before a reboot have surely fallen silent"};
  }
  if (trouble_.ok()) troubled_since_ = Now();
  std::ranges::sort(unheard);
  co_return trouble_ =
      Error(Code::kUnavailable,
            "overwrites, drops, deletions and revocations wait, since the notaries of nodes {} "
            "do not answer. Start them, or if they will never run again, say so with `upwell "
            "drain --dead {}`",
            fmt::join(unheard, " and "), fmt::join(unheard, " "));
}

Task<Result<pb::NoteResponse>> Notes::Tell(pb::Notary seat, pb::NoteRequest note) {
  *note.mutable_to() = seat;
  if (seat.token() == own_.token()) {
    UPWELL_CO_LET(answer, co_await own_.Note(note));
    co_return answer.message;
  }
  const std::string address = log_.state().AddressOf(NodeId{seat.node()});
  UPWELL_CO_LET(reply,
                co_await caller_.Call<NoteMethod>(address, note, Now() + follower_.Timeout()));
  co_return reply.message;
}

}  // namespace upwell
