// Puts a node's parts together.
#include "node/node.h"

#include <spdlog/spdlog.h>

#include "node/cache_upkeep.h"
#include "node/catalog_service.h"
#include "node/commit_service.h"
#include "node/disk_probe.h"
#include "node/inspect.h"
#include "node/joiner.h"
#include "node/member_service.h"
#include "node/membership.h"
#include "node/merger.h"
#include "node/read_service.h"
#include "node/scrubber.h"
#include "node/stage_service.h"
#include "node/status_service.h"
#include "rpc/server.h"

namespace upwell {
namespace {

// One reading of the log. Members come and go within it.
class Node {
 public:
  Node(NodeWorld world, const NodeOptions& options, Counters& counters)
      : node_{world, options, counters, Caller(world.runtime, options.peer_token)} {
    follower_.Observe([this](const AppliedRecord& applied) {
      pieces_.OnRecord(applied);
      dirty_.OnRecord(applied);
      if (applied.write) hot_images_.OnCommit(*applied.write);
    });
    AddHandlers();
  }

  Task<Result<NodeExit>> Run(Future<bool> stop) {
    tasks_.Spawn(appender_.Run());
    tasks_.Spawn(Live(stop));
    tasks_.Spawn(StopIfStillOpening(stop));
    co_await node_.exit.Wait();
    co_return node_.exit.value();
  }

 private:
  Task<> Live(Future<bool> stop) {
    if (const Status opened = co_await Open(); !opened.ok()) co_return node_.exit.Set(opened);
    open_ = true;
    tasks_.Spawn(follower_.Run());
    tasks_.Spawn(election_.Run());
    tasks_.Spawn(steward_.Run());
    tasks_.Spawn(checkpointer_.Run());
    tasks_.Spawn(commits_.Run());
    tasks_.Spawn(pieces_.Run());
    tasks_.Spawn(prefetcher_.Run());
    tasks_.Spawn(merger_.Run());
    tasks_.Spawn(hot_images_.Run());
    tasks_.Spawn(joiner_.Run());
    tasks_.Spawn(archiver_.Run());
    tasks_.Spawn(scrubber_.Run());
    tasks_.Spawn(disk_probe_.Run(node_));
    if (node_.options.process_memory.resident_bytes) tasks_.Spawn(tiers_.memory().WatchProcess());
    tasks_.Spawn(TidyCaches(node_, tiers_));
    node_.exit.Set(co_await membership_.Run(stop));
  }

  Task<Status> Open() {
    UPWELL_CO_TRY(co_await membership_.Open());
    UPWELL_CO_TRY(co_await pieces_.Recover());
    co_await tiers_.disk().Recover();
    co_return server_.Listen(node_.options.listen);
  }

  Task<> StopIfStillOpening(Future<bool> stop) {
    co_await stop.Wait();
    if (!open_) node_.exit.Set(NodeExit::kStopped);
  }

  template <typename M, typename Service>
  void Route(Service& service, Answered<M> (Service::*method)(const typename M::Request&)) {
    server_.Handle<M>([&service, method](const M::Request& request, const Bytes& /*cells*/) {
      return (service.*method)(request);
    });
  }

  void AddHandlers() {
    Route<MapMethod>(catalog_, &CatalogService::Map);
    Route<DescribeMethod>(catalog_, &CatalogService::Describe);
    Route<AwaitStepMethod>(catalog_, &CatalogService::AwaitStep);
    Route<ReadMethod>(reads_, &ReadService::Read);
    Route<HintMethod>(image_service_, &ImageService::Hint);
    Route<FetchImagesMethod>(image_service_, &ImageService::FetchImages);
    Route<CheckImagesMethod>(image_service_, &ImageService::FetchImages);
    Route<CommitMethod>(commits_, &CommitService::Commit);
    Route<ReaderCommitMethod>(commits_, &CommitService::ReaderCommit);
    Route<RenewMethod>(commits_, &CommitService::Renew);
    Route<AdminMethod>(commits_, &CommitService::Admin);
    Route<FollowMethod>(follower_, &Follower::Relay);
    Route<FetchPiecesMethod>(peers_, &PeerPieces::Serve);
    Route<HotChunksMethod>(warmer_, &Warmer::HotChunks);
    Route<SurveyMethod>(inspector_, &Inspector::Survey);
    Route<WarmMethod>(inspector_, &Inspector::Warm);
    Route<HeartbeatMethod>(members_, &MemberService::Heartbeat);
    Route<PollMethod>(members_, &MemberService::Poll);
    Route<ProposeMethod>(members_, &MemberService::Propose);
    Route<EvictMethod>(inspector_, &Inspector::Evict);
    Route<AbandonMethod>(stages_, &StageService::Abandon);
    Route<StatusMethod>(status_, &StatusService::Report);
    server_.Handle<StageMethod>([this](const pb::StageRequest& request, Bytes cells) {
      return stages_.Stage(request, std::move(cells));
    });
  }

