#include "node/source/source_service.h"

#include "grid/cuts.h"
#include "log/edits.h"
#include "log/level.h"
#include "log/source_parts.h"
#include "log/source_rules.h"
#include "node/access/access_control.h"
#include "tiers/source/zarr_listing.h"

namespace upwell {
namespace {

// As many as fit in one message, with long names.
constexpr std::size_t kMaxListedEntries = 100'000;
constexpr std::size_t kFilesAtOnce = 32;
constexpr std::int64_t kChunksPerComparison = 1024;
constexpr std::size_t kManifestObjectBytes = 8 * kMiB;
constexpr std::int64_t kMaxOffset = INT64_MAX / 2;

void Add(const SourceEntry& entry, pb::BrowseResponse& out) {
  pb::BrowseResponse::Entry& added = *out.add_entries();
  added.set_name(entry.name);
  added.set_kind(Raw(entry.kind));
  added.set_size_bytes(entry.size_bytes);
  added.set_pin(entry.pin);
}

}  // namespace

Answered<BrowseMethod> SourceService::Browse(const pb::BrowseRequest& request) {
  // Said here, a client hears of it before it has scanned any file.
  pb::Edit attach;
  attach.mutable_attach();
  if (!CheckKindExists(attach, log_.state().level).ok()) UPWELL_CO_TRY(co_await barriers_.Pass());
  UPWELL_CO_TRY(CheckKindExists(attach, log_.state().level));
  Answer<pb::BrowseResponse> answer;
  if (request.has_read()) {
    UPWELL_CO_TRY(co_await Read(request.read(), answer.message));
  } else if (request.stat().empty()) {
    const auto entries = co_await store_.List(request.list(), kMaxListedEntries);
    UPWELL_CO_TRY(entries);
    for (const SourceEntry& entry : *entries) Add(entry, answer.message);
  } else {
    UPWELL_CO_TRY(co_await Stat({request.stat().begin(), request.stat().end()}, answer.message));
  }
  co_return answer;
}

// A file that was written just now could change again under the same stamp, and so the same pin.
Task<Status> SourceService::Stat(std::vector<std::string> paths, pb::BrowseResponse& out) {
  if (std::ssize(paths) > kMaxBrowsedPaths)
    co_return Error(Code::kLimitExceeded, "one request may name {} paths", kMaxBrowsedPaths);
  std::vector<SourceStat> stats(paths.size());
  UPWELL_CO_TRY(
      co_await ForEach(paths.size(), 2 * kFilesAtOnce, [&](std::size_t i) -> Task<Status> {
        auto stat = co_await store_.Stat(paths[i]);
        if (stat.ok()) stats[i] = *stat;
        co_return stat.status();
      }));
  SourceStat newest;
  for (const SourceStat& stat : stats) {
    Add(stat.entry, out);
    out.set_seen_ns(stat.seen_ns);
    if (stat.entry.kind == SourceEntry::Kind::kFile && !store_.IsBucket(stat.entry.name) &&
        stat.changed_ns > newest.changed_ns) {
      newest = stat;
    }
  }
  co_await OutwaitStamp(newest);
  co_return Status();
}

Task<Status> SourceService::Read(const pb::BrowseRequest::Read& request, pb::BrowseResponse& out) {
  if (request.offset() < 0 || request.offset() > kMaxOffset || request.size_bytes() < 0 ||
      request.size_bytes() > kMaxBrowsedBytes) {
    co_return Error(Code::kInvalidArgument, "cannot read {} bytes of a file at {}",
                    request.size_bytes(), request.offset());
  }
  const auto permit = co_await reading_.Acquire(request.size_bytes());
  const auto read = co_await store_.Read(request.path(), request.offset(), request.size_bytes());
  UPWELL_CO_TRY(read);
  if (read->stat.missing()) co_return Error(Code::kNotFound, "there is no {}", request.path());
  if (!request.pin().empty() && !HasStamp(read->stat, StampOf(request.pin())))
    co_return Error(Code::kDataLoss, "{} changed while it was read; try again", request.path());
  Add(read->stat.entry, out);
  out.set_data(std::string(read->bytes.text()));
  co_return Status();
}

Task<Result<std::shared_ptr<const ArrayEntry>>> SourceService::FindWritable(ArrayId id,
                                                                            const Call& call) {
  UPWELL_CO_TRY(co_await barriers_.Pass());
  const auto array = log_.state().catalog->Find(id);
  if (!array) co_return NoSuchArray(id);
  const auto rights = RightsOf(log_.state(), call.from->account);
  UPWELL_CO_TRY(rights);
  UPWELL_CO_TRY(rights->CheckWrite(array->spec.name));
  co_return array;
}

Task<Result<std::vector<pb::SourcePart>>> SourceService::Record(AttachedArray array,
                                                                std::vector<pb::SourcePart> parts) {
  const int axis = array.source->axis();
  std::vector<std::vector<pb::SourcePart>> slabs(parts.size());
  UPWELL_CO_TRY(co_await ForEach(parts.size(), kFilesAtOnce, [&](std::size_t i) -> Task<Status> {
    if (!IsPinnedByTime(parts[i])) {
      slabs[i].push_back(std::move(parts[i]));
      co_return Status();
    }
    auto listed = co_await ListZarr(store_, parts[i], axis);
    UPWELL_CO_TRY(listed);
    slabs[i] = *std::move(listed);
    co_return Status();
  }));
  parts.clear();
  for (auto& some : slabs) std::ranges::move(some, std::back_inserter(parts));

  const std::int64_t first = FirstStepToChecksum(parts, *array.layout, axis);
  const MonotonicTime deadline = Now() + kLongestChecksumming;
  std::ignore = co_await ForEach(parts.size(), kFilesAtOnce, [&](std::size_t i) -> Task<Status> {
    co_await reader_.AddChecksums(array, parts[i], first, deadline);
    co_return Status();
  });
  co_return parts;
}

// What 0.2.0 attached comes first in a manifest.
Task<Result<std::vector<pb::SourcePart>>> SourceService::PartsToRenew(AttachedArray array) {
  std::vector<pb::SourcePart> parts;
  if (!array || log_.state().level < Level::kRelease03) co_return parts;
  auto found = co_await reader_.manifests().Find(array, {0, 1});
  UPWELL_CO_TRY(found);
  if (found->empty() || !IsPinnedByTime(*found->front())) co_return parts;
  found = co_await reader_.manifests().Find(array, {0, array.source->stop()});
  UPWELL_CO_TRY(found);
  for (const Manifests::Part& part : *found) parts.push_back(*part);
  co_return parts;
}

Answered<ExtendManifestMethod> SourceService::Extend(const pb::ExtendManifestRequest& request,
                                                     const Call& call) {
  const ArrayId id{request.array()};
  const auto found = co_await FindWritable(id, call);
  UPWELL_CO_TRY(found);
  const ArrayEntry& array = **found;
  for (const auto* list : {&request.top().parts(), &request.parts()}) {
    for (const pb::SourcePart& part : *list)
      UPWELL_CO_TRY(CheckPart(part, *array.layout, array.spec.dtype, request.axis()));
  }
  const auto source = std::make_shared<pb::Source>();
  source->set_axis(request.axis());
  source->set_dtype(array.spec.dtype);
  Result<pb::Manifest> top = request.top();
  Result<std::vector<pb::SourcePart>> parts =
      std::vector(request.parts().begin(), request.parts().end());
  if (request.renew()) {
    parts = co_await PartsToRenew({array.layout, array.source});
    UPWELL_CO_TRY(parts);
    if (!parts->empty()) top->Clear();
  }
  parts = co_await Record({array.layout, source}, *std::move(parts));
  UPWELL_CO_TRY(parts);

  const auto uploads = archive_.BeginUploads(ManifestPrefix(id));
  for (auto from = parts->begin(), to = from; from != parts->end(); from = to) {
    for (std::size_t bytes = 0; to != parts->end() && bytes < kManifestObjectBytes; ++to)
      bytes += to->ByteSizeLong();
    top = co_await reader_.manifests().Extend(
        id, request.axis(), *top, std::vector(std::move_iterator(from), std::move_iterator(to)));
    UPWELL_CO_TRY(top);
  }
  UPWELL_CO_TRY(co_await pulse_.Confirm(*uploads));
  Answer<pb::ExtendManifestResponse> answer;
  *answer.message.mutable_top() = *std::move(top);
  co_return answer;
}

Answered<CompareSourceMethod> SourceService::Compare(const pb::CompareSourceRequest& request,
                                                     const Call& call) {
  const auto found = co_await FindWritable(ArrayId{request.array()}, call);
  UPWELL_CO_TRY(found);
  const ArrayEntry& array = **found;
  if (!array.source) co_return NothingAttached(array);
  Box whole;
  for (const std::int64_t length : array.spec.shape) whole.push_back({0, length});
  const Cuts chunks(*array.layout, whole);
  const std::int64_t first = std::clamp<std::int64_t>(request.first_chunk(), 0, chunks.size());
  const std::int64_t count = std::min(chunks.size() - first, kChunksPerComparison);
  UPWELL_CO_TRY(co_await ForEach(count, kFilesAtOnce, [&](std::size_t i) -> Task<Status> {
    const ChunkKey chunk = chunks.ChunkAt(first + static_cast<std::int64_t>(i));
    if (!array.HasCellsIn(chunk)) co_return Status();
    co_return co_await reader_.Compare({array.layout, array.source}, chunk);
  }));
  Answer<pb::CompareSourceResponse> answer;
  if (first + count < chunks.size()) answer.message.set_next_chunk(first + count);
  co_return answer;
}

}  // namespace upwell
