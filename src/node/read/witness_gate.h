// Holds back an answer that shows a commit, until no single old disk could undo that commit.
#pragma once

#include <type_traits>

#include "base/single_flight.h"
#include "node/committer/bookmark_waits.h"
#include "node/replica/unwitnessed.h"
#include "rpc/call.h"
#include "rpc/caller.h"
#include "rpc/reply.h"
#include "wire/change_methods.h"
#include "wire/forward_methods.h"
#include "wire/history_methods.h"
#include "wire/methods.h"
#include "wire/peer_methods.h"
#include "wire/source_methods.h"

namespace upwell {

class WitnessGate {
 public:
  template <typename M>
  static constexpr bool kGuards =
      kIsOneOf<M, ReadMethod, AwaitStepMethod, DescribeMethod, AwaitNameMethod, ListAttachedMethod,
               ListSourceUsersMethod, HistoryMethod, LogPlaceMethod, WrittenMethod, UsersMethod>;
  template <typename M>
  static constexpr bool kGuardsRefusals =
      M::kAccess != Access::kNode || kIsOneOf<M, ForwardedStageMethod, ForwardedCommitMethod>;

  WitnessGate(const LogView& log, const NodeOptions& options, Caller& caller,
              Unwitnessed& unwitnessed, BookmarkWaits& bookmarks)
      : log_(log),
        options_(options),
        caller_(caller),
        unwitnessed_(unwitnessed),
        bookmarks_(bookmarks) {}

  template <typename M>
  Answered<M> Guard(const typename M::Request& request, Answered<M> handler) {
    auto answer = co_await handler;
    if (unwitnessed_.last_with_revocations() == Version{} || answer.code() == Code::kUnavailable ||
        answer.code() == Code::kWrongNode)
      co_return answer;
    Version shown = unwitnessed_.last();
    if constexpr (std::is_same_v<M, ReadMethod>) {
      shown = answer.ok() ? ShownByCells(request, answer->message)
                          : ShownByCatalog(ArrayId{request.array()});
    } else if constexpr (std::is_same_v<M, DescribeMethod>) {
      shown = ShownByListing(request, answer.ok() ? &answer->message : nullptr);
    } else if constexpr (std::is_same_v<M, AwaitStepMethod>) {
      shown = ShownByCatalog(ArrayId{request.array()});
    } else if constexpr (kIsOneOf<M, AwaitNameMethod, ListAttachedMethod, ListSourceUsersMethod>) {
      shown = ShownByCatalog({});
    } else if constexpr (std::is_same_v<M, UsersMethod>) {
      shown = unwitnessed_.last_with_revocations();
    }
    if (shown > unwitnessed_.witnessed()) UPWELL_CO_TRY(co_await Await(shown));
    co_return answer;
  }

  // For any request of a client, around the check of its rights.
  template <typename M>
  Answered<M> GuardRefusal(const typename M::Request& request, Answered<M> handler) {
    auto answer = co_await handler;
    Code code = answer.code();
    if constexpr (std::is_same_v<typename M::Response, pb::CommitResponse>) {
      if (answer.ok()) code = UnheldRefusal(answer->message);
    }
    ArrayId array{};
    if constexpr (requires { request.array(); }) array = ArrayId{request.array()};
    if (const Version shown = ShownByRefusal(code, array); shown > unwitnessed_.witnessed())
      UPWELL_CO_TRY(co_await Await(shown));
    co_return answer;
  }

  // For the search for a token's user.
  Task<Result<Account>> GuardEntry(Task<Result<Account>> search);

  Answered<AwaitWitnessedMethod> Serve(const pb::AwaitWitnessedRequest& request);

 private:
  // The committer holds back the log's own verdicts, but for revocations.
  static Code UnheldRefusal(const pb::CommitResponse& response);

  // These give the version that must be witnessed. With no array, all of the catalog is shown.
  Version ShownByCatalog(ArrayId array) const;
  Version ShownByRefusal(Code code, ArrayId array) const;
  Version ShownByListing(const pb::DescribeRequest& request,
                         const pb::DescribeResponse* listing) const;
  Version ShownByCells(const pb::ReadRequest& request, const pb::ReadResponse& response) const;

  Task<Status> Await(Version version);
  Task<Status> Inquire(Version version);

  const LogView& log_;
  const NodeOptions& options_;
  Caller& caller_;
  Unwitnessed& unwitnessed_;
  BookmarkWaits& bookmarks_;
  SingleFlight<Version, Status> inquiries_;
};

}  // namespace upwell
