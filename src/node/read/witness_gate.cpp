#include "node/read/witness_gate.h"

#include <algorithm>

#include "base/sabotage.h"
#include "base/scope.h"
#include "log/state/encoding.h"

namespace upwell {
namespace {

// A committer that has not answered within this part of the failure timeout may have failed.
constexpr int kGatePatienceDivisor = 32;
// A node that is cut off from the log hears of no pulse, however well the archive works.
constexpr Duration kLongestGateHold = 1min;

// Whether `one` has an array or a group in that listing which `other` lacks, or has otherwise.
bool ListsMore(const Catalog& one, const Catalog& other, const std::string& top,
               std::optional<std::uint32_t> levels) {
  bool found = false;
  const auto look_at = [&](const std::string& name) {
    if (found || !IsWithin(name, top)) return;
    const auto depth = std::ranges::count(name.substr(top.size()), '/') + (top.empty() ? 1 : 0);
    found = !levels || depth <= *levels;
  };
  one.arrays.ForEachNotIn(other.arrays,
                          [&](ArrayId, const auto& entry) { look_at(entry->spec.name); });
  one.groups.ForEachNotIn(other.groups,
                          [&](const std::string& name, const auto&) { look_at(name); });
  return found;
}

}  // namespace

Version WitnessGate::ShownByListing(const pb::DescribeRequest& request,
                                    const pb::DescribeResponse* listing) const {
  const Catalog* before = unwitnessed_.catalog_before();
  const Catalog& now = *log_.state().catalog;
  if (before == nullptr || !request.snapshot().empty() || !request.only_snapshot().empty() ||
      request.list_snapshots())
    return ShownByCatalog({});
  const bool by_reference = request.reference_id() != 0;
  if (request.array() != 0)
    return ShownByCatalog(by_reference ? ArrayId{} : ArrayId{request.array()});
  // A listing of any catalog between the two may show what was made and deleted between them.
  if (listing != nullptr && !listing->continues() && before != &now &&
      Version{listing->position()} == log_.state().version &&
      unwitnessed_.catalog_before_is_exact()) {
    const std::string& top = by_reference ? listing->name() : request.name();
    const auto levels = request.has_levels() ? std::optional(request.levels()) : std::nullopt;
    if (!ListsMore(now, *before, top, levels) && !ListsMore(*before, now, top, levels)) return {};
  }
  const ArrayId* id = by_reference ? nullptr : now.names.Get(request.name());
  return ShownByCatalog(id == nullptr ? ArrayId{} : *id);
}

// What both catalogs lack may have been made and deleted between them.
Version WitnessGate::ShownByCatalog(ArrayId array) const {
  const Catalog* before = unwitnessed_.catalog_before();
  const Catalog* now = log_.state().catalog.get();
  const auto entry = now->Find(array);
  const bool same = before == now || (before != nullptr && entry && before->Find(array) == entry);
  return same ? Version{} : unwitnessed_.last();
}

Code WitnessGate::UnheldRefusal(const pb::CommitResponse& response) {
  const auto code = static_cast<Code>(response.code());
  const bool is_turned_away = response.verdict() == pb::CommitResponse::VERDICT_TURNED_AWAY;
  return is_turned_away || code == Code::kPermissionDenied ? code : Code::kOk;
}

Version WitnessGate::ShownByRefusal(Code code, ArrayId array) const {
  if (Sabotaged("confirm-by-refusal")) return {};
  switch (code) {
    case Code::kPermissionDenied:
      return unwitnessed_.last_with_revocations();
    case Code::kAlreadyExists:  // Also of a ticket that was used.
      return unwitnessed_.last();
    case Code::kOutOfRange:
    case Code::kNotFound:
    case Code::kDropped:
    case Code::kShapeChanged:
      return ShownByCatalog(array);
    default:
      return {};
  }
}

Task<Result<Account>> WitnessGate::GuardEntry(Task<Result<Account>> search) {
  auto account = co_await search;
  const Version shown = unwitnessed_.last_with_revocations();
  if (!account.ok() && account.code() != Code::kUnavailable && shown != Version{})
    UPWELL_CO_TRY(co_await Await(shown));
  co_return account;
}

// Those who read older steps must not wait for each append.
Version WitnessGate::ShownByCells(const pb::ReadRequest& request,
                                  const pb::ReadResponse& response) const {
  if (unwitnessed_.catalog_before() == nullptr) return unwitnessed_.last();
  const auto before = unwitnessed_.catalog_before()->Find(ArrayId{request.array()});
  const auto now = log_.state().catalog->Find(ArrayId{request.array()});
  const auto was_there = [&](const pb::Selection& selection) {
    const Result<Box> box = DecodeBox(selection.box());
    return box.ok() && before->Admits(*box).ok();
  };
  const bool same = before == now || (before && now && before->source == now->source &&
                                      before->reverted_at == now->reverted_at &&
                                      std::ranges::all_of(request.selections(), was_there));
  return std::min(same ? Version{response.lo()} : kLatest, unwitnessed_.last());
}

// An answer waits as long as its commit does. One that was made afresh would show a later commit.
Task<Status> WitnessGate::Await(Version version) {
  if (!SpansMachines(log_.state()) || Sabotaged("show-unwitnessed")) co_return Status();
  const MonotonicTime deadline = Now() + kLongestGateHold;
  Status inquired;
  Scope inquiring;
  inquiring.Spawn(
      Into(inquiries_.Run(version, [this, version] { return Inquire(version); }), inquired));
  while (unwitnessed_.witnessed() < version) {
    if (co_await unwitnessed_.shrunk().Wait(Now() + options_.failure_timeout)) continue;
    if (inquired.ok() && Now() < deadline) continue;
    co_return Error(Code::kUnavailable,
                    "the answer would show a commit that too few machines have noted, and the "
                    "archive has not stood in for them; see `upwell status`");
  }
  co_return Status();
}

// The committer is collecting the bookmarks already, so asking it costs no sync.
Task<Status> WitnessGate::Inquire(Version version) {
  const auto ask = [&]() -> Task<> {
    pb::AwaitWitnessedRequest request;
    request.set_member(Raw(log_.state().committer));
    request.set_version(Raw(version));
    const auto reply = co_await caller_.Call<AwaitWitnessedMethod>(
        log_.AddressOf(log_.state().committer), request, Now() + options_.failure_timeout);
    if (reply.ok()) unwitnessed_.NoteWitnessed(version);
  };
  Scope asking;
  if (!log_.IsCommitter()) asking.Spawn(ask());
  co_await asking.Join(Now() + options_.failure_timeout / kGatePatienceDivisor);
  if (unwitnessed_.witnessed() >= version) co_return Status();
  const auto synced =
      co_await Within(Now() + options_.failure_timeout, bookmarks_.AwaitSynced(version));
  if (synced) co_return *synced;
  UPWELL_CO_TRY(co_await bookmarks_.Foresee());  // Only the committer looks at the archive often.
  co_return co_await bookmarks_.AwaitSynced(version);
}

Answered<AwaitWitnessedMethod> WitnessGate::Serve(const pb::AwaitWitnessedRequest& request) {
  // A later run of this node may follow a log that has used the version again.
  if (MemberId{request.member()} != log_.self() ||
      Version{request.version()} > log_.state().version)
    co_return Error(Code::kWrongNode, "this node does not know that commit");
  if (Version{request.version()} > unwitnessed_.witnessed())
    UPWELL_CO_TRY(co_await Await(Version{request.version()}));
  co_return Answer<pb::Empty>{};
}

}  // namespace upwell
