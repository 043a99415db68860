#include "cli/view_sources.h"

#include <map>

#include "base/status.h"
#include "host/services/s3_requests.h"
#include "host/services/source_places.h"

namespace upwell {
namespace {

class AnySource final : public SourceStore {
 public:
  explicit AnySource(HostRuntime& runtime) : runtime_(runtime) {}

  Task<Result<SourceStat>> Stat(std::string path) override {
    UPWELL_CO_LET(store, StoreOf(path));
    co_return co_await store->Stat(std::move(path));
  }

  Task<Result<SourceBytes>> Read(std::string path, std::int64_t offset,
                                 std::int64_t size) override {
    UPWELL_CO_LET(store, StoreOf(path));
    co_return co_await store->Read(std::move(path), offset, size);
  }

  Task<Result<std::vector<SourceEntry>>> List(std::string folder, std::size_t limit) override {
    UPWELL_CO_LET(store, StoreOf(folder));
    co_return co_await store->List(std::move(folder), limit);
  }

  bool IsBucket(const std::string& path) const override { return path.starts_with(kS3Scheme); }

  Task<Status> Walk(std::string folder, int depth, std::vector<std::string> samples,
                    VisitFile visit) override {
    UPWELL_CO_LET(store, StoreOf(folder));
    co_return co_await store->Walk(std::move(folder), depth, std::move(samples), std::move(visit));
  }

 private:
  Result<SourceStore*> StoreOf(const std::string& path) {
    const std::string place =
        IsBucket(path) ? path.substr(0, path.find('/', kS3Scheme.size())) : "/";
    if (!stores_.contains(place)) {
      auto store = OpenSources(runtime_, {place});
      // A refusal would pass for a loss.
      if (!store.ok())
        return Error(Code::kIoError, "cannot read {}: {}", path, store.status().message());
      stores_[place] = *std::move(store);
    }
    return stores_.at(place).get();
  }

  HostRuntime& runtime_;
  std::map<std::string, std::unique_ptr<SourceStore>> stores_;
};

}  // namespace

std::unique_ptr<SourceStore> OpenSourcesOfView(HostRuntime& runtime) {
  return std::make_unique<AnySource>(runtime);
}

}  // namespace upwell
