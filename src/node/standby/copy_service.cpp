#include "node/standby/copy_service.h"

#include <absl/cleanup/cleanup.h>

#include "node/archive/standby_marks.h"

namespace upwell {
namespace {

constexpr std::size_t kShardsCopiedAtOnce = 8;
constexpr std::int64_t kCopyMemoryDivisor = 16;
// A standby that keeps up needs a root for less than one interval.
constexpr int kIntervalsKept = 6;

ShardRoot RootFrom(const pb::CopyShardsRequest::Root& root) {
  return {ShardId{root.shard()}, Version{root.revision()}, root.pointer()};
}

Answer<pb::CopyShardsResponse> AnswerWith(const Copied& copied) {
  Answer<pb::CopyShardsResponse> answer;
  answer.message.set_object_count(copied.object_count);
  answer.message.set_size_bytes(copied.size_bytes);
  answer.message.set_copied_bytes(copied.copied_bytes);
  answer.message.mutable_damage()->Assign(copied.damage.begin(), copied.damage.end());
  return answer;
}

bool IsNameOfLock(std::string_view name) {
  return name.starts_with(kBackupLockPrefix) &&
         name.find_first_not_of("0123456789abcdef-", kBackupLockPrefix.size()) == name.npos;
}

}  // namespace

CopyService::CopyService(const LogView& log, const NodeOptions& options, Runtime& runtime,
                         GuardedArchive& archive, Collector& collector, Places& places,
                         Counters& counters)
    : log_(log),
      options_(options),
      runtime_(runtime),
      standby_source_(archive),
      backup_source_(archive),
      collector_(collector),
      places_(places),
      standby_memory_(options.memory_bytes / kCopyMemoryDivisor),
      backup_memory_(options.memory_bytes / kCopyMemoryDivisor),
      standby_bytes_(counters["standby_copied_bytes"]),
      backup_bytes_(counters["backup_copied_bytes"]) {}

Answered<UpdateStandbyMethod> CopyService::UpdateStandby(const pb::CopyShardsRequest& request) {
  UPWELL_CO_LET(standby, places_.Open(request.place()));
  const MonotonicTime until = Now() + kIntervalsKept * options_.checkpoint_interval;
  std::vector<Collector::Delay> delays(request.roots().size());
  for (int i = 0; i < request.roots().size() && !request.prunes(); ++i)
    delays[i] = collector_.DelayFor(RootFrom(request.roots(i)), until);
  Copied copied;
  UPWELL_CO_TRY(
      co_await ForEach(delays.size(), kShardsCopiedAtOnce, [&](std::size_t i) -> Task<Status> {
        const Collector::Delay delay = std::move(delays[i]);
        const ShardRoot root = RootFrom(request.roots(static_cast<int>(i)));
        co_return co_await UpdateShard(*standby, root, request.prunes(), copied);
      }));
  co_return AnswerWith(copied);
}

// The check is for a path that shows another place on this node. It is no part of the fence.
Task<Status> CopyService::UpdateShard(Archive& standby, ShardRoot root, bool prunes,
                                      Copied& copied) {
  UPWELL_CO_LET(pinned, co_await standby.Pin());
  UPWELL_CO_TRY(co_await CheckStandby(*pinned.archive, log_.state().found));
  ShardCopier copier(runtime_, standby_source_, *pinned.archive, standby_memory_, {.quick = true});
  if (prunes) {
    UPWELL_CO_TRY(co_await copier.RemoveReleasedHolds(root));
    co_return co_await copier.Prune(root, {});
  }
  Copied shard;
  const absl::Cleanup count = [&] { standby_bytes_ += shard.copied_bytes; };
  UPWELL_CO_TRY(co_await copier.Copy(root, shard));
  // One is enough to say why the standby waits.
  if (copied.damage.empty() && !shard.damage.empty()) copied.damage = {shard.damage.front()};
  co_return Status();
}

Answered<BackUpShardsMethod> CopyService::BackUp(const pb::CopyShardsRequest& request) {
  if (!IsNameOfLock(request.lock()) || !(request.probe().empty() || IsNameOfLock(request.probe())))
    co_return Error(Code::kInvalidArgument, "that is not the name of a backup's lock");
  UPWELL_CO_LET(place, places_.Open(request.place()));
  UPWELL_CO_LET(pinned, co_await place->Pin());
  Archive& destination = *pinned.archive;
  UPWELL_CO_TRY(co_await destination.Get(request.lock(), 0, 1));
  if (!request.probe().empty()) UPWELL_CO_TRY(co_await destination.Put(request.probe(), {}));
  ShardCopier copier(runtime_, backup_source_, destination, backup_memory_,
                     {request.quick(), request.keep_damaged()});
  Copied copied;
  const absl::Cleanup count = [&] { backup_bytes_ += copied.copied_bytes; };
  for (const pb::CopyShardsRequest::Root& root : request.roots())
    UPWELL_CO_TRY(co_await copier.Copy(RootFrom(root), copied));
  co_return AnswerWith(copied);
}

}  // namespace upwell
