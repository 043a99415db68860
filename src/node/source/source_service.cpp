#include "node/source/source_service.h"

#include "log/edits.h"
#include "log/level.h"
#include "log/source_parts.h"
#include "node/access/access_control.h"
#include "tiers/source/zarr_reader.h"

namespace upwell {
namespace {

// As many as fit in one message, with long names.
constexpr std::size_t kMaxListedEntries = 100'000;
constexpr std::size_t kPinsAtOnce = 64;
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
  const auto stats = co_await store_.Stat(std::move(paths));
  UPWELL_CO_TRY(stats);
  const SourceStat* newest = nullptr;
  for (const SourceStat& stat : *stats) {
    Add(stat.entry, out);
    out.set_seen_ns(stat.seen_ns);
    if (stat.entry.kind == SourceEntry::Kind::kFile && !store_.IsBucket(stat.entry.name) &&
        (newest == nullptr || stat.changed_ns > newest->changed_ns)) {
      newest = &stat;
    }
  }
  if (newest == nullptr) co_return Status();
  const std::int64_t changed_ns = std::min(newest->changed_ns, newest->seen_ns);
  co_return (co_await OutwaitStamp(store_, *newest, changed_ns)).status();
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
  if (!request.pin().empty() && request.pin() != read->stat.entry.pin)
    co_return Error(Code::kDataLoss, "{} changed while it was read; try again", request.path());
  Add(read->stat.entry, out);
  out.set_data(std::string(read->bytes.text()));
  co_return Status();
}

Answered<ExtendManifestMethod> SourceService::Extend(const pb::ExtendManifestRequest& request,
                                                     const Call& call) {
  const ArrayId id{request.array()};
  if (!log_.state().catalog->Find(id)) UPWELL_CO_TRY(co_await barriers_.Pass());
  const auto array = log_.state().catalog->Find(id);
  if (!array) co_return NoSuchArray(id);
  const auto rights = RightsOf(log_.state(), call.from->account);
  UPWELL_CO_TRY(rights);
  UPWELL_CO_TRY(rights->CheckWrite(array->spec.name));

  std::vector parts(request.parts().begin(), request.parts().end());
  for (const auto* list : {&request.top().parts(), &request.parts()}) {
    for (const pb::SourcePart& part : *list)
      UPWELL_CO_TRY(CheckPart(part, *array->layout, array->spec.dtype, request.axis()));
  }
  UPWELL_CO_TRY(co_await ForEach(parts.size(), kPinsAtOnce, [&](std::size_t i) -> Task<Status> {
    if (parts[i].has_zarr()) co_return co_await PinZarr(store_, parts[i]);
    co_return Status();
  }));
  const auto uploads = archive_.BeginUploads(ManifestPrefix(id));
  auto top = co_await manifests_.Extend(id, request.axis(), request.top(), std::move(parts));
  UPWELL_CO_TRY(top);
  const Result<bool> stored = co_await pulse_.Confirm(*uploads);
  UPWELL_CO_TRY(stored);
  if (!*stored) co_return Status(Code::kUnavailable, "a manifest did not reach the archive");
  Answer<pb::ExtendManifestResponse> answer;
  *answer.message.mutable_top() = *std::move(top);
  co_return answer;
}

}  // namespace upwell
