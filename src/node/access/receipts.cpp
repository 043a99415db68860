#include "node/access/receipts.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstring>

#include "base/limits.h"
#include "base/status.h"
#include "grid/cuts.h"
#include "grid/spec.h"
#include "log/state/catalog_rules.h"
#include "log/state/commit_rules.h"
#include "log/state/encoding.h"
#include "log/state/epochs.h"

namespace upwell {
namespace {

using Block = BlockCipher::Block;

// A write set has two members, and each handoff that a write meets adds one. This bounds the work.
constexpr std::int64_t kMaxAcksPerShard = 64;
// In place of a position, this and a member's id. No version is so high.
constexpr std::uint64_t kStartMark = std::uint64_t{1} << 63;

// The first 128 bits of a digest of all that gives a part's cells their meaning.
Block NameOfPart(const Account& account, WriteId id, std::uint32_t part, std::uint64_t array,
                 const Numbers& box) {
  absl::InlinedVector<std::uint64_t, 6 + 3 * kMaxRank> fields{
      Raw(account.grant), Raw(account.access), id.high, id.low, part, array};
  fields.insert(fields.end(), box.begin(), box.end());
  const std::string digest =
      Sha256({reinterpret_cast<const char*>(fields.data()), fields.size() * sizeof(std::uint64_t)});
  Block name;
  std::memcpy(static_cast<void*>(&name), digest.data(), sizeof name);
  return name;
}

Block NameOfPiece(Block part, std::int64_t ordinal, std::uint64_t member) {
  return {part.high ^ static_cast<std::uint64_t>(ordinal), part.low ^ member};
}

Status Forged() {
  return {Code::kPermissionDenied, "the nodes' receipts do not cover this write's cells"};
}

// The log forgets it when the node starts again. Then the member's pieces no longer count alone.
std::optional<std::uint64_t> NonceOf(const LogState& state, MemberId member) {
  const auto entry = state.members.find(member);
  if (entry == state.members.end()) return std::nullopt;
  const NodeEntry& node = state.nodes.at(entry->second.node);
  return node.member == member ? std::optional(node.registration.nonce()) : std::nullopt;
}

Status CheckStart(const LogState& state, MemberId member, std::uint64_t nonce) {
  if (Raw(member) > Raw(state.version)) return Forged();
  if (NonceOf(state, member).value_or(nonce) == nonce) return {};
  return {Code::kTimedOut,
          "the cluster has gone back to an earlier state since these cells were sent; write or "
          "prepare them again"};
}

}  // namespace

Receipts::Receipts(std::string_view secret)
    : numbers_(fmt::format("numbers of pieces {}", secret)),
      seal_(fmt::format("seal of receipts {}", secret)) {}

std::uint64_t Receipts::SumOfPending() {
  numbers_.Encrypt(pending_);
  std::uint64_t sum = 0;
  for (const Block& number : pending_) sum += number.low;
  return sum;
}

std::string Receipts::Issue(const pb::StageRequest& request, Version staged_at,
                            const Account& account) {
  pending_.clear();
  for (const pb::StageRequest::Pieces& pieces : request.pieces()) {
    const Block part =
        NameOfPart(account, IdOf(request), pieces.part(), pieces.array(), pieces.selection().box());
    for (const std::int64_t ordinal : pieces.selection().ordinals()) {
      pending_.push_back(NameOfPiece(part, ordinal, request.member()));
    }
  }
  return Seal({Raw(staged_at), SumOfPending()});
}

std::string Receipts::IssueStart(const LogState& state, MemberId member) {
  const std::optional<std::uint64_t> nonce = NonceOf(state, member);
  if (!nonce) return "";
  return Seal({kStartMark | Raw(member), *nonce});
}

std::string Receipts::Seal(Block receipt) {
  seal_.Encrypt({&receipt, 1});
  return {reinterpret_cast<const char*>(&receipt), sizeof receipt};
}

Status Receipts::Check(const LogState& state, const pb::Change& change, const Account& account) {
  // Or else the log might judge it by other shards than the receipts were checked for.
  UPWELL_TRY(CheckEpochs(*state.catalog, change));
  std::int64_t chunks_left = kMaxChunksPerCommit;
  for (const pb::Change& part : change.prepared()) {
    UPWELL_TRY(CheckOne(state, part, change.began(), account, chunks_left));
  }
  return CheckOne(state, change, change.began(), account, chunks_left);
}

Status Receipts::CheckOne(const LogState& state, const pb::Change& change, std::uint64_t began,
                          const Account& account, std::int64_t& chunks_left) {
  if (change.receipts().size() % sizeof(Block) != 0 ||
      change.ack_shards_size() != change.ack_members_size() ||
      !std::ranges::is_sorted(change.ack_shards())) {
    return Forged();
  }
  std::uint64_t balance = 0;
  for (int index = 0; index < change.parts_size(); ++index) {
    const pb::Part& part = change.parts(index);
    const auto array = state.catalog->FindLatest(ArrayId{part.array()});
    if (!array) return NoSuchArray(ArrayId{part.array()});
    UPWELL_LET(box, DecodeBox(part.box()));
    UPWELL_TRY(CheckWithinLargestShape(*array->layout, box));
    const Cuts cuts(*array->layout, box);
    if (cuts.size() > kMaxChunksPerWrite) return TooManyChunks(kMaxChunksPerWrite);
    if (cuts.size() > chunks_left) return TooManyChunks(kMaxChunksPerCommit);
    chunks_left -= cuts.size();
    const Block name = NameOfPart(account, IdOf(change), index, part.array(), part.box());
    pending_.clear();
    for (std::int64_t ordinal = 0; ordinal < cuts.size(); ++ordinal) {
      const auto acks = std::ranges::equal_range(
          change.ack_shards(), Raw(array->layout->ShardOf(cuts.ChunkAt(ordinal))));
      if (std::ssize(acks) > kMaxAcksPerShard)
        return {Code::kUnavailable, "its shards changed hands too often meanwhile; write again"};
      const auto first =
          change.ack_members().begin() + (acks.begin() - change.ack_shards().begin());
      for (auto member = first; member != first + std::ssize(acks); ++member) {
        pending_.push_back(NameOfPiece(name, ordinal, *member));
      }
    }
    balance += SumOfPending();
  }

  std::vector<Block> receipts(change.receipts().size() / sizeof(Block));
  change.receipts().copy(reinterpret_cast<char*>(receipts.data()), change.receipts().size());
  seal_.Decrypt(receipts);
  for (const auto& [staged_at, sum] : receipts) {
    if (staged_at >= kStartMark) {
      UPWELL_TRY(CheckStart(state, MemberId{staged_at - kStartMark}, sum));
      continue;
    }
    if (staged_at < began) return Forged();
    balance -= sum;
  }
  return balance == 0 ? Status() : Forged();
}

}  // namespace upwell
