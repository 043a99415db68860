#include "client/read.h"

#include <algorithm>

#include "base/limits.h"
#include "client/change.h"
#include "client/fetch.h"
#include "client/metadata.h"

namespace upwell {
namespace {

Status Check(const ArrayEntry& entry, std::span<const Box> boxes, Version shape_version) {
  if (shape_version != Version{} && shape_version != entry.shape_version) {
    return ShapeChanged(entry);
  }
  std::int64_t chunks = 0;
  for (const Box& box : boxes) {
    UPWELL_TRY(entry.Admits(box));
    chunks += std::min(Cuts(*entry.layout, box).size(), kMaxChunksInOneRead + 1);
    if (chunks <= kMaxChunksInOneRead) continue;
    return Error(Code::kLimitExceeded,
                 "one read may touch {} chunks; read array '{}' in parts, from a snapshot if they "
                 "must agree",
                 kMaxChunksInOneRead, entry.spec.name);
  }
  return {};
}

}  // namespace

Status CheckRoom(const ArrayEntry& entry, std::span<const Box> boxes, std::int64_t room) {
  std::int64_t bytes = 0;
  for (const Box& box : boxes) bytes += std::min(BytesOf(*entry.layout, box), INT64_MAX - bytes);
  if (bytes == room) return {};
  return Error(Code::kInvalidArgument,
               "this read of array '{}' gives {} bytes, but its buffer has {}", entry.spec.name,
               bytes, room);
}

Task<Result<std::shared_ptr<const KnownArray::Facts>>> Admit(Client& client, const Reader& reader,
                                                             std::span<const Box> boxes,
                                                             Version shape_version) {
  auto facts = reader.array()->facts();
  Status verdict = Check(facts->entry, boxes, shape_version);
  // An empty read asks no node, so none would check the shape.
  const bool unchecked =
      shape_version != Version{} &&
      std::ranges::all_of(boxes, [](const Box& box) { return box.cell_count() == 0; });
  // Until a drop is acknowledged, a node that lags may still serve what another has refused.
  const std::uint64_t doubt = reader.array()->open_doubt();
  if ((!verdict.ok() || unchecked || doubt != 0) && !reader.snapshot()) {
    UPWELL_CO_TRY(co_await RefreshArray(client, reader.array_id()));
    if (doubt != 0) reader.array()->ClearDoubt(doubt);
    facts = reader.array()->facts();
    verdict = Check(facts->entry, boxes, shape_version);
  }
  UPWELL_CO_TRY(verdict);
  co_return facts;
}

Task<Result<ReadInfo>> Read(Client& client, Reader& reader, std::span<const Box> boxes,
                            std::span<std::byte> out, Version shape_version) {
  const MonotonicTime began = Now();
  const auto facts = co_await Admit(client, reader, boxes, shape_version);
  UPWELL_CO_TRY(facts);
  const ArrayEntry& entry = (*facts)->entry;
  UPWELL_CO_TRY(CheckRoom(entry, boxes, std::ssize(out)));
  if (out.empty()) co_return ReadInfo{};

  // The model follows sequences of single boxes.
  const bool modelled = boxes.size() == 1;
  const Hint hint = modelled ? reader.BeforeRead(boxes.front(), entry.spec.shape, began) : Hint{};
  const bool helped = modelled && !reader.snapshot();
  ReadBuffer buffer(reader.layout(), boxes, out.data(),
                    helped ? std::optional(reader.SpreadFor(boxes.front())) : std::nullopt);
  UPWELL_CO_TRY(
      co_await Fetch(client, reader, buffer, hint, reader.snapshot() ? Version{} : shape_version));
  const MonotonicTime ended = Now();
  if (modelled) {
    reader.AfterRead(buffer.slowest, ended - began, ended);
    reader.NoteAdvice(boxes.front(), buffer.advised_spread);
  }
  const ReadInfo info{.tier = Raw(buffer.slowest)};
  reader.Count(info, ended - began, std::ssize(out), buffer.retries);
  co_return info;
}

}  // namespace upwell