  Task<Semaphore::Permit> AdmitCells(std::int64_t bytes) {
    co_await node_.pacer.Turn();
    co_return co_await tiers_.memory().Reserve(MemoryUse::kInbound, bytes);
  }

  pb::HeartbeatRequest Vitals() const {
    pb::HeartbeatRequest vitals;
    vitals.set_member(Raw(node_.self));
    vitals.set_stopping(membership_.stopping());
    vitals.set_disk_failed(!pieces_.journal().health().ok());
    vitals.set_disk_lag_ns(std::max(pieces_.journal().lag(), disk_probe_.lag()).count());
    vitals.set_wants_checkpoint(pieces_.WantsCheckpoint());
    return vitals;
  }

  bool OwnsChunk(const Layout& layout, const ChunkKey& chunk) const {
    if (!node_.Owns(layout.ShardOf(chunk))) return false;
    const auto array = node_.state().catalog->Find(chunk.array);
    return array && array->HasCellsIn(chunk);
  }

  void OnWritten(const ChunkKey& chunk, const DirtyPiece& piece) {
    merger_.OnWritten(chunk, piece);
    tiers_.policy().OnWritten(piece.array().layout, chunk, Now());
  }

  NodeContext node_;
  Follower follower_{node_};
  Appender appender_{node_, follower_};
  Membership membership_{node_, follower_, appender_};
  Election election_{node_, follower_, appender_, [this] { return Vitals(); }};
  Steward steward_{node_, follower_, appender_, election_};
  Checkpointer checkpointer_{node_, follower_, appender_};
  CommitService commits_{node_, follower_, appender_, steward_, checkpointer_};
  MemberService members_{node_, follower_, appender_, election_, steward_, checkpointer_};
  CatalogService catalog_{node_, follower_};

  TierManager tiers_{node_.world.runtime,
                     node_.world.disk,
                     node_.world.archive,
                     node_.options.process_memory,
                     {.memory_bytes = node_.options.memory_bytes,
                      .disk_bytes = node_.options.disk_bytes / 8 * 7,
                      .prefetch = node_.options.prefetch,
                      .seed = node_.world.runtime.Random(),
                      .owns = std::bind_front(&Node::OwnsChunk, this)},
                     node_.counters};
  PieceStore pieces_{node_, tiers_};
  StageService stages_{node_, follower_, pieces_};
  PeerPieces peers_{node_, pieces_, tiers_.memory()};
  DirtyChunks dirty_{node_, pieces_, tiers_.memory(), std::bind_front(&Node::OnWritten, this)};
  Images images_{node_, follower_, tiers_, pieces_, peers_, dirty_};
  Prefetcher prefetcher_{tiers_.policy(), std::bind_front(&Images::Prefetch, &images_)};
  Merger merger_{node_, images_, pieces_, dirty_};
  ImageService image_service_{node_, follower_, tiers_, pieces_, images_, prefetcher_};
  HotImages hot_images_{node_, tiers_.memory(), image_service_};
  ReadService reads_{node_, follower_, tiers_.memory(), images_, image_service_, hot_images_};
  Warmer warmer_{node_, tiers_.memory(), images_};
  Joiner joiner_{node_, follower_, appender_, tiers_.memory(), pieces_, peers_, warmer_};
  Archiver archiver_{node_, follower_, appender_, tiers_, pieces_, dirty_, images_};
  Inspector inspector_{node_, tiers_, images_};
  Scrubber scrubber_{node_, tiers_, pieces_, archiver_};
  StatusService status_{node_, follower_, tiers_, pieces_, dirty_, archiver_, scrubber_};

  Server server_{
      node_.world.runtime,
      {.tokens = node_.options.tokens, .admit_cells = std::bind_front(&Node::AdmitCells, this)},
      node_.counters};
  bool open_ = false;
  DiskProbe disk_probe_;
  Scope tasks_;
};

}  // namespace

Task<Result<NodeExit>> RunNode(NodeWorld world, NodeOptions options, Future<bool> stop) {
  Counters counters;
  for (;;) {
    const auto node = std::make_unique<Node>(world, options, counters);
    Result<NodeExit> exit = co_await node->Run(stop);
    if (exit.code() != Code::kStale) co_return exit;
    spdlog::warn("the log was trimmed past this node; reading it afresh");
  }
}

}  // namespace upwell
