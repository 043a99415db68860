#include "node/repair/loss_service.h"

#include "log/state/encoding.h"
#include "log/state/missed_pieces.h"

namespace upwell {
namespace {

constexpr Duration kAnswerWait = 1s;
constexpr Duration kJobLife = 1min;  // After its caller last asked.
constexpr std::size_t kMaxLossesPerShard = 65'536;

}  // namespace

Answered<LossesMethod> LossService::Serve(const pb::LossesRequest& request) {
  if (request.shard() >= log_.state().shards.size())
    co_return Error(Code::kInvalidArgument, "there is no shard {}", request.shard());
  std::erase_if(jobs_, [](const auto& job) { return Now() - job.second.asked > kJobLife; });
  const auto [job, added] = jobs_.try_emplace(request.job());
  job->second.asked = Now();
  const Future<Result<pb::LossesResponse>> outcome = job->second.outcome;
  // As the cluster's own work, or that would go first for ever while this holds the mender's turn.
  if (added) work_.Spawn(OnBehalfOf(Requester(), Work(request, outcome)));
  if (!co_await outcome.Wait(Now() + kAnswerWait)) co_return Answer<pb::LossesResponse>{};
  jobs_.erase(request.job());
  UPWELL_CO_TRY(outcome.value());
  co_return Answer<pb::LossesResponse>{*outcome.value()};
}

Task<> LossService::Work(pb::LossesRequest request, Future<Result<pb::LossesResponse>> outcome) {
  outcome.Set(co_await Act(ShardId{request.shard()}, request.action()));
}

Task<Result<pb::LossesResponse>> LossService::Act(ShardId shard, pb::LossesRequest::Action action) {
  UPWELL_CO_TRY(co_await barriers_.Pass());
  const Status deposed = Error(Code::kWrongNode, "this node does not own shard {}", Raw(shard));
  if (!log_.Owns(shard)) co_return deposed;
  if (action == pb::LossesRequest::REPAIR) UPWELL_CO_TRY(co_await Repair(shard));
  UPWELL_CO_TRY(co_await mender_.Refresh(shard));
  if (action == pb::LossesRequest::ACCEPT) UPWELL_CO_TRY(co_await mender_.GiveUp(shard));
  co_await damage_.Review(shard);
  Status examined = (co_await doctor_.Examine(shard)).status();
  if (examined.ok() && shard == ShardId{}) examined = co_await manifests_.Examine();
  if (examined.code() == Code::kOutdated) co_return examined;
  if (!log_.Owns(shard)) co_return deposed;

  pb::LossesResponse response;
  response.set_done(true);
  std::vector<Loss> losses = KnownIn(shard);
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
  co_return response;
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

std::vector<Loss> LossService::KnownIn(ShardId shard) const {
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
  if (!pieces.empty()) {
    const MissedPieces missed(*log_.state().catalog);
    std::erase_if(pieces, [&](const LostPiece& piece) {
      return !missed.Has(piece) && std::ranges::none_of(log_.state().nodes, [&](const auto& node) {
        return node.second.draining && HoldsUpDrain(*log_.state().catalog, piece, node.first);
      });
    });
  }
  for (const LostPiece& piece : pieces) {
    Loss* loss = piece.awaited() ? add(piece.key.chunk, Loss::Cause::kAwaitsDisk, "") : nullptr;
    if (loss == nullptr) continue;
    for (const NodeId node : piece.holders) {
      if (std::ranges::count(loss->nodes, Raw(node)) == 0) loss->nodes.push_back(Raw(node));
    }
    std::ranges::sort(loss->nodes);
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
  return losses;
}

}  // namespace upwell
