// Answers clients that attach files: shows them the sources, and stores their manifests and
// checksums.
#pragma once

#include "base/semaphore.h"
#include "node/archive/pulse_keeper.h"
#include "node/common/options.h"
#include "node/replica/barriers.h"
#include "node/replica/log_view.h"
#include "rpc/call.h"
#include "rpc/reply.h"
#include "runtime/source_store.h"
#include "tiers/source/source_reader.h"
#include "wire/source_methods.h"

namespace upwell {

class SourceService {
 public:
  SourceService(const LogView& log, Barriers& barriers, SourceStore& store, SourceReader& reader,
                GuardedArchive& archive, PulseKeeper& pulse)
      : log_(log),
        barriers_(barriers),
        store_(store),
        reader_(reader),
        archive_(archive),
        pulse_(pulse) {}

  Answered<BrowseMethod> Browse(const pb::BrowseRequest& request);
  Answered<ExtendManifestMethod> Extend(const pb::ExtendManifestRequest& request, const Call& call);
  Answered<CompareSourceMethod> Compare(const pb::CompareSourceRequest& request, const Call& call);
  Answered<ListAttachedMethod> ListAttached(const pb::ListAttachedRequest& request,
                                            const Call& call);
  Answered<ListSourceUsersMethod> ListUsers(const pb::ListSourceUsersRequest& request,
                                            const Call& call);

  // Takes the checksums that attaching had no time for, of this node's share of the chunks.
  Task<> Run(const NodeOptions& options);

 private:
  static constexpr std::int64_t kMaxReadingBytes = 4 * kMaxBrowsedBytes;

  Task<Status> Stat(std::vector<std::string> paths, pb::BrowseResponse& out);
  Task<Status> Read(const pb::BrowseRequest::Read& request, pb::BrowseResponse& out);
  Task<Result<std::shared_ptr<const ArrayEntry>>> FindWritable(ArrayId id, const Call& call);
  // All of the array's parts, or none if there is no need.
  Task<Result<std::vector<pb::SourcePart>>> PartsToRenew(AttachedArray array);
  // The parts with the listings and checksums by which a change will be noticed.
  Task<Result<std::vector<pb::SourcePart>>> Record(AttachedArray array,
                                                   std::vector<pb::SourcePart> parts, bool renew,
                                                   Duration checksumming);

  const LogView& log_;
  Barriers& barriers_;
  SourceStore& store_;
  SourceReader& reader_;
  GuardedArchive& archive_;
  PulseKeeper& pulse_;
  Semaphore reading_{kMaxReadingBytes};
};

}  // namespace upwell
