#include "client/read/read.h"

#include <algorithm>

#include "base/sabotage.h"
#include "client/cluster/metadata.h"
#include "client/read/fetch.h"
#include "client/read/gather.h"
#include "client/read/layout_read.h"
#include "client/write/change.h"

namespace upwell {
namespace {

Status Check(const ArrayEntry& entry, std::span<const Box> boxes, Version shape_version,
             std::int64_t max_chunks) {
  if (shape_version != Version{} && shape_version != entry.shape_version) {
    return ShapeChanged(entry);
  }
  std::int64_t chunks = 0;
  for (const Box& box : boxes) {
    UPWELL_TRY(entry.Admits(box));
    chunks += std::min(Cuts(*entry.layout, box).size(), max_chunks + 1);
    if (chunks <= max_chunks) continue;
    return Error(Code::kLimitExceeded,
                 "one read may touch {} chunks; read array '{}' in parts, from a snapshot if they "
                 "must agree",
                 max_chunks, entry.spec.name);
  }
  return {};
}

Task<Result<ReadInfo>> ReadOwnLayout(Client& client, Reader& reader, std::span<const Box> boxes,
                                     Gather* gather, std::span<std::byte> out, ReadOptions options,
                                     MonotonicTime began) {
  // Points are checked, and count against the limit, as the bundles that are asked for.
  UPWELL_CO_LET(facts, co_await Admit(client, reader, gather ? gather->boxes() : boxes,
                                      Version{options.shape_version}));
  const ArrayEntry& entry = facts->entry;
  UPWELL_CO_TRY(CheckRoom(entry, boxes, std::ssize(out)));
  if (out.empty()) co_return ReadInfo{};

  // The model follows sequences of single boxes. Owners find the sweeps of sparse points by
  // themselves.
  const bool few = boxes.size() <= kMaxModelledBoxes;
  for (const Box& box : boxes.first(few ? boxes.size() - 1 : 0))
    reader.NoteRead(box, entry.spec.shape, began);
  const std::optional<Box> modelled = few      ? boxes.back()
                                      : gather ? gather->DenseBounds()
                                               : std::nullopt;
  const Hint hint = modelled ? reader.BeforeRead(*modelled, entry.spec.shape, began) : Hint{};
  const Layout& layout =
      gather && !Sabotaged("name-later-epoch") ? gather->layout() : reader.layout();
  ReadBuffer buffer = gather ? ReadBuffer(layout, gather->boxes(), *gather, gather->Pieces())
                             : ReadBuffer(layout, boxes, out.data());
  UPWELL_CO_TRY(co_await Fetch(client, reader, buffer, hint, options));
  const MonotonicTime ended = Now();
  if (modelled) {
    reader.AfterRead(buffer.slowest, ended - began, ended);
  }
  const ReadInfo info{.tier = Raw(buffer.slowest)};
  reader.Count(info, ended - began, std::ssize(out), buffer.retries);
  reader.ReportWaits(client);
  co_return info;
}

}  // namespace

Status CheckRoom(const ArrayEntry& entry, std::span<const Box> boxes, std::int64_t room) {
  const std::int64_t bytes = BytesOf(*entry.layout, boxes);
  if (bytes == room) return {};
  return Error(Code::kInvalidArgument,
               "this read of array '{}' gives {} bytes, but its buffer has {}", entry.spec.name,
               bytes, room);
}

Task<Result<std::shared_ptr<const KnownArray::Facts>>> Admit(Client& client, const Reader& reader,
                                                             std::span<const Box> boxes,
                                                             Version shape_version,
                                                             std::int64_t max_chunks) {
  auto facts = reader.array()->facts();
  Status verdict = Check(facts->entry, boxes, shape_version, max_chunks);
  // An empty read asks no node, so none would check the shape.
  const bool unchecked =
      shape_version != Version{} &&
      std::ranges::all_of(boxes, [](const Box& box) { return box.cell_count() == 0; });
  // Until a drop is acknowledged, a node of 0.4.0 may still serve what another has refused.
  const std::uint64_t doubt = reader.array()->open_doubt();
  if ((!verdict.ok() || unchecked || doubt != 0) && !reader.snapshot()) {
    UPWELL_CO_TRY(co_await RefreshArray(client, reader.array_id()));
    if (doubt != 0) reader.array()->ClearDoubt(doubt);
    facts = reader.array()->facts();
    verdict = Check(facts->entry, boxes, shape_version, max_chunks);
  }
  UPWELL_CO_TRY(verdict);
  co_return facts;
}

Task<Result<ReadInfo>> Read(Client& client, Reader& reader, std::span<const Box> boxes,
                            std::span<std::byte> out, ReadOptions options) {
  const Version shape_version{options.shape_version};
  const MonotonicTime began = Now();
  if (MayGainFromLayout(reader, boxes)) {
    if (auto read = co_await ReadSecondLayout(client, reader, boxes, out, shape_version)) {
      if (read->ok()) reader.Count(**read, Now() - began, std::ssize(out), 0);
      reader.ReportWaits(client);
      co_return *std::move(read);
    }
  }
  const auto bundle = [&](Gather::Steps steps) {
    return boxes.size() > 1 ? Gather::Of(reader.layout(), boxes, out.data(), steps) : nullptr;
  };
  auto gather = bundle(Gather::Steps::kTogether);
  const auto read =
      co_await ReadOwnLayout(client, reader, boxes, gather.get(), out, options, began);
  if (read.code() != Code::kDropped || !gather || !gather->has_several_steps()) co_return read;
  gather = bundle(Gather::Steps::kApart);
  co_return co_await ReadOwnLayout(client, reader, boxes, gather.get(), out, options, began);
}

}  // namespace upwell
