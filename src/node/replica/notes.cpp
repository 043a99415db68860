#include "node/replica/notes.h"

#include <fmt/ranges.h>

#include <set>

#include "base/sabotage.h"
#include "base/scope.h"
#include "base/status.h"
#include "log/state/panel.h"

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
  if (std::exchange(dismissed_panel_, panel.id()) != panel.id()) {
    // A notary of 0.7.0 takes half of its `failure_timeout`, if that is longer.
    const bool may_be_old = log_.state().level < Level::kRelease08;
    faded_at_ = Now() + std::max(kPanelFadesAfter,
                                 may_be_old ? options_.failure_timeout * 11 / 20 : Duration{});
  }
  return Now() >= faded_at_;
}

Notes::Tally Notes::Tally::operator+(const Tally& other) const {
  return {sure + other.sure, successors + other.successors, words + other.words,
          heirs + other.heirs, awaited + other.awaited};
}

bool Notes::Tally::SufficesWithAny(int more, std::span<const Tally> rest, const pb::Panel& panel,
                                   bool has_faded) const {
  if (more == 0) return Suffices(panel, has_faded);
  return more > std::ssize(rest) ||
         ((*this + rest.front()).SufficesWithAny(more - 1, rest.subspan(1), panel, has_faded) &&
          (Sabotaged("note-at-one-bench") ||
           SufficesWithAny(more, rest.subspan(1), panel, has_faded)));
}

// A notary that has ended misleads no reader, so it is as good as one that has the note. A
// successor may run in a clone of its machine's memory, and a word may be false. Those count once
// the panel has faded, which it has if a single seat's clock has run.
bool Notes::Tally::Suffices(const pb::Panel& panel, bool has_faded) const {
  // A machine that goes back with its memory forgets a note, so half of the seats get it if they
  // run.
  const int seats = BenchSize(panel);
  const int quorum = awaited > 0 ? (seats + 1) / 2 : BenchQuorum(panel);
  if (sure > 0 && Sabotaged("note-at-one-notary")) return true;
  const int proofs = sure + successors;
  if ((sure > 0 && proofs >= quorum) || proofs == seats) return true;
  // A machine often stays down after a power cut, so it also does if half have rebooted.
  // A notary of 0.6.0 has no `home` to tell a reboot from a clone by, so there it takes most.
  const bool knows_homes = std::ranges::count(panel.seats(), 0U, &pb::Notary::home) == 0;
  const bool has_heirs =
      2 * heirs >= seats + (knows_homes ? 0 : 1) && !Sabotaged("wait-for-all-heirs");
  return has_faded && proofs + words >= quorum &&
         (proofs > 0 || words == seats || has_heirs || Sabotaged("take-one-word"));
}

Task<Status> Notes::Deliver(pb::NoteRequest note) {
  const pb::Panel panel = log_.state().panel;
  const bool has_faded = PanelHasFaded();
  std::vector<Tally> tallies(panel.seats_size());
  // A reader believes the first bench that has answered.
  const auto suffices = [&](bool faded) {
    return Tally().SufficesWithAny(BenchSize(panel), tallies, panel, faded);
  };
  std::vector<pb::Notary> unheard;
  int under_way = 0;
  std::vector<std::uint64_t> with_new_heirs;
  Signal answered;
  const auto tell = [&](const pb::Notary& seat, Tally& tally) -> Task<> {
    const auto answer = co_await Tell(seat, note);
    if (answer.ok() && answer->from() != pb::NoteResponse::HEIR && seat.has_heir()) --tally.words;
    if (answer.ok() && answer->from() == pb::NoteResponse::NOTARY) {
      ++tally.sure;
    } else if (answer.ok() && answer->from() == pb::NoteResponse::SUCCESSOR) {
      ++tally.successors;
    } else if (answer.ok()) {
      if (!answer->may_be_clone() || Sabotaged("take-clone-for-reboot")) ++tally.heirs;
      if (!seat.has_heir()) {
        ++tally.words;
        with_new_heirs.push_back(seat.token());
      }
    } else if (!seat.has_heir()) {
      unheard.push_back(seat);
    }
    --under_way;
    if (answer.ok()) tally.awaited = 0;
    answered.NotifyAll();
  };
  Scope calls;
  for (std::size_t i = 0; const pb::Notary& seat : panel.seats()) {
    Tally& tally = tallies[i++];
    if (seat.ended()) {
      ++tally.sure;
    } else {
      if (seat.has_heir()) ++tally.words;
      ++under_way;
      tally.awaited = SeatRuns(log_.state(), seat) ? 1 : 0;
      calls.Spawn(tell(seat, tally));
    }
  }
  while (!suffices(has_faded) && under_way > 0) co_await answered.Wait();
  with_new_heirs_ = with_new_heirs;
  if (suffices(has_faded)) co_return trouble_ = {};
  if (suffices(true)) {
    troubled_since_ = MonotonicTime::min();  // No return of a node will end it sooner.
    co_return trouble_ = {Code::kUnavailable,
                          "overwrites, drops, deletions and revocations wait a few seconds, until "
                          "the notaries from before a reboot have surely fallen silent"};
  }
  if (trouble_.ok()) troubled_since_ = Now();
  co_return trouble_ = ExplainSilence(unheard);
}

Status Notes::ExplainSilence(const std::vector<pb::Notary>& unheard) const {
  std::set<std::uint32_t> nodes;
  for (const pb::Notary& seat : unheard) nodes.insert(seat.node());
  const bool one_runs = std::ranges::any_of(
      unheard, [&](const pb::Notary& seat) { return SeatRuns(log_.state(), seat); });
  const std::string remedy = fmt::format(
      ". Start them. If they, or what they replaced, will never run again, say so with `upwell "
      "drain --dead {}`",
      fmt::join(nodes, " "));
  return Error(Code::kUnavailable,
               "overwrites, drops, deletions and revocations wait, since the notaries of nodes {} "
               "do not answer{}",
               fmt::join(nodes, " and "), one_runs ? "" : remedy);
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
