#include "node/member/identity.h"

#include "base/sabotage.h"
#include "base/status.h"
#include "tiers/common/direct_io.h"
#include "tiers/common/stored.h"
#include "tiers/disk_cache/cache_files.h"
#include "tiers/journal/journal_files.h"

namespace upwell {
namespace {

constexpr std::uint32_t kFormat = 2;
constexpr const char* kNewName = "identity.new";

struct StoredIdentity {
  std::uint64_t checksum;
  std::uint32_t format;
  std::uint32_t era;
  std::uint64_t cluster_id;
  std::uint64_t life;  // Not in format 1.
};

Task<Status> Write(Runtime& runtime, Disk& disk, const pb::Found& cluster) {
  const Bytes bytes = Bytes::Copy(
      BytesOf(StoredIdentity{0, kFormat, cluster.era(), cluster.cluster_id(), cluster.life()}));
  Seal(Writable(bytes), 0);
  UPWELL_CO_LET(file, co_await disk.Open(kNewName));
  UPWELL_CO_TRY(co_await WriteJoined(runtime, file, 0, {bytes}));
  UPWELL_CO_TRY(co_await file->Sync());
  co_return co_await disk.Rename(kNewName, kIdentityFile);
}

}  // namespace

Task<Result<std::optional<DirectoryIdentity>>> ReadIdentity(Disk& disk) {
  UPWELL_CO_LET(files, co_await disk.List());
  if (std::ranges::count(files, kIdentityFile, &FileEntry::name) == 0)
    co_return std::optional<DirectoryIdentity>();
  UPWELL_CO_LET(file, co_await disk.Open(kIdentityFile));
  const auto bytes = co_await ReadExactly(file, 0, sizeof(StoredIdentity));
  if (bytes.code() != Code::kDataLoss) UPWELL_CO_TRY(bytes);
  if (!bytes.ok()) co_return std::optional<DirectoryIdentity>();
  const auto stored = RecordAt<StoredIdentity>(bytes->span());
  const std::size_t size = stored.format == 1 ? offsetof(StoredIdentity, life) : sizeof stored;
  if (!IsSealed(bytes->span().first(size), 0)) co_return std::optional<DirectoryIdentity>();
  if (stored.format > kFormat) {
    co_return Error(Code::kInvalidArgument,
                    "the node's directory has format {}, and this release reads {}; upgrade Upwell",
                    stored.format, kFormat);
  }
  DirectoryIdentity identity{stored.cluster_id, stored.era, {}};
  if (stored.format > 1 || stored.era == 0) identity.life = stored.format > 1 ? stored.life : 0;
  co_return std::optional(identity);
}

Task<Status> ClaimDirectory(Runtime& runtime, Disk& disk, const pb::Found& cluster) {
  UPWELL_CO_LET(read, co_await ReadIdentity(disk));
  const std::optional<DirectoryIdentity>& identity = read;
  if (identity && identity->cluster_id != cluster.cluster_id()) {
    co_return Error(Code::kPermissionDenied,
                    "the node's directory belongs to another cluster ({:016x}) than the one in "
                    "etcd; check both settings, or give the node an empty directory",
                    identity->cluster_id);
  }
  if (identity && identity->era > cluster.era()) {
    co_return Error(Code::kPermissionDenied,
                    "the node's directory has been through more recoveries than the cluster in "
                    "etcd; check both settings. To go back to an older backup, give the node an "
                    "empty directory");
  }
  const bool same_era = identity && identity->era == cluster.era();
  if (same_era && identity->life == cluster.life()) co_return Status();
  if (identity && (!same_era || identity->life.value_or(0) != cluster.life())) {
    UPWELL_CO_TRY(co_await SetJournalAside(disk));
  }
  // Two lives give the same versions to different cells.
  if (!Sabotaged("keep-cache-of-another-life")) UPWELL_CO_TRY(co_await CacheFiles::Delete(disk));
  co_return co_await Write(runtime, disk, cluster);
}

}  // namespace upwell
