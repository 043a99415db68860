#include "client/cluster/metadata.h"

#include "base/limits.h"
#include "client/cluster/calls.h"
#include "grid/spec.h"
#include "log/catalog_writer.h"
#include "log/edits.h"
#include "log/encoding.h"
#include "wire/methods.h"

namespace upwell {
namespace {

template <typename M>
Task<Status> Await(Client& client, typename M::Request request, MonotonicTime until, Status late) {
  while (true) {
    const Duration hold = std::clamp(until - Now(), Duration{}, kLongestPoll);
    request.set_wait_ms(std::chrono::ceil<std::chrono::milliseconds>(hold).count());
    UPWELL_CO_LET(response, co_await AskAnyNode<M>(client, request, "wait", hold));
    if (response.published()) co_return Status();
    if (Now() >= until) co_return late;
  }
}

// A name that was released and taken again means another snapshot.
Task<Result<Description>> DescribeIn(Client& client, pb::DescribeRequest request,
                                     const std::optional<SnapshotInfo>& snapshot) {
  if (!request.name().empty()) UPWELL_CO_TRY(CheckName(request.name()));
  if (snapshot) request.set_snapshot(snapshot->name);
  auto description = co_await Describe(client, std::move(request));
  if (description.ok() && snapshot && Raw(description->as_of) != snapshot->version) {
    co_return Released(*snapshot);
  }
  co_return description;
}

}  // namespace

Status Released(const SnapshotInfo& snapshot) {
  if (!snapshot.lasting) {
    return Error(Code::kNotFound,
                 "the snapshot of version {} was released: one without a name ends with the handle "
                 "that took it, so keep that open, or give the snapshot a name",
                 snapshot.version);
  }
  return Error(Code::kNotFound, "snapshot '{}' of version {} was released", snapshot.name,
               snapshot.version);
}

Task<Result<Description>> Describe(Client& client, pb::DescribeRequest request) {
  const Version known = client.view().catalog_position();
  UPWELL_CO_LET(response, co_await AskAnyNode<DescribeMethod>(client, request, "read the catalog"));
  if (request.snapshot().empty()) {
    UPWELL_CO_TRY(client.view().NoteCatalog(Version{response.position()}, known));
  }
  UPWELL_CO_LET(catalog, Decode(response.catalog()));
  co_return Description{std::move(catalog), Version{response.position()}};
}

Task<Result<std::shared_ptr<Reader>>> OpenArray(Client& client,
                                                std::variant<std::string, ArrayId> array,
                                                std::optional<SnapshotInfo> snapshot) {
  const std::string* name = std::get_if<std::string>(&array);
  ArrayId id{};
  pb::DescribeRequest request;
  if (name != nullptr) {
    UPWELL_CO_TRY(CheckName(*name));
    request.set_name(*name);
    request.set_levels(0);
  } else {
    id = std::get<ArrayId>(array);
    request.set_array(Raw(id));
  }
  UPWELL_CO_LET(found, co_await DescribeIn(client, std::move(request), snapshot));
  if (name != nullptr) {
    const auto named = found.catalog.names.find(*name);
    if (named == found.catalog.names.end()) {
      co_return Error(Code::kNotFound, "there is no array named '{}'; see `upwell ls`", *name);
    }
    id = named->second;
  }
  const auto entry = found.catalog.Find(id);
  if (entry == nullptr) co_return NoSuchArray(id);
  auto known = snapshot ? std::make_shared<KnownArray>(*entry, found.as_of)
                        : client.view().NoteArray(*entry, found.as_of);
  co_return std::make_shared<Reader>(std::move(known), std::move(snapshot),
                                     ReaderId{client.runtime().Random()});
}

Task<Result<std::shared_ptr<KnownArray>>> RefreshArray(Client& client, ArrayId array) {
  if (array == ArrayId{}) co_return NoSuchArray(array);
  pb::DescribeRequest request;
  request.set_array(Raw(array));
  UPWELL_CO_LET(found, co_await Describe(client, std::move(request)));
  const auto entry = found.catalog.Find(array);
  if (entry == nullptr) co_return NoSuchArray(array);
  co_return client.view().NoteArray(*entry, found.as_of);
}

Task<Result<Listing>> List(Client& client, std::string name, std::optional<SnapshotInfo> snapshot,
                           std::optional<int> levels) {
  pb::DescribeRequest request;
  if (levels) request.set_levels(std::max(*levels, 0));
  request.set_name(std::move(name));
  UPWELL_CO_LET(found, co_await DescribeIn(client, std::move(request), snapshot));
  Listing listing;
  for (const auto& [array_name, id] : found.catalog.names) {
    listing.arrays.push_back(InfoOf(*found.catalog.Find(id)));
  }
  for (const auto& [group, attributes] : found.catalog.groups) listing.groups[group] = *attributes;
  co_return listing;
}

Task<Status> AwaitStep(Client& client, ArrayId array, std::int64_t step, MonotonicTime until) {
  if (step < 0 || step >= kMaxExtent) {
    co_return Error(Code::kOutOfRange, "no array has a step {}", step);
  }
  pb::AwaitStepRequest request;
  request.set_array(Raw(array));
  request.set_step(step);
  co_return co_await Await<AwaitStepMethod>(
      client, std::move(request), until,
      Error(Code::kTimedOut, "step {} is not published yet", step));
}

Task<Status> AwaitName(Client& client, std::string name, MonotonicTime until) {
  UPWELL_CO_TRY(CheckName(name));
  pb::AwaitNameRequest request;
  request.set_name(name);
  co_return co_await Await<AwaitNameMethod>(
      client, std::move(request), until,
      Error(Code::kTimedOut, "there is no array or group '{}' yet", name));
}

}  // namespace upwell
