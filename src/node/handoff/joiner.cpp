#include "node/handoff/joiner.h"

#include "placement/moves.h"

namespace upwell {
namespace {

// Small and few, so that repair leaves the disks and the network to readers.
constexpr std::int64_t kMaxFetchBytes = 4 * kMiB;
constexpr std::size_t kShardsAtOnce = 4;
constexpr std::size_t kCountedPerTurn = 8192;  // They take about a millisecond.

}  // namespace

Joiner::Joiner(const LogView& log, const NodeOptions& options, Appender& appender,
               MemoryCache& memory, PieceStore& pieces, DirtyChunks& dirty, PeerPieces& peers,
               Mirror& mirror)
    : log_(log),
      options_(options),
      appender_(appender),
      memory_(memory),
      pieces_(pieces),
      dirty_(dirty),
      peers_(peers),
      mirror_(mirror) {}

void Joiner::OnRecord(const AppliedRecord& applied) {
  if (applied.record.has_move() && MemberId{applied.record.move().member()} == log_.self()) {
    seats_changed_.NotifyAll();
  }
}

std::vector<pb::Record> Joiner::MovesFrom(pb::Role from, pb::Role to) const {
  std::vector<pb::Record> records;
  if (!log_.InGoodStanding()) return records;
  for (const ShardId shard : log_.SeatedShards()) {
    const Seat& seat = *log_.SeatIn(shard);
    if (seat.role == from) *records.emplace_back().mutable_move() = MoveOf(shard, seat, to);
  }
  return records;
}

// Having applied `leaving`, this member answers no more reads of the shard.
Task<> Joiner::ConfirmLeaving() {
  for (;;) {
    std::vector<pb::Record> left = MovesFrom(pb::ROLE_LEAVING, pb::ROLE_LEFT);
    if (left.empty()) {
      co_await seats_changed_.Wait();
      continue;
    }
    if (!(co_await appender_.Propose(std::move(left))).ok()) {
      co_await Sleep(options_.upkeep_period / 8);
    }
  }
}

Task<std::map<ShardId, std::vector<PeerPieces::Wanted>>> Joiner::MissingByShard() const {
  std::map<ShardId, std::vector<PeerPieces::Wanted>> by_shard;
  const auto& missing = pieces_.missing();
  std::size_t counted = 0;
  for (auto piece = missing.begin(); piece != missing.end();) {
    const PieceKey key = piece->first;
    by_shard[piece->second.shard].push_back({key, piece->second.size_bytes});
    if (++counted % kCountedPerTurn != 0) {
      ++piece;
      continue;
    }
    co_await Yield();
    piece = missing.upper_bound(key);
  }
  co_return by_shard;
}

Task<> Joiner::Run() {
  Scope scope;
  scope.Spawn(ConfirmLeaving());
  for (;;) {
    // In this order: a report must answer a seat whose needs were all counted.
    co_await dirty_.AwaitListed();
    std::vector<pb::Record> serving = MovesFrom(pb::ROLE_JOINING, pb::ROLE_SERVING);
    auto by_shard = co_await MissingByShard();

    std::vector work(std::make_move_iterator(by_shard.begin()),
                     std::make_move_iterator(by_shard.end()));
    std::set<ShardId> incomplete;
    (void)co_await ForEach(work.size(), kShardsAtOnce, [&](std::size_t i) -> Task<Status> {
      if (!co_await Complete(work[i].first, std::move(work[i].second)))
        incomplete.insert(work[i].first);
      co_return Status();
    });
    const auto waiting = std::erase_if(serving, [&](const pb::Record& report) {
      const ShardId shard{report.move().shard()};
      return incomplete.contains(shard) || mirror_.IsWarming(shard);
    });
    const bool reports = !serving.empty();
    if (reports && (co_await appender_.Propose(std::move(serving))).ok()) continue;
    if (!reports && incomplete.empty() && waiting > 0) {
      co_await mirror_.AwaitPass(Now() + options_.upkeep_period / 4);
    } else if (reports || !incomplete.empty()) {
      co_await Sleep(options_.upkeep_period / 4);
    } else if (MovesFrom(pb::ROLE_JOINING, pb::ROLE_SERVING).empty()) {
      co_await seats_changed_.Wait(Now() + options_.upkeep_period);
    }
  }
}

// A piece that no serving member has either is no reason to wait: only reads of its chunk fail,
// and this loop goes on asking for it.
Task<bool> Joiner::Complete(ShardId shard, std::vector<PeerPieces::Wanted> wanted) {
  const std::int64_t most_bytes = std::min(
      {kMaxFetchBytes, memory_.share_bytes(MemoryUse::kInbound) / 8, pieces_.capacity_bytes() / 8});
  for (std::span rest(wanted); !rest.empty();) {
    std::vector<PeerPieces::Wanted> batch;
    std::int64_t bytes = 0;
    for (; !rest.empty() && batch.size() < options_.limits.pieces_per_fetch;
         rest = rest.subspan(1)) {
      if (!pieces_.missing().contains(rest.front().key)) continue;
      if (!batch.empty() && bytes + rest.front().size_bytes > most_bytes) break;
      bytes += rest.front().size_bytes;
      batch.push_back(rest.front());
    }
    const auto permit = co_await memory_.Reserve(MemoryUse::kInbound, 2 * bytes);
    bool members_lack = false;
    const Status fetched = co_await peers_.Fetch(shard, batch, &members_lack);
    std::vector<Piece> found;
    for (PeerPieces::Wanted& piece : batch) {
      pieces_.NoteSought(piece.key, !piece.lacking());
      if (!piece.lacking()) found.push_back({.key = piece.key, .cells = std::move(piece.cells)});
    }
    // An owner goes on even without room, to learn which pieces write-back must do without.
    if (!found.empty() && !(co_await pieces_.Store(std::move(found), {})).ok() &&
        !log_.Owns(shard)) {
      // Only write-back makes room, and only an owner writes back. It can read from its peers.
      co_return log_.state().shard(shard).Owner() == MemberId{};
    }
    if (!fetched.ok() && !members_lack) co_return false;
  }
  co_return true;
}

}  // namespace upwell
