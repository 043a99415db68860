#include "node/lease/reader_leases.h"

#include <absl/cleanup/cleanup.h>

#include "base/check.h"
#include "base/sabotage.h"
#include "log/breadth.h"

namespace upwell {
namespace {

// Past these, nothing more is held, and readers ask instead.
constexpr std::int64_t kMaxHeldCuts = 262'144;
constexpr std::size_t kMaxSessions = 32'768;
// Once a write has met a lease, its chunk is not held until writes have left it alone this long. So
// a loop of overwrites waits only once.
constexpr Duration kCoolingOff = 10s;
// However long the cluster's lease is, a silent reader holds a writer up for no longer.
constexpr Duration kLongestLease = 1500ms;

// In the snapshot of that name, or with none in the present. Null if there is no such array.
std::shared_ptr<const ArrayEntry> FindIn(const Catalog& catalog, ArrayId array,
                                         const std::string& snapshot) {
  if (snapshot.empty()) return catalog.Find(array);
  const auto* pinned = catalog.snapshots.Get(snapshot);
  return pinned != nullptr ? catalog.Find(array, **pinned) : nullptr;
}

}  // namespace

ReaderLeases::ReaderLeases(const LogView& log, Barriers& barriers, SecondClock& clock,
                           const AccessControl& access, Caller& caller, Counters& counters)
    : log_(log),
      barriers_(barriers),
      clock_(clock),
      access_(access),
      caller_(caller),
      granted_(counters["reader_leases"]),
      recalls_(counters["lease_recalls"]),
      unanswered_recalls_(counters["lease_recalls_unanswered"]) {}

bool ReaderLeases::IsAheadOfWriters(const Layout& layout, const Cut& cut) const {
  const auto last = last_staged_step_.find(layout.array);
  return last != last_staged_step_.end() && cut.box[layout.order_dim].stop > last->second &&
         cut.chunk.step == last->second / layout.chunk_shape[layout.order_dim];
}

void ReaderLeases::Release(const pb::LeaseRequest& request) {
  const auto session = sessions_.find(request.session());
  if (session == sessions_.end()) return;
  for (const std::uint64_t hold : request.released()) Drop(session->second, hold);
}

void ReaderLeases::Grant(const pb::ReadRequest& request, const Account& account,
                         std::span<const Cut> cuts, std::int64_t until,
                         pb::ReadResponse& response) {
  clock_.AddWord(request, response);
  Session* session = Open(request.lease().session());
  if (session == nullptr) return;
  response.set_term(session->term);
  if (session->holds.empty()) session->account = account;
  if (!IsFounded(*session)) Recall(*session);
  if (session->recalled || !barriers_.HasLease() || account.grant != session->account.grant) return;
  if (!request.has_sentry()) return;  // Nobody would recall it if this machine were paused.

  const auto array = FindIn(*log_.state().catalog, ArrayId{request.array()}, request.snapshot());
  if (array && held_count_ + std::ssize(cuts) <= kMaxHeldCuts) {
    Hold hold{request.snapshot(), BreadthOf(*array), log_.state().version};
    hold.steps.reserve(cuts.size());
    for (const Cut& cut : cuts) {
      const Range& steps = cut.box[array->layout->order_dim];
      if (steps.stop <= until) hold.steps.emplace_back(cut.chunk, steps);
    }
    if (!hold.steps.empty() && IsFounded(hold, account)) {
      response.set_held_until(until);
      response.set_breadth(hold.breadth);
      Add(*session, request.lease().hold(), std::move(hold));
    }
  }
  // A recall must always have a way to the client, whose clock may stop.
  if (session->holds.empty() || !(session->listening || Sabotaged("lease-to-the-deaf"))) return;
  const MonotonicTime now = Now();
  const MonotonicTime expiry = Sabotaged("lease-outlives-member")
                                   ? now + 4 * log_.state().lease()
                                   : std::min(barriers_.LeaseExpiry(), now + kLongestLease);
  session->expiry = std::max(session->expiry, expiry);
  response.set_lease_ns((expiry - now).count());
  if (!Sabotaged("trust-own-clock")) response.set_unconfirmed_at(Raw(log_.state().version));
  ++granted_;
}

Task<> ReaderLeases::AwaitListener(std::uint64_t id) {
  Session* session = Open(id);
  if (session == nullptr || session->listening || session->recalled) co_return;
  ++session->waiters;
  const absl::Cleanup done = [session] { --session->waiters; };
  co_await session->changed.Wait(Now() + kLongestLease);
}

Task<> ReaderLeases::EndOn(std::span<const Cut> cuts) {
  std::vector<Session*> holders;
  for (const Cut& cut : cuts) {
    const auto array = log_.state().catalog->Find(cut.chunk.array);
    if (!array) continue;
    const int order_dim = array->layout->order_dim;
    const Range& written = cut.box[order_dim];
    if (array->layout->chunk_shape[order_dim] > 1) {
      std::int64_t& last = last_staged_step_[cut.chunk.array];
      last = std::max(last, written.stop - 1);
    }
    bool contended = IsContended(cut.chunk);
    if (const auto held = held_.find(cut.chunk); held != held_.end()) {
      for (const auto& [session, hold, steps] : held->second) {
        if (steps.start >= written.stop || written.start >= steps.stop) continue;
        holders.push_back(session);
        contended = contended || Now() < session->expiry;
      }
    }
    if (contended && !Sabotaged("lease-contended-cells"))
      contended_until_[cut.chunk] = Now() + kCoolingOff;
  }
  if (!holders.empty() && !Sabotaged("write-under-lease")) co_await End(std::move(holders));
}

Task<> ReaderLeases::EndUnfounded() {
  std::vector<Session*> unfounded;
  for (auto& [id, session] : sessions_) {
    session.founded_in = 0;
    if (!barriers_.HasLease() || !IsFounded(session)) unfounded.push_back(&session);
  }
  std::erase_if(unfounded, [](const Session* session) { return session->holds.empty(); });
  co_await End(std::move(unfounded));
}

Task<> ReaderLeases::AwaitEndedEverywhere(const pb::Change& change, Version version,
                                          const Catalog* before) {
  const LogState& state = log_.state();
  const auto may_end_leases = [&](const pb::Edit& edit) {
    if (!edit.has_resize())
      return edit.has_rename() || edit.has_revoke_user() || edit.has_unpublish() ||
             edit.has_clear_cells();
    const auto array = state.catalog->Find(ArrayId{edit.resize().array()});
    const auto old = before != nullptr ? before->Find(ArrayId{edit.resize().array()}) : nullptr;
    // A member that has yet to hear that the array grows at all still answers for its length.
    return !array || !old || BreadthOf(*array) != BreadthOf(*old) ||
           (array->first_grown > older_than_leases_ && !array->length_unleased &&
            !Sabotaged("first-growth-under-lease"));
  };
  const bool needed =
      state.last_freed >= version || std::ranges::any_of(change.edits(), may_end_leases);
  if (!needed || state.lease() == Duration{} || Sabotaged("edit-under-lease")) co_return;
  const MonotonicTime leases_over = Now() + Lease::LongestLife(state.lease());
  pb::EndLeasesRequest request;
  request.set_version(Raw(version));
  std::vector<MemberId> answered;
  const auto ask = [&](MemberId member) -> Task<> {
    if (co_await EndAt(member, request, leases_over)) co_return answered.push_back(member);
    // A member is logged as gone only once its leases have ended.
    while (state.members.contains(member) && co_await log_.NextBatch(leases_over)) {
    }
  };
  Scope asking;
  for (const auto& [member, entry] : state.members) asking.Spawn(ask(member));
  const std::size_t asked = state.members.size();
  co_await asking.Join(leases_over);
  asking.Cancel();
  if (answered.size() == asked || Sabotaged("no-alarm-at-edit")) co_return;
  // A silent member may be paused together with readers, whose leases then never run out.
  request.set_raise_alarms(true);
  const MonotonicTime deadline = Now() + state.lease();
  std::vector<Task<bool>> raising;
  for (const MemberId member : answered) raising.push_back(EndAt(member, request, deadline));
  co_await WhenAll(std::move(raising));
}

Task<bool> ReaderLeases::EndAt(MemberId member, pb::EndLeasesRequest request,
                               MonotonicTime deadline) {
  request.set_member(Raw(member));
  if (member == log_.self()) co_return (co_await EndLeases(request)).ok();
  co_return (co_await caller_.Call<EndLeasesMethod>(log_.AddressOf(member), request, deadline))
      .ok();
}

Answered<RecallMethod> ReaderLeases::AwaitRecall(const pb::RecallRequest& request) {
  Session* session = Open(request.session());
  if (session == nullptr) co_return Error(Code::kUnavailable, "this node has too many readers");
  if (request.ended()) {
    session->expiry = MonotonicTime::min();
    session->recalled = true;
    while (!session->holds.empty()) Drop(*session, session->holds.begin()->first);
  }
  session->listening = true;
  session->changed.NotifyAll();
  ++session->waiters;
  // A broken connection does not show that the client knows, so the lease still has to run out.
  const absl::Cleanup deaf = [session] {
    --session->waiters;
    session->recalled = true;
    session->kept_until = Now() + kLongestLease;
  };
  while (!session->recalled) co_await session->changed.Wait();
  co_return Answer<pb::Empty>{};
}

Answered<EndLeasesMethod> ReaderLeases::EndLeases(const pb::EndLeasesRequest& request) {
  if (MemberId{request.member()} != log_.self())
    co_return Error(Code::kWrongNode, "this node has rejoined");
  if (!co_await log_.WaitApplied(Version{request.version()}, Now() + log_.state().lease()))
    co_return Error(Code::kUnavailable, "this node is behind the log");
  co_await (request.raise_alarms() ? clock_.RaiseAlarms() : EndUnfounded());
  co_return Answer<pb::Empty>{};
}

Task<> ReaderLeases::Age() {
  for (;;) {
    const Version version = log_.state().version;
    co_await Sleep(Lease::LongestLife(log_.state().lease()));
    older_than_leases_ = version;
  }
}

Task<> ReaderLeases::Run() {
  Scope aging;
  if (log_.state().lease() > Duration{}) aging.Spawn(Age());
  for (;;) {
    co_await Sleep(kLongestLease);
    const MonotonicTime now = Now();
    const bool crowded = held_count_ > kMaxHeldCuts / 2;
    std::erase_if(sessions_, [&](const auto& entry) {
      Session& session = sessions_.at(entry.first);
      if (now < session.expiry) return false;
      if (crowded && !session.holds.empty()) Recall(session);
      if (session.waiters > 0 || now < session.kept_until) return false;
      while (!session.holds.empty()) Drop(session, session.holds.begin()->first);
      return true;
    });
    absl::erase_if(contended_until_, [now](const auto& chunk) { return now >= chunk.second; });
    std::erase_if(last_staged_step_,
                  [this](const auto& array) { return !log_.state().catalog->Find(array.first); });
  }
}

// Null if there is no room for another.
ReaderLeases::Session* ReaderLeases::Open(std::uint64_t id) {
  if (sessions_.size() >= kMaxSessions && !sessions_.contains(id)) return nullptr;
  const auto [entry, is_new] = sessions_.try_emplace(id);
  if (is_new) {
    entry->second.term = Raw(log_.self()) << 32 | ++terms_;
    entry->second.kept_until = Now() + kCoolingOff;
  }
  return &entry->second;
}

void ReaderLeases::Add(Session& session, std::uint64_t number, Hold hold) {
  UPWELL_CHECK(!session.recalled, "a recalled session was given a hold");
  for (const auto& [chunk, steps] : hold.steps) {
    if (hold.snapshot.empty()) held_[chunk].push_back({&session, number, steps});
  }
  held_count_ += std::ssize(hold.steps);
  session.holds.emplace(number, std::move(hold));
}

void ReaderLeases::Drop(Session& session, std::uint64_t hold) {
  while (const auto dropped = session.holds.extract(hold)) {
    for (const auto& [chunk, steps] : dropped.mapped().steps) {
      const auto held = held_.find(chunk);
      if (held == held_.end()) continue;
      const auto gone = std::ranges::remove_if(held->second, [&](const HeldSteps& of) {
        return of.session == &session && of.hold == hold;
      });
      held->second.erase(gone.begin(), gone.end());
      if (held->second.empty()) held_.erase(held);
    }
    held_count_ -= std::ssize(dropped.mapped().steps);
  }
  UPWELL_CHECK(held_count_ >= std::ssize(held_), "{} cuts are held in {} chunks", held_count_,
               held_.size());
}

// Rises with each change to the catalog or to the shards' members.
std::uint64_t ReaderLeases::Era() {
  const LogState& state = log_.state();
  if (era_of_.first != state.catalog || era_of_.second != state.map_version) {
    era_of_ = {state.catalog, state.map_version};
    ++era_;
  }
  return era_;
}

bool ReaderLeases::IsFounded(const Hold& hold, const Account& account) const {
  const ArrayId id = hold.steps.front().first.array;
  const auto array = FindIn(*log_.state().catalog, id, hold.snapshot);
  if (!array || !access_.Check(account, {id, hold.snapshot}).ok()) return false;
  const bool present = hold.snapshot.empty();
  if (present && (BreadthOf(*array) != hold.breadth || array->AwaitsSource())) return false;
  return std::ranges::all_of(hold.steps, [&](const auto& held) {
    const auto& [chunk, steps] = held;
    const auto* seat = log_.SeatIn(array->layout->ShardOf(chunk));
    return seat != nullptr && seat->role == pb::ROLE_SERVING && seat->since <= hold.since &&
           !array->dropped.Touches(steps) &&
           (!present || steps.stop <= FirstUnleasedStep(*array) ||
            Sabotaged("lease-unwritten-cells"));
  });
}

// An edit's call to end leases may never have come, so each renewal looks for itself.
bool ReaderLeases::IsFounded(Session& session) {
  if (session.holds.empty()) return true;
  if (!RightsOf(log_.state(), session.account).ok()) return false;
  if (session.founded_in == Era()) return true;
  if (session.founded_in != 0 && Sabotaged("renew-unfounded-holds")) return true;
  const bool founded = std::ranges::all_of(
      session.holds, [&](const auto& hold) { return IsFounded(hold.second, session.account); });
  if (founded) session.founded_in = Era();
  return founded;
}

void ReaderLeases::Recall(Session& session) {
  if (std::exchange(session.recalled, true)) return;
  session.changed.NotifyAll();
  ++recalls_;
}

Task<> ReaderLeases::End(std::vector<Session*> sessions) {
  for (Session* session : sessions) {
    ++session->waiters;
    if (Now() < session->expiry || !Sabotaged("forget-expired-lease")) Recall(*session);
  }
  const absl::Cleanup done = [&] {
    for (Session* session : sessions) --session->waiters;
  };
  co_await Yield();  // A recall that nobody waits for must still leave first.
  for (Session* session : sessions) {
    while (Now() < session->expiry) {
      if (!co_await session->changed.Wait(session->expiry)) ++unanswered_recalls_;
    }
  }
}

}  // namespace upwell
