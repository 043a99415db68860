// A simulated local directory, with every fault that runtime/disk.h allows.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "runtime/disk.h"
#include "sim/runtime/file_image.h"
#include "sim/runtime/operations.h"

namespace upwell::sim {

// Outlives the processes that use it. Aborts on a request that direct I/O would refuse.
class SimDisk final : public Disk {
 public:
  // May change at any time. Chances are for each operation.
  struct Conditions {
    DurationRange latency{20us, 300us};
    Duration sync_delay{};  // On top, as when its queue of writes is long.
    Duration read_time{};   // On top. Reads take it one after another.
    std::int64_t capacity_bytes = INT64_MAX;
    bool is_quota = false;  // Then `FreeBytes` does not show that limit.
    double read_error_chance = 0;
    double write_error_chance = 0;  // Also for Open, Resize, Rename and Remove.
    double sync_error_chance = 0;   // It tears what was unsynced.
  };
  using Contents = std::map<std::string, FileImage>;

  explicit SimDisk(World& world) : world_(world), operations_(world) {}

  Task<Result<std::shared_ptr<File>>> Open(std::string name) override;
  Task<Result<std::vector<FileEntry>>> List() override;
  Task<Status> Rename(std::string from, std::string to) override;
  Task<Status> Remove(std::string name) override;
  Task<std::optional<std::int64_t>> FreeBytes() override {
    if (conditions.capacity_bytes == INT64_MAX || conditions.is_quota) co_return std::nullopt;
    co_return std::max<std::int64_t>(conditions.capacity_bytes - used_bytes(), 0);
  }

  void PauseReads(Duration time) { reading_until_ = world_.now() + time; }

  // Call one of these when its user has ended. Operations under way happen at once or never.
  void AfterKill() { operations_.Interrupt(); }
  void AfterPowerLoss();  // Unsynced writes survive, vanish or tear.
  void LoseUnsynced();    // They all vanish.

  // For old and empty disks: `Restore(earlier)`, `Restore({})`.
  Contents Copy() const;
  void Restore(const Contents& contents);
  bool was_restored() const { return was_restored_; }
  // For damage: `file(name).FlipBit(...)`, `file(name).Resize(...)`.
  FileImage& file(const std::string& name) { return *files_.at(name); }
  std::vector<FileEntry> entries() const;
  std::int64_t used_bytes() const;

  Conditions conditions;
  FileImage::Watcher on_durable;  // Sees each write once it is durable.
  std::int64_t syncs = 0;
  std::int64_t failed_changes = 0;  // Not counting syncs.

 private:
  class OpenFile;

  // Runs `effect` after the latency, or fails by chance.
  template <typename Effect>
  auto Attempt(const double& error_chance, Effect effect, Duration queued = {});

  World& world_;
  std::map<std::string, std::shared_ptr<FileImage>> files_;
  bool was_restored_ = false;
  Duration reading_until_{};
  Operations operations_;
};

}  // namespace upwell::sim
