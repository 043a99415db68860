// Other people's files, in a simulated file system and a simulated bucket.
#pragma once

#include <map>
#include <set>
#include <string>

#include "runtime/source_store.h"
#include "sim/runtime/service.h"

namespace upwell::sim {

// Every path is allowed. Those that start with "s3://" have no folders, and stamps of whole
// seconds.
class SimSources final : public SourceStore, public Service {
 public:
  explicit SimSources(World& world) : Service(world, "sources") {}

  // These are what the files' owner does. The first gives the file's pin.
  std::string Put(const std::string& path, std::string bytes);
  void ChangeMode(const std::string& path);
  void PutUnseen(const std::string& path, std::string bytes);  // The stamp stays.
  void Remove(const std::string& path);

  // Until `Restore`, the paths show a copy in which some files are gone or have other bytes.
  // Others only have another mode, or another time.
  void Spoil();
  void Restore();

  Task<Result<SourceStat>> Stat(std::string path) override;
  Task<Result<SourceBytes>> Read(std::string path, std::int64_t offset, std::int64_t size) override;
  Task<Result<std::vector<SourceEntry>>> List(std::string folder, std::size_t limit) override;
  bool IsBucket(const std::string& path) const override { return path.starts_with("s3://"); }
  Task<Status> Walk(std::string folder, int depth, std::vector<std::string> samples,
                    VisitFile visit) override;

  std::set<std::string> attached;  // The files and folders that `Spoil` may touch.
  // Reads of these fail until they are attached, so the nodes have no checksums of them.
  std::set<std::string> on_tape;
  bool mounted = true;  // Otherwise every path is missing.
  std::int64_t reads = 0;
  bool ever_spoiled = false;

 private:
  struct File {
    SourceStat stat;
    std::string bytes;
  };

  std::int64_t Stamp(const std::string& path) const;
  void TouchFolderOf(const std::string& path);
  File Find(const std::string& path) const;
  Result<SourceBytes> Slice(const std::string& path, std::int64_t offset, std::int64_t size);

  std::map<std::string, File> files_;  // With the folders.
  std::map<std::string, File> originals_;
  std::int64_t pins_made_ = 0;
};

}  // namespace upwell::sim
