#include "sim/runtime/disk.h"

#include "base/status.h"

namespace upwell::sim {
namespace {

Status IoError() { return Error(Code::kIoError, "simulated input/output error"); }

}  // namespace

template <typename Effect>
auto SimDisk::Attempt(const double& error_chance, Effect effect, Duration queued) {
  return operations_.Do(queued + world_.dice().Between(conditions.latency),
                        [this, &error_chance, effect]() -> std::invoke_result_t<Effect> {
                          if (!world_.dice().Chance(error_chance)) return effect();
                          if (&error_chance == &conditions.write_error_chance) ++failed_changes;
                          return IoError();
                        });
}

class SimDisk::OpenFile final : public File {
 public:
  OpenFile(SimDisk& disk, std::shared_ptr<FileImage> image)
      : disk_(disk), image_(std::move(image)) {}

  Task<Result<Bytes>> Read(std::int64_t offset, std::int64_t size) override {
    CheckAligned(offset);
    CheckAligned(size);
    const Duration now = disk_.world_.now();
    disk_.reading_until_ = std::max(disk_.reading_until_, now) + disk_.conditions.read_time;
    return disk_.Attempt(
        disk_.conditions.read_error_chance,
        [image = image_, offset, size]() -> Result<Bytes> {
          if (image->HasBadPage(offset, size)) return IoError();
          return image->Read(offset, size);
        },
        disk_.reading_until_ - now);
  }

  Task<Status> Write(std::int64_t offset, Bytes data) override {
    CheckAligned(offset);
    CheckAligned(std::ssize(data));
    CheckAligned(reinterpret_cast<std::intptr_t>(data.data()));
    return disk_.Attempt(disk_.conditions.write_error_chance,
                         [&disk = disk_, image = image_, offset, data]() -> Status {
                           UPWELL_TRY(Room(disk, *image, offset + std::ssize(data)));
                           image->Write(offset, data);
                           return {};
                         });
  }

  Task<Status> Resize(std::int64_t size) override {
    return disk_.Attempt(disk_.conditions.write_error_chance,
                         [&disk = disk_, image = image_, size]() -> Status {
                           UPWELL_TRY(Room(disk, *image, size));
                           image->Resize(size);
                           return {};
                         });
  }

  Task<Status> Sync() override {
    Dice& dice = disk_.world_.dice();
    return disk_.operations_.Do(
        dice.Between(disk_.conditions.latency) + disk_.conditions.sync_delay,
        [&disk = disk_, &dice, image = image_, mark = image_->Mark()] {
          ++disk.syncs;
          if (dice.Chance(disk.conditions.sync_error_chance)) {
            image->TearUnsynced(dice, disk.on_durable);
            return IoError();
          }
          image->Sync(mark, disk.on_durable);
          return Status();
        });
  }

 private:
  static void CheckAligned(std::int64_t value) {
    UPWELL_CHECK(value >= 0 && value % FileImage::kPageBytes == 0, "{} is not aligned", value);
  }

  static Status Room(const SimDisk& disk, const FileImage& image, std::int64_t size) {
    const std::int64_t growth = size - image.size_bytes();
    if (growth <= 0 || growth <= disk.conditions.capacity_bytes - disk.used_bytes()) return {};
    return Error(Code::kNoSpace, "the simulated disk is full");
  }

  SimDisk& disk_;
  std::shared_ptr<FileImage> image_;
};

Task<Result<std::shared_ptr<File>>> SimDisk::Open(std::string name) {
  return Attempt(conditions.write_error_chance, [this, name]() -> Result<std::shared_ptr<File>> {
    std::shared_ptr<FileImage>& image = files_[name];
    if (!image) image = std::make_shared<FileImage>();
    return std::shared_ptr<File>(std::make_shared<OpenFile>(*this, image));
  });
}

Task<Result<std::vector<FileEntry>>> SimDisk::List() {
  return Attempt(conditions.read_error_chance,
                 [this]() -> Result<std::vector<FileEntry>> { return entries(); });
}

Task<Status> SimDisk::Rename(std::string from, std::string to) {
  return Attempt(conditions.write_error_chance, [this, from, to]() -> Status {
    const auto moved = files_.extract(from);
    if (!moved) return Error(Code::kIoError, "no file is named {}", from);
    files_[to] = moved.mapped();
    return {};
  });
}

Task<Status> SimDisk::Remove(std::string name) {
  return Attempt(conditions.write_error_chance, [this, name] {
    files_.erase(name);
    return Status();
  });
}

void SimDisk::AfterPowerLoss() {
  operations_.Interrupt();
  for (const auto& [name, image] : files_) image->TearUnsynced(world_.dice(), on_durable);
}

void SimDisk::LoseUnsynced() {
  operations_.Interrupt();
  for (const auto& [name, image] : files_) image->LoseUnsynced();
}

SimDisk::Contents SimDisk::Copy() const {
  Contents contents;
  for (const auto& [name, image] : files_) contents.emplace(name, *image);
  return contents;
}

void SimDisk::Restore(const Contents& contents) {
  was_restored_ = true;
  operations_.Interrupt();
  files_.clear();
  for (const auto& [name, image] : contents) files_[name] = std::make_shared<FileImage>(image);
}

std::vector<FileEntry> SimDisk::entries() const {
  std::vector<FileEntry> entries;
  entries.reserve(files_.size());
  for (const auto& [name, image] : files_) entries.push_back({name, image->size_bytes()});
  return entries;
}

std::int64_t SimDisk::used_bytes() const {
  std::int64_t used = 0;
  for (const auto& [name, image] : files_) used += image->size_bytes();
  return used;
}

}  // namespace upwell::sim
