#include "client/catalog/sources.h"

#include "client/cluster/calls.h"
#include "client/cluster/metadata.h"
#include "log/source_parts.h"
#include "log/source_rules.h"
#include "wire/source_methods.h"

namespace upwell {
namespace {

constexpr std::size_t kRequestBytes = 8 * kMiB;

Task<Result<pb::BrowseResponse>> Browse(Client& client, const pb::BrowseRequest& request) {
  co_return co_await AskAnyNode<BrowseMethod>(client, request, "look at the source");
}

void AddEntries(const pb::BrowseResponse& response, std::vector<SourceEntry>& entries) {
  for (const pb::BrowseResponse::Entry& entry : response.entries()) {
    entries.push_back({entry.name(), static_cast<SourceEntry::Kind>(entry.kind()),
                       entry.size_bytes(), entry.pin()});
  }
}

}  // namespace

Task<Result<std::vector<SourceEntry>>> StatSources(Client& client,
                                                   std::span<const std::string> paths) {
  std::vector<SourceEntry> entries;
  while (!paths.empty()) {
    const auto batch = paths.first(std::min<std::size_t>(paths.size(), kMaxBrowsedPaths));
    pb::BrowseRequest request;
    request.mutable_stat()->Add(batch.begin(), batch.end());
    const auto response = co_await Browse(client, request);
    UPWELL_CO_TRY(response);
    AddEntries(*response, entries);
    paths = paths.subspan(batch.size());
  }
  co_return entries;
}

Task<Result<std::vector<SourceEntry>>> ListSource(Client& client, std::string folder) {
  pb::BrowseRequest request;
  request.set_list(folder);
  const auto response = co_await Browse(client, request);
  UPWELL_CO_TRY(response);
  std::vector<SourceEntry> entries;
  AddEntries(*response, entries);
  co_return entries;
}

Task<Result<std::string>> ReadSource(Client& client, std::string path, std::int64_t offset,
                                     std::int64_t size_bytes, std::string pin) {
  pb::BrowseRequest request;
  pb::BrowseRequest::Read& read = *request.mutable_read();
  read.set_path(path);
  read.set_pin(pin);
  std::string data;
  for (;;) {
    read.set_offset(offset + std::ssize(data));
    read.set_size_bytes(std::min(size_bytes - std::ssize(data), kMaxBrowsedBytes));
    const auto response = co_await Browse(client, request);
    UPWELL_CO_TRY(response);
    data += response->data();
    if (std::ssize(data) >= size_bytes || std::ssize(response->data()) < read.size_bytes())
      co_return data;
    read.set_pin(response->entries().empty() ? pin : response->entries(0).pin());
  }
}

Task<Result<edit::Attach>> PrepareSource(Client& client, ArrayId array, int axis,
                                         std::span<const SourcePart> parts) {
  const auto known = co_await RefreshArray(client, array);
  UPWELL_CO_TRY(known);
  const auto facts = (*known)->facts();
  const ArrayEntry& entry = facts->entry;
  if (axis < 0 || axis >= entry.layout->rank) {
    co_return Error(Code::kInvalidArgument, "array '{}' has no axis {}", entry.spec.name, axis);
  }
  pb::Attach attach;
  attach.set_array(Raw(array));
  attach.set_builds_on(DigestOf(entry.source.get()));
  attach.set_start(NextAttachedIndex(entry, axis));
  pb::Source& source = *attach.mutable_source();
  if (entry.source) source = *entry.source;
  source.set_axis(axis);
  if (source.path().empty() && !parts.empty()) source.set_path(parts.front().path);

  pb::ExtendManifestRequest request;
  request.set_array(Raw(array));
  request.set_axis(axis);
  std::size_t request_bytes = 0;
  const auto send = [&]() -> Task<Status> {
    *request.mutable_top() = source.top();
    auto response = co_await AskAnyNode<ExtendManifestMethod>(client, request, "attach the source");
    UPWELL_CO_TRY(response);
    *source.mutable_top() = std::move(*response->mutable_top());
    request.clear_parts();
    request_bytes = 0;
    co_return Status();
  };
  std::int64_t next = entry.AwaitsSource() ? attach.start() : entry.spec.shape[axis];
  for (const SourcePart& part : parts) {
    if (part.start != next) {
      co_return Error(Code::kShapeChanged, "array '{}' goes on at {}, but {} starts at {}",
                      entry.spec.name, next, part.path, part.start);
    }
    auto slabs = EncodeInSlabs(part, entry, axis, attach.start());
    UPWELL_CO_TRY(slabs);
    next += part.shape[axis];
    for (pb::SourcePart& slab : *slabs) {
      request_bytes += slab.ByteSizeLong();
      *request.add_parts() = std::move(slab);
      if (request_bytes >= kRequestBytes) UPWELL_CO_TRY(co_await send());
    }
  }
  if (request_bytes > 0) UPWELL_CO_TRY(co_await send());
  source.set_stop(std::max(next, attach.start()));
  co_return edit::Attach{attach.start(), source.stop(), attach.SerializeAsString()};
}

Task<Result<edit::Attach>> PrepareRefresh(Client& client, ArrayId array) {
  const auto known = co_await RefreshArray(client, array);
  UPWELL_CO_TRY(known);
  const auto facts = (*known)->facts();
  const pb::Source* source = facts->entry.source.get();
  if (source == nullptr || source->path().empty()) co_return NothingAttached(facts->entry);
  pb::BrowseRequest request;
  request.add_stat(source->path());
  const auto response = co_await Browse(client, request);
  UPWELL_CO_TRY(response);
  pb::Attach attach;
  attach.set_array(Raw(array));
  attach.set_vouched_at_ns(response->seen_ns());
  co_return edit::Attach{source->stop(), source->stop(), attach.SerializeAsString()};
}

}  // namespace upwell
