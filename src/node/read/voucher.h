// Makes a node's copy of the log fresh for chunks that it does not serve, without a barrier.
#pragma once

#include "node/read/image_service.h"
#include "node/read/read_plan.h"
#include "wire/holder_methods.h"

namespace upwell {

// Writes are staged only on the members, so only they know that none is about to commit. A helper
// asks the owner where the chunks last changed, and applies the log that far.
class Voucher {
 public:
  Voucher(const LogView& log, Caller& caller, Barriers& barriers, const DirtyChunks& dirty,
          ImageService& service)
      : log_(log), caller_(caller), barriers_(barriers), dirty_(dirty), service_(service) {}

  // Whether this node has now applied every commit that was acknowledged before the call, for the
  // plan's chunks that it does not serve. If not, the owner has refused. Its own lease must have
  // held at the call. Reads that wait for one owner share a question.
  Task<bool> Freshen(const ReadPlan& plan);

  Answered<VouchMethod> Vouch(const pb::VouchRequest& request);

 private:
  struct Question {
    pb::VouchRequest request;
    Future<bool> fresh;
  };

  Task<> AskUntilIdle(MemberId owner);
  Task<> Ask(MemberId owner, const Question& question);
  Task<> AwaitRenewal(const Question& question);

  const LogView& log_;
  Caller& caller_;
  Barriers& barriers_;
  const DirtyChunks& dirty_;
  ImageService& service_;
  std::map<MemberId, Question> next_;  // Not yet sent, for each owner that is being asked.
  Scope asking_;
};

}  // namespace upwell
