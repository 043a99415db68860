// A simulated archive, which can be slow, full, read-only or away.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "runtime/archive.h"
#include "sim/runtime/service.h"

namespace upwell::sim {

// Aborts on a bad name, and on a name that is given two contents.
class SimArchive final : public Archive, public Service {
 public:
  static constexpr const char* kHost = "archive";

  explicit SimArchive(World& world) : Service(world, kHost) {}

  Task<Result<Pinned>> Pin() override {
    co_return Pinned{.archive = (co_await Archive::Pin())->archive, .billed = billed};
  }
  Task<Result<std::uint64_t>> Identify() override {
    co_return has_gateways ? Checksum(Process::Current().host(), identity) : identity;
  }
  Task<std::optional<std::int64_t>> FreeBytes() override {
    if (stand_in && capacity_bytes) co_return 0;  // Such as a mount point on a full disk.
    if (is_bucket) co_return std::nullopt;
    co_return is_quota ? std::optional(INT64_MAX / 8) : Room();
  }
  std::int64_t used_bytes() const;
  Task<Status> Put(std::string name, std::vector<Bytes> parts) override;
  Task<Result<Bytes>> Get(std::string name, std::int64_t offset, std::int64_t size) override;
  Task<Result<std::vector<ObjectEntry>>> List(std::string folder) override;
  Task<Status> Remove(std::string name) override;
  Task<Status> Copy(std::string from, std::string to) override;

  // Starts afresh from a copy, whose names may then get other contents than they had here.
  void RestoreFrom(std::map<std::string, std::string> copy) {
    Restart();
    objects = std::move(copy);
    checksums_.clear();
  }

  // Tests may change these at any time, and damage the objects.
  std::map<std::string, std::string> objects;
  // While it is set, the path shows this, and calls act on it instead.
  std::optional<std::map<std::string, std::string>> stand_in;
  double stand_in_share = 1;  // Of the calls.
  // Instead of a share: the puts into this folder, and the first pages of its listings.
  std::optional<std::string> stand_in_folder;
  std::optional<std::string> undeletable;  // Names that begin so cannot be removed.
  bool is_backup = false;                  // A sound copy may then replace one with damage.
  std::set<std::string> unreadable;        // Reads of these objects fail, until they are put again.
  std::set<std::string> failing;           // The same, but they fail as in an outage.
  std::set<std::string> hollow;  // They are listed, but reads miss them until they are put again.
  std::set<std::string> unseen;  // Listings and reads miss these objects while they are named here.
  std::set<std::string> hung;    // Reads of these objects wait while they are listed here.
  std::set<std::string> hung_removals;  // So do the deletions of these.
  std::set<std::string> hung_hosts;  // So do all calls from these hosts.
  std::uint64_t identity = 0;
  bool has_gateways = false;  // Each host then knows it by another identity.
  // Puts from such a host fail if they have at least that many bytes, or hang if `uploads_hang`.
  std::map<std::string, std::size_t> failing_uploads;
  bool uploads_hang = false;
  Duration data_latency{};      // What a read takes longer, unless its object is empty.
  bool refuses_probes = false;  // As a bucket does that takes no writes.
  bool keeps_probes = false;    // As one does that refuses deletes.
  bool spoils_parity = false;   // All of it reads as damaged, so one bad pack is a loss.
  bool billed = false;
  bool full = false;
  bool full_for_parity = false;  // As if another program took the room at just that instant.
  std::optional<std::int64_t> capacity_bytes;
  bool is_quota = false;  // Nobody can then see how much of that is left.
  // It does not tell its free room, and refuses even empty objects while it is over its capacity.
  bool is_bucket = false;
  bool read_only = false;
  std::optional<std::string> unwritable;  // A folder that takes no objects.
  double garble_chance = 0;               // That one `Get` gives a flipped bit.
  double stall_chance = 0;                // That a read waits for long before it looks.
  std::size_t page_entries = 1000;        // Each page of a listing is a call of its own.
  std::int64_t put_rate_bytes_per_s = 0;  // Shared by all puts. Zero: no limit.

  std::int64_t billed_calls = 0;  // Puts, copies and pages, as S3 counts them.
  std::int64_t bytes_written = 0;
  std::int64_t puts = 0;
  std::int64_t parity_bytes_written = 0;  // These two are part of the two above.
  std::int64_t parity_puts = 0;
  std::int64_t gets = 0;
  std::int64_t removals = 0;
  std::int64_t bytes_read = 0;

 private:
  template <typename Effect>
  Task<std::invoke_result_t<Effect>> Call(Effect request) {
    while (hung_hosts.contains(Process::Current().host())) co_await Sleep(100ms);
    co_return co_await Service::Call(std::move(request));
  }
  std::optional<std::int64_t> Room() const;
  bool IsOverQuota() const { return is_bucket && used_bytes() > capacity_bytes.value_or(INT64_MAX); }
  bool Strays(const std::string& name) const {
    return stand_in && stand_in_folder && name.starts_with(*stand_in_folder);
  }
  std::map<std::string, std::string>& shown() {
    return stand_in && !stand_in_folder && dice().Chance(stand_in_share) ? *stand_in : objects;
  }

  Duration puts_booked_until_{};
  std::map<std::string, std::uint64_t> checksums_;  // Of every object that there ever was.
};

}  // namespace upwell::sim
