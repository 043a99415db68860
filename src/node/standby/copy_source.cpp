#include "node/standby/copy_source.h"

#include "base/scope.h"
#include "tiers/archive/parity_reader.h"

namespace upwell {
namespace {

constexpr Requester kCopier{.user = 0xc091e5, .client = 1, .rank = Rank::kNormal};
constexpr int kRestsPerRead = 19;
constexpr Duration kYieldPoll = 250ms;

}  // namespace

// Not `ReadRange`, whose time limit would count the wait for a turn.
Task<Result<Bytes>> CopySource::Get(std::string name, std::int64_t offset, std::int64_t size) {
  if (size <= kRangeRequestBytes) co_return co_await GetPiece(name, offset, size);
  const Bytes whole = Bytes::Allocate(size);
  for (std::int64_t done = 0; done < size; done += kRangeRequestBytes) {
    const std::int64_t bytes = std::min(kRangeRequestBytes, size - done);
    UPWELL_CO_LET(piece, co_await GetPiece(name, offset + done, bytes));
    if (std::ssize(piece) < bytes)
      co_return Error(Code::kDataLoss, "the archive's object {} is cut short", name);
    std::ranges::copy(piece.span(), whole.mutable_data() + done);
  }
  co_return whole;
}

Task<Result<Bytes>> CopySource::GetPiece(std::string name, std::int64_t offset, std::int64_t size) {
  Semaphore::Permit alone;
  if (writers_wait_) alone = co_await yielding_.Acquire();
  while (writers_wait_ && Now() < rested_at_) co_await Sleep(kYieldPoll);
  if (!writers_wait_) alone = {};
  const Semaphore::Permit turn = co_await OnBehalfOf(kCopier, archive_.scheduler().Turn(size));
  const MonotonicTime began = Now();
  Result<Bytes> piece = co_await archive_.Get(std::move(name), offset, size);
  if (writers_wait_) rested_at_ = Now() + kRestsPerRead * (Now() - began);
  co_return piece;
}

Task<Status> CopySource::Remove(std::string name) {
  co_return Error(Code::kIoError, "a copy does not change its original, {}", name);
}

}  // namespace upwell
