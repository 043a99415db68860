// Reports a node's counters, its readers' sweeps and its problems.
#pragma once

#include "base/counters.h"
#include "node/committer/bookmark_waits.h"
#include "node/committer/checkpointer.h"
#include "node/common/options.h"
#include "node/member/election.h"
#include "node/member/objections.h"
#include "node/read/layout_advice.h"
#include "node/read/read_admission.h"
#include "node/repair/loss_service.h"
#include "node/replica/freshness.h"
#include "node/replica/log_view.h"
#include "node/standby/standby_keeper.h"
#include "node/writeback/archiver.h"
#include "node/writeback/collector.h"
#include "node/writeback/scrubber.h"
#include "rpc/call.h"
#include "rpc/reply.h"
#include "runtime/log_store.h"
#include "wire/methods.h"

namespace upwell {

class StatusService {
 public:
  StatusService(const LogView& log, const NodeOptions& options, Counters& counters,
                const Barriers& barriers, TierManager& tiers, const PieceStore& pieces,
                const DirtyChunks& dirty, const Images& images, const Archiver& archiver,
                const Scrubber& scrubber, const Collector& collector, const PulseKeeper& pulse,
                const Checkpointer& checkpointer, const LossService& losses,
                const GuardedArchive& archive, const ReadAdmission& admission, Usage& usage,
                const LayoutAdvice& advice, const Appender& appender, const Notes& notes,
                const Freshness& freshness, const Objections& objections, const Election& election,
                const BookmarkWaits& bookmarks, const StandbyKeeper& standby, LogStore& log_store,
                std::span<const LogMember> log_members)
      : log_(log),
        options_(options),
        counters_(counters),
        barriers_(barriers),
        tiers_(tiers),
        pieces_(pieces),
        dirty_(dirty),
        images_(images),
        archiver_(archiver),
        scrubber_(scrubber),
        collector_(collector),
        pulse_(pulse),
        checkpointer_(checkpointer),
        losses_(losses),
        archive_(archive),
        admission_(admission),
        usage_(usage),
        advice_(advice),
        appender_(appender),
        notes_(notes),
        freshness_(freshness),
        objections_(objections),
        election_(election),
        bookmarks_(bookmarks),
        standby_(standby),
        log_store_(log_store),
        log_members_(log_members) {}

  Answered<StatusMethod> Report(const pb::Empty& request, const Call& call);

 private:
  Task<> ProbeLogMembers(pb::StatusResponse& status) const;
  void ReadGauges();
  void AddProblems(pb::StatusResponse& status, const Rights& rights) const;

  const LogView& log_;
  const NodeOptions& options_;
  Counters& counters_;
  const Barriers& barriers_;
  TierManager& tiers_;
  const PieceStore& pieces_;
  const DirtyChunks& dirty_;
  const Images& images_;
  const Archiver& archiver_;
  const Scrubber& scrubber_;
  const Collector& collector_;
  const PulseKeeper& pulse_;
  const Checkpointer& checkpointer_;
  const LossService& losses_;
  const GuardedArchive& archive_;
  const ReadAdmission& admission_;
  Usage& usage_;
  const LayoutAdvice& advice_;
  const Appender& appender_;
  const Notes& notes_;
  const Freshness& freshness_;
  const Objections& objections_;
  const Election& election_;
  const BookmarkWaits& bookmarks_;
  const StandbyKeeper& standby_;
  LogStore& log_store_;
  std::span<const LogMember> log_members_;
};

}  // namespace upwell
