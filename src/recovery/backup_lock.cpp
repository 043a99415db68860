#include "recovery/backup_lock.h"

#include <algorithm>

#include "node/archive/markers.h"

namespace upwell {
namespace {

constexpr std::string_view kLockFolder = "backup/";
constexpr Duration kBeatPeriod = 1s;
// Long enough for a beat to pass the backup's own uploads to a slow destination.
constexpr Duration kBreakAfter = 20s;

}  // namespace

BackupLock::BackupLock(Runtime& runtime, Archive& destination)
    : runtime_(runtime),
      destination_(destination),
      name_(fmt::format("{}{:016x}", kBackupLockPrefix, runtime.Random())) {}

// Each puts its own lock before it looks for others, so two never both miss each other. If each
// sees the other, both step back for a random time.
Task<Status> BackupLock::Acquire(std::function<void()> on_wait) {
  std::vector<std::string> watched;
  for (MonotonicTime since = Now();;
       co_await Sleep(1ms * (runtime_.Random() % (kBeatPeriod / 1ms)))) {
    UPWELL_CO_LET(others, co_await ListLocks(/*own=*/false));
    if (others != watched) {
      if (!watched.empty() && !others.empty() && watched.front() == others.front()) {
        co_return Error(Code::kAlreadyExists,
                        "another backup is writing to this destination; run this one when that "
                        "has ended, or choose another destination");
      }
      watched = others;
      since = Now();
    }
    if (!watched.empty() && Now() - since < kBreakAfter) {
      if (on_wait) on_wait();
      continue;
    }
    UPWELL_CO_TRY(co_await Remove(watched));
    UPWELL_CO_TRY(co_await destination_.Put(name_, {}));
    UPWELL_CO_LET(rivals, co_await ListLocks(/*own=*/false));
    if (rivals.empty()) break;
    UPWELL_CO_TRY(co_await destination_.Remove(name_));
  }
  // Some servers tidy a key's path, but not a listing's prefix. Any place would then look unused.
  UPWELL_CO_LET(own, co_await ListLocks(/*own=*/true));
  if (own.empty()) {
    std::ignore = co_await destination_.Remove(name_);
    co_return Error(Code::kInvalidArgument,
                    "the destination does not list what is stored there; if its address has "
                    "\"//\", \"/./\" or \"/../\", write it without");
  }
  beating_.Spawn(Beat());
  co_return Status();
}

Task<Status> BackupLock::Check() {
  UPWELL_CO_LET(own, co_await ListLocks(/*own=*/true));
  if (std::ranges::count(own, name_) > 0) co_return Status();
  co_return Error(
      Code::kAlreadyExists,
      "this backup stood still for so long that another has taken its destination over");
}

Task<> BackupLock::Release() {
  beating_.Cancel();
  const auto own = co_await ListLocks(/*own=*/true);
  if (own.ok()) std::ignore = co_await Remove(*own);
}

// With their beats. A beat alone holds nobody up: it landed after its lock was released or broken.
Task<Result<std::vector<std::string>>> BackupLock::ListLocks(bool own) {
  UPWELL_CO_LET(entries, co_await destination_.List(std::string(kLockFolder)));
  std::vector<std::string> names;
  for (const auto& [name, size_bytes, page] : entries) {
    if (!name.starts_with(kBackupLockPrefix) || name.starts_with(name_) != own) continue;
    if (own || std::ranges::count(entries, name.substr(0, name_.size()), &ObjectEntry::name) > 0) {
      names.push_back(name);
    } else {
      std::ignore = co_await destination_.Remove(name);
    }
  }
  co_return names;
}

Task<Status> BackupLock::Remove(std::vector<std::string> names) {
  for (std::string& name : names) UPWELL_CO_TRY(co_await destination_.Remove(std::move(name)));
  co_return Status();
}

Task<> BackupLock::Beat() {
  for (std::int64_t beat = 1;; ++beat) {
    co_await Sleep(kBeatPeriod);
    std::ignore = co_await destination_.Put(fmt::format("{}-{}", name_, beat), {});
    std::ignore = co_await destination_.Remove(fmt::format("{}-{}", name_, beat - 1));
  }
}

}  // namespace upwell
