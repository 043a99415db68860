// Holds back an answer that shows a commit, until no single old disk could undo that commit.
#pragma once

#include <type_traits>

#include "base/single_flight.h"
#include "node/committer/bookmark_waits.h"
#include "node/replica/unwitnessed.h"
#include "rpc/caller.h"
#include "rpc/reply.h"
#include "wire/change_methods.h"
#include "wire/group_wait_method.h"
#include "wire/history_methods.h"
#include "wire/methods.h"
#include "wire/peer_methods.h"
#include "wire/source_methods.h"

namespace upwell {

class WitnessGate {
 public:
  template <typename M>
  static constexpr bool kGuards =
      kIsOneOf<M, ReadMethod, AwaitStepMethod, AwaitGroupMethod, DescribeMethod, AwaitNameMethod,
               ListAttachedMethod, ListSourceUsersMethod, HistoryMethod, LogPlaceMethod,
               WrittenMethod, UsersMethod>;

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
    if (unwitnessed_.last() == Version{} || answer.code() == Code::kUnavailable ||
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
    } else if constexpr (std::is_same_v<M, AwaitGroupMethod>) {
      shown = answer.ok() ? ShownByVerdict(answer->message) : Version{};
    } else if constexpr (kIsOneOf<M, AwaitNameMethod, ListAttachedMethod, ListSourceUsersMethod>) {
      shown = ShownByCatalog({});
    }
    if (shown > unwitnessed_.witnessed()) UPWELL_CO_TRY(co_await Await(shown));
    co_return answer;
  }

  Answered<AwaitWitnessedMethod> Serve(const pb::AwaitWitnessedRequest& request);

 private:
  // These give the version that must be witnessed. With no array, all of the catalog is shown.
  Version ShownByCatalog(ArrayId array) const;
  Version ShownByListing(const pb::DescribeRequest& request,
                         const pb::DescribeResponse* listing) const;
  Version ShownByVerdict(const pb::AwaitGroupResponse& response) const;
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
