// The public calls for attached files.
#include "client/catalog/sources.h"

#include "api/handles.h"

namespace upwell {

Result<std::vector<SourceEntry>> Cluster::StatSources(const std::vector<std::string>& paths) const {
  return state_->Run(upwell::StatSources, paths);
}

Result<std::vector<SourceEntry>> Cluster::ListSource(const std::string& folder) const {
  return state_->Run(upwell::ListSource, folder);
}

Result<std::string> Cluster::ReadSource(const std::string& path, std::int64_t offset,
                                        std::int64_t size_bytes, const std::string& pin) const {
  return state_->Run(upwell::ReadSource, path, offset, size_bytes, pin);
}

Result<edit::Attach> Cluster::PrepareSource(std::uint64_t array, int axis,
                                            const std::vector<SourcePart>& parts) const {
  return state_->Run(upwell::PrepareSource, ArrayId{array}, axis, parts);
}

Result<edit::Attach> Cluster::PrepareRefresh(std::uint64_t array, bool trust_times) const {
  return state_->Run(upwell::PrepareRefresh, ArrayId{array}, trust_times);
}

Status Cluster::ChecksumSource(std::uint64_t array, std::int64_t start) const {
  return state_->Run(upwell::ChecksumSource, ArrayId{array}, start);
}

Result<std::vector<AttachedFile>> Cluster::ListAttached(
    std::uint64_t array, const std::vector<std::string>& places) const {
  return state_->Run(upwell::ListAttached, ArrayId{array}, places);
}

Result<std::vector<SourceUser>> Cluster::ListSourceUsers() const {
  return state_->Run(upwell::ListSourceUsers);
}

}  // namespace upwell
