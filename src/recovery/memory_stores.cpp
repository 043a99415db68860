#include "recovery/memory_stores.h"

#include <algorithm>
#include <map>

#include "base/status.h"

namespace upwell {
namespace {

class MemoryFile final : public File {
 public:
  Task<Result<Bytes>> Read(std::int64_t offset, std::int64_t size) override {
    offset = std::min(offset, std::ssize(contents));
    const Bytes data = Bytes::AllocateAligned(std::min(size, std::ssize(contents) - offset));
    std::copy_n(contents.begin() + offset, data.size(), data.mutable_data());
    co_return data;
  }
  Task<Status> Write(std::int64_t offset, Bytes data) override {
    contents.resize(std::max(contents.size(), offset + data.size()));
    std::ranges::copy(data.span(), contents.begin() + offset);
    co_return Status();
  }
  Task<Status> Resize(std::int64_t size) override {
    contents.resize(size);
    co_return Status();
  }
  Task<Status> Sync() override { co_return Status(); }

  std::vector<std::byte> contents;
};

class MemoryDisk final : public Disk {
 public:
  Task<Result<std::shared_ptr<File>>> Open(std::string name) override {
    std::shared_ptr<MemoryFile>& file = files_[name];
    if (!file) file = std::make_shared<MemoryFile>();
    co_return std::shared_ptr<File>(file);
  }
  Task<Result<std::vector<FileEntry>>> List() override {
    std::vector<FileEntry> entries;
    for (const auto& [name, file] : files_) entries.push_back({name, std::ssize(file->contents)});
    co_return entries;
  }
  Task<Status> Rename(std::string from, std::string to) override {
    auto file = files_.extract(from);
    if (!file) co_return Error(Code::kIoError, "there is no file {} to rename", from);
    files_[to] = std::move(file.mapped());
    co_return Status();
  }
  Task<Status> Remove(std::string name) override {
    files_.erase(name);
    co_return Status();
  }

 private:
  std::map<std::string, std::shared_ptr<MemoryFile>> files_;
};

class MemoryLogStore final : public LogStore {
 public:
  Task<Result<bool>> Append(std::uint64_t number, std::string batch) override {
    if (number != end() + 1) co_return false;
    batches_[number] = std::move(batch);
    co_return true;
  }
  Task<Result<std::uint64_t>> Barrier() override { co_return end(); }
  Task<Result<std::vector<std::string>>> Read(std::uint64_t first) override {
    if (first <= snapshot_.last_batch) co_return Status(Code::kTrimmed, "the batch was trimmed");
    std::vector<std::string> batches;
    for (auto batch = batches_.find(first); batch != batches_.end(); ++batch)
      batches.push_back(batch->second);
    co_return batches;
  }
  Task<Status> Trim(LogSnapshot snapshot) override {
    if (snapshot.last_batch > snapshot_.last_batch) snapshot_ = std::move(snapshot);
    batches_.erase(batches_.begin(), batches_.upper_bound(snapshot_.last_batch));
    co_return Status();
  }
  Task<Result<LogSnapshot>> ReadSnapshot() override { co_return snapshot_; }
  Task<Result<bool>> MoveLeaderAway() override { co_return false; }

 private:
  std::uint64_t end() const { return snapshot_.last_batch + batches_.size(); }

  LogSnapshot snapshot_;
  std::map<std::uint64_t, std::string> batches_;
};

}  // namespace

std::unique_ptr<Disk> MakeMemoryDisk() { return std::make_unique<MemoryDisk>(); }
std::unique_ptr<LogStore> MakeMemoryLogStore() { return std::make_unique<MemoryLogStore>(); }

}  // namespace upwell
