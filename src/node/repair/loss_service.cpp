#include "node/repair/loss_service.h"

#include "log/state/encoding.h"
#include "log/state/missed_pieces.h"

namespace upwell {
namespace {

constexpr Duration kAnswerWait = 1s;
constexpr Duration kJobLife = 1min;  // After its caller last asked.
// A list is then given from what is known, since a sick archive may take minutes to examine.
constexpr Duration kWaitForSickArchive = 5s;
constexpr std::size_t kMaxLossesPerShard = 65'536;

void AddHolders(const LostPiece& piece, Loss* loss) {
  if (loss == nullptr) return;
  for (const NodeId node : piece.holders) {
    if (std::ranges::count(loss->nodes, Raw(node)) == 0) loss->nodes.push_back(Raw(node));
  }
  std::ranges::sort(loss->nodes);
}

Status CheckOwns(const LogView& log, ShardId shard) {
  if (log.Owns(shard)) return {};
  return Error(Code::kWrongNode, "this node does not own shard {}", Raw(shard));
}

}  // namespace

Answered<LossesMethod> LossService::Serve(const pb::LossesRequest& request) {
  if (request.shard() >= log_.state().shards.size())
    co_return Error(Code::kInvalidArgument, "there is no shard {}", request.shard());
  std::erase_if(jobs_, [](const auto& job) { return Now() - job.second.asked > kJobLife; });
  const auto [job, added] = jobs_.try_emplace(request.job());
  job->second.asked = Now();
  const Future<Result<pb::LossesResponse>> outcome = job->second.outcome;
  const MonotonicTime began = job->second.began;
  // As the cluster's own work, or that would go first for ever while this holds the mender's turn.
  if (added) work_.Spawn(OnBehalfOf(Requester(), Work(request, outcome)));
  if (!co_await outcome.Wait(Now() + kAnswerWait)) {
    if (request.action() != pb::LossesRequest::LIST || Now() < began + kWaitForSickArchive ||
        !IsArchiveSick(began)) {
      co_return Answer<pb::LossesResponse>{};
    }
    UPWELL_CO_TRY(co_await barriers_.Pass());
    jobs_.erase(request.job());
    UPWELL_CO_TRY(CheckOwns(log_, ShardId{request.shard()}));
    co_return Answer<pb::LossesResponse>{
        Report(request, {Code::kUnavailable, "the archive is still being examined"})};
  }
  jobs_.erase(request.job());
  UPWELL_CO_TRY(outcome.value());
  co_return Answer<pb::LossesResponse>{*outcome.value()};
}

Task<> LossService::Work(pb::LossesRequest request, Future<Result<pb::LossesResponse>> outcome) {
  Semaphore::Permit turn;
  if (request.action() == pb::LossesRequest::LIST) {
    turn = co_await listing_.try_emplace(ShardId{request.shard()}, 1).first->second.Acquire();
    if (!jobs_.contains(request.job())) co_return;  // It has been answered meanwhile.
  }
  outcome.Set(co_await Act(request));
}

bool LossService::IsArchiveSick(MonotonicTime since) const {
  return archive_.IsLate() || !archive_.silence().ok() || archive_.last_refusal().at >= since;
}

Task<Result<pb::LossesResponse>> LossService::Act(pb::LossesRequest request) {
  const ShardId shard{request.shard()};
  const pb::LossesRequest::Action action = request.action();
  UPWELL_CO_TRY(co_await barriers_.Pass());
  UPWELL_CO_TRY(CheckOwns(log_, shard));
  if (action == pb::LossesRequest::REPAIR) UPWELL_CO_TRY(co_await Repair(shard));
  UPWELL_CO_TRY(co_await mender_.Refresh(shard));
  if (action == pb::LossesRequest::ACCEPT) UPWELL_CO_TRY(co_await mender_.GiveUp(shard));
  co_await damage_.Review(shard);
  Status examined = (co_await doctor_.Examine(shard)).status();
  if (examined.ok() && shard == ShardId{}) examined = co_await manifests_.Examine();
  if (examined.code() == Code::kOutdated) co_return examined;
  UPWELL_CO_TRY(CheckOwns(log_, shard));
  co_return Report(request, examined);
}

pb::LossesResponse LossService::Report(const pb::LossesRequest& request,
                                       const Status& examined) const {
  pb::LossesResponse response;
  response.set_done(true);
  std::vector<Loss> losses = KnownIn(ShardId{request.shard()}, request.with_history());
  losses.resize(std::min(losses.size(), kMaxLossesPerShard));
  if (!examined.ok())
    losses.push_back({.cause = Loss::Cause::kUnchecked, .detail = examined.message()});
  for (const Loss& loss : losses) {
    pb::LossesResponse::Loss* out = response.add_losses();
    out->set_cause(Raw(loss.cause));
    out->set_array_id(loss.array_id);
    out->set_array(loss.array);
    Encode(loss.cells, out->mutable_box());
    out->mutable_nodes()->Assign(loss.nodes.begin(), loss.nodes.end());
    out->set_detail(loss.detail);
  }
  return response;
}

// An image that the archive lacks may still be in a cache.
Task<Status> LossService::Repair(ShardId shard) {
  UPWELL_CO_TRY(co_await doctor_.Repair(shard));
  UPWELL_CO_LET(damage, co_await doctor_.Examine(shard));
  std::set<ChunkKey> chunks;
  for (const auto& [chunk, object] : damage.chunks) chunks.insert(chunk);
  for (const auto& [key, piece] : log_.state().damaged) {
    if (piece->shard == shard) chunks.insert(key.chunk);
  }
  for (const ChunkKey& chunk : chunks) {
    const Status checked = co_await scrubber_.RecheckChunk(shard, chunk);
    if (!IsLoss(checked.code())) UPWELL_CO_TRY(checked);
  }
  co_return co_await rescuer_.Rescue(shard);
}

std::vector<Loss> LossService::Known() const {
  std::vector<Loss> losses;
  for (const ShardId shard : log_.AllShards()) {
    if (log_.Owns(shard)) std::ranges::move(KnownIn(shard), std::back_inserter(losses));
  }
  return losses;
}

std::vector<Loss> LossService::KnownIn(ShardId shard, bool with_history) const {
  std::vector<Loss> losses;
  std::map<ChunkKey, std::size_t> listed;  // Each chunk once, under the first cause that is found.
  const auto add = [&](const ChunkKey& chunk, Loss::Cause cause, std::string detail,
                       bool of_any_shard = false) -> Loss* {
    const auto array = log_.state().catalog->FindReadable(chunk);
    if (array == nullptr || (!of_any_shard && array->layout->ShardOf(chunk) != shard))
      return nullptr;
    const auto [place, added] = listed.try_emplace(chunk, losses.size());
    if (added) {
      losses.push_back({cause,
                        Raw(chunk.array),
                        array->spec.name,
                        array->InsideOf(chunk),
                        {},
                        std::move(detail)});
    }
    return &losses[place->second];
  };

  std::vector<LostPiece> pieces = mender_.Outstanding(shard);
  std::vector<LostPiece> in_history;
  if (!pieces.empty()) {
    const MissedPieces missed(*log_.state().catalog);
    if (with_history) {
      std::ranges::copy_if(pieces, std::back_inserter(in_history),
                           std::bind_front(&MissedPieces::IsOnlyInHistory, &missed));
    }
    std::erase_if(pieces, [&](const LostPiece& piece) {
      return !missed.Has(piece) && std::ranges::none_of(log_.state().nodes, [&](const auto& node) {
        return node.second.draining && HoldsUpDrain(*log_.state().catalog, piece, node.first);
      });
    });
  }
  for (const LostPiece& piece : pieces) {
    if (piece.awaited()) AddHolders(piece, add(piece.key.chunk, Loss::Cause::kAwaitsDisk, ""));
  }
  for (const LostPiece& piece : pieces) {
    const Loss::Cause of_image = piece.key.version == Version{} ? Loss::Cause::kSource
                                 : piece.object.empty()         ? Loss::Cause::kUnproved
                                                                : Loss::Cause::kObject;
    add(piece.key.chunk, piece.is_image() ? of_image : Loss::Cause::kGivenUp, piece.object);
  }
  for (const PieceKey& key : pieces_.sought()) {
    if (pieces_.missing().at(key).shard == shard) add(key.chunk, Loss::Cause::kAwaitsDisk, "");
  }
  const IndexDoctor::Damage* damage = doctor_.DamageIn(shard);
  if (damage != nullptr) {
    for (const auto& [chunk, object] : damage->chunks)
      add(chunk, object.empty() ? Loss::Cause::kUnproved : Loss::Cause::kObject, object);
    if (!damage->index.ok())
      losses.push_back({.cause = Loss::Cause::kIndex, .detail = damage->index.message()});
  }
  if (shard == ShardId{}) {
    for (const auto& [chunk, object] : manifests_.lost_chunks())
      add(chunk, Loss::Cause::kObject, object, /*of_any_shard=*/true);
  }
  for (const auto& [chunk, met] : images_.losses()) {
    if (!met.object.empty()) add(chunk, Loss::Cause::kObject, met.object);
    if (met.in_source) add(chunk, Loss::Cause::kSource, "");
  }
  for (const auto& [in_shard, chunk] : scrubber_.lost_chunks())
    add(chunk, Loss::Cause::kObject, "");
  for (const auto& [name, known] : rescuer_.cases()) {
    if (known.secured) add(name.chunk, Loss::Cause::kObject, known.image.object);
  }
  for (const ChunkKey& chunk : damage_.Unreviewed(shard)) add(chunk, Loss::Cause::kObject, "");
  for (const LostPiece& piece : in_history) {
    Loss* loss = add(piece.key.chunk, Loss::Cause::kInHistory, "");
    if (piece.awaited() && loss != nullptr && loss->cause == Loss::Cause::kInHistory)
      AddHolders(piece, loss);
  }
  return losses;
}

}  // namespace upwell
