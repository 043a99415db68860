#include "node/writeback/ballast.h"

#include <random>

namespace upwell {
namespace {

constexpr std::int64_t kBallastPieceBytes = kMiB;
// An archive that has stored less has too little to free.
constexpr std::int64_t kLeastStoredPerBallast = 8;
// Freeing goes on after write-back does, with the smaller sets of parity.
constexpr int kPeriodsBeforeRefill = 60;

// A file system may compress, or store equal blocks once.
Bytes BallastPiece(std::int64_t number) {
  std::vector<std::uint64_t> words(kBallastPieceBytes / sizeof(std::uint64_t));
  std::ranges::generate(words, std::mt19937_64(number));
  return Bytes::Copy(std::as_bytes(std::span(words)));
}

}  // namespace

Task<> Ballast::Run() {
  std::optional<std::int64_t> stored;  // As far as this node has seen to it.
  bool was_full = false;
  int unwanted_periods = 0;
  for (MonotonicTime refills_at = Now();;) {
    co_await Sleep(options_.upkeep_period);
    const bool full = roots_.room().IsFull();
    if (std::exchange(was_full, full) != full) stored.reset();
    const std::int64_t wanted = full ? 0 : WantedPieces();
    // The count of stored bytes dips while shards change hands.
    unwanted_periods = wanted > 0 ? 0 : std::min(unwanted_periods + 1, kPeriodsBeforeRefill);
    if (!full && wanted == 0 && unwanted_periods < kPeriodsBeforeRefill) continue;
    if (!full && (Now() < refills_at || wanted == stored.value_or(0))) continue;
    // Most buckets have no quota, so there it must not slow write-back down.
    const bool is_bucket = roots_.archive().is_billed();
    if (!full && is_bucket && log_.state().recoverable < log_.machine().checkpoint().version)
      continue;
    refills_at = Now() + kPeriodsBeforeRefill * options_.upkeep_period;
    if (stored == wanted || (!is_bucket && !co_await roots_.archive().FreeBytes())) continue;
    const bool acts = full
                          ? co_await IsInTheWay()
                          : (co_await roots_.room().CheckReserve(wanted * kBallastPieceBytes)).ok();
    if (acts) stored = (co_await Resize(wanted)).ok() ? std::optional(wanted) : std::nullopt;
  }
}

std::int64_t Ballast::WantedPieces() const {
  const std::int64_t pieces = roots_.room().FreeingBytes() / kBallastPieceBytes + 1;
  const std::int64_t stored_bytes =
      collector_.progress().stored_bytes + roots_.room().others().stored_bytes;
  return stored_bytes >= kLeastStoredPerBallast * pieces * kBallastPieceBytes ? pieces : 0;
}

// If write-back has stopped just short of the reserve, that is there twice.
Task<bool> Ballast::IsInTheWay() {
  if (log_.state().last_freed > log_.state().recoverable) co_return true;
  const std::optional<std::int64_t> free_bytes = co_await roots_.archive().FreeBytes();
  co_return free_bytes >= roots_.room().FreeingBytes() &&
      !(co_await roots_.room().CheckReserve(roots_.pack_bytes())).ok();
}

Task<Status> Ballast::Resize(std::int64_t pieces) {
  GuardedArchive& archive = roots_.archive();
  // A bucket that is over its quota refuses the probes of `List` and `Remove`.
  UPWELL_CO_LET(surplus, co_await archive.ListToRead(std::string(kFolder)));
  for (std::int64_t number = 0; number < pieces; ++number) {
    const std::string name = fmt::format("{}{}", kFolder, number);
    const auto is_it = [&name](const ObjectEntry& entry) { return entry.name == name; };
    if (std::erase_if(surplus, is_it) == 0)
      UPWELL_CO_TRY(co_await archive.Put(name, std::vector(1, BallastPiece(number))));
  }
  if (pieces > 0) co_return Status();  // Another node may have larger packs.
  for (const ObjectEntry& entry : surplus) {
    const bool is_own =
        entry.size_bytes == kBallastPieceBytes &&
        entry.name.find_first_not_of("0123456789", kFolder.size()) == std::string::npos;
    if (is_own) UPWELL_CO_TRY(co_await archive.Discard(entry.name));
  }
  co_return Status();
}

}  // namespace upwell
