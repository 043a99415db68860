#include "client/ahead/kept_cells.h"

#include "base/page_pool.h"
#include "client/ahead/confirming.h"
#include "client/cluster/metadata.h"
#include "client/read/attest.h"
#include "client/read/read.h"
#include "grid/copy.h"

namespace upwell {
namespace {

// The shelf takes this fraction of what read-ahead may. Of that, one box takes at most the second
// fraction, and so do all boxes together that are on trial.
constexpr std::int64_t kShelvesPerBudget = 4;
constexpr std::int64_t kPartsOfShelf = 8;
// A model learns a sweep in fewer reads.
constexpr std::int64_t kStraysOfWanderer = 4;
// A read of so many chunks, with so few bytes from each, costs far more than keeping it does.
constexpr std::int64_t kLeastChunksOfSeries = 16;
constexpr std::int64_t kMostBytesPerChunkOfSeries = kKiB;
constexpr std::int64_t kLongestRestReads = 256;

std::atomic<std::uint64_t> last_owner;

}  // namespace

// Follows an attestation that was of no use. Each in a row doubles the pause in keeping.
void KeptCells::Habits::Rest() {
  attested.reset();
  resting_reads = next_rest_reads;
  next_rest_reads = std::min(2 * next_rest_reads + 1, kLongestRestReads);
}

KeptCells::KeptCells(Reader& handle, const Fetcher& fetcher)
    : handle_(handle), fetcher_(fetcher), owner_(++last_owner) {}

KeptCells::~KeptCells() {
  if (has_counted_) shelf().DiscardAllOf(owner_);
}

std::int64_t KeptCells::limit_bytes() const { return fetcher_.budget_bytes() / kShelvesPerBudget; }

// Requires a box that the array admits.
Box KeptCells::ChunksAround(const Box& box) const {
  const auto facts = handle_.array()->facts();
  Box around = box;
  for (int dim = 0; dim < box.rank(); ++dim) {
    const std::int64_t length = handle_.layout().chunk_shape[dim];
    const std::int64_t stop = ((box[dim].stop - 1) / length + 1) * length;
    around[dim] = {box[dim].start / length * length,
                   std::max(box[dim].stop, std::min(stop, facts->entry.spec.shape[dim]))};
  }
  return around;
}

std::shared_ptr<const KeptBox> KeptCells::Find(std::span<const Box> boxes) const {
  if (!has_kept_ || boxes.size() != 1) return nullptr;
  const Box& box = boxes.front();
  if (!handle_.array()->facts()->entry.Admits(box).ok() || box.cell_count() == 0) return nullptr;
  auto kept = shelf().Find(owner_, box);
  return kept ? kept : shelf().Find(owner_, ChunksAround(box));
}

std::optional<Question> KeptCells::QuestionFor(const KeptBox& kept, const Box& box,
                                               FreshShape shape) const {
  if (!MayConfirm(*kept.attested, shape)) return std::nullopt;
  return Question{kept.attested->panel, handle_.array_id(), Sketch::Of(handle_.layout(), box)};
}

bool KeptCells::Confirm(const KeptBox& kept, const Box& box, const ReadOptions& options,
                        const Testimony& testimony) {
  const FreshShape shape = NeededBy(options);
  const std::optional<Question> question = QuestionFor(kept, box, shape);
  if (!question || testimony.panel == 0) return false;
  const auto facts = handle_.array()->facts();
  if (!AreUnchanged(*kept.attested, question->chunks, testimony) ||
      !KnowsBreadth(*kept.attested, *facts, shape)) {
    Discard(kept);
    return false;
  }
  if (shape != FreshShape::kNone && options.shape_version != facts->info.shape_version)
    return false;
  shelf().EndTrial(owner_, kept.box);
  habits_.With([](Habits& habits) { habits.resting_reads = habits.next_rest_reads = 0; });
  return true;
}

// Neither the shape nor the cells have changed since before the read, so they were both the newest
// when it began.
Task<Result<bool>> KeptCells::Confirm(Client& client, const KeptBox& kept, const Box& box,
                                      ReadOptions options) {
  const bool needs_length = NeededBy(options) == FreshShape::kAll;
  options.any_steps = true;
  Status refreshed;
  const auto refresh = [&]() -> Task<> {
    refreshed = (co_await RefreshArray(client, handle_.array_id())).status();
  };
  Scope beside;
  if (needs_length && !Sabotaged("kept-cells-cover-length")) beside.Spawn(refresh());
  const Testimony testimony =
      co_await client.notaries().Ask(*QuestionFor(kept, box, NeededBy(options)));
  co_await beside.Join();
  UPWELL_CO_TRY(refreshed);
  if (Confirm(kept, box, options, testimony)) co_return true;
  Discard(kept);
  co_return false;
}

// Marks never fall, so its attestation is of no use for these cells again.
void KeptCells::Discard(const KeptBox& kept) {
  shelf().Discard(owner_, kept.box);
  habits_.With([&](Habits& habits) {
    if (habits.attested == kept.attested) habits.Rest();
  });
}

std::optional<KeptCells::Wish> KeptCells::Choose(const Box& box, bool on_course) {
  const Layout& layout = handle_.layout();
  const std::int64_t most_bytes = limit_bytes() / kPartsOfShelf;
  const auto facts = handle_.array()->facts();
  const ArrayEntry& array = facts->entry;
  // A snapshot's release is noted nowhere.
  if (handle_.snapshot() || !array.Admits(box).ok()) return std::nullopt;
  const std::int64_t bytes = BytesOf(layout, box);
  if (bytes == 0 || bytes > most_bytes) return std::nullopt;
  const auto [wanders, rests] = habits_.With([&](Habits& habits) {
    habits.strays = on_course ? 0 : habits.strays + 1;
    const bool resting = habits.resting_reads > 0;
    if (resting) --habits.resting_reads;
    return std::pair(habits.strays >= kStraysOfWanderer, resting);
  });
  if (rests) return std::nullopt;
  has_counted_ = true;
  if (const Box around = ChunksAround(box); wanders && around != box && array.Admits(around).ok()) {
    // They are fetched whole once the reads of their parts have cost as much as that will.
    const std::int64_t whole_bytes = BytesOf(layout, around);
    if (whole_bytes <= most_bytes &&
        shelf().CountUse(owner_, around, whole_bytes, limit_bytes()) * (kRoundCostBytes + bytes) >=
            whole_bytes) {
      return Wish{around};
    }
  }
  if (shelf().CountUse(owner_, box, bytes, limit_bytes()) > 0) return Wish{box};
  const std::int64_t chunks = Cuts(layout, box).size();
  const bool is_series =
      !on_course && chunks >= kLeastChunksOfSeries && bytes / chunks <= kMostBytesPerChunkOfSeries;
  // Trials are not ended to make room for others, so a reader that never repeats soon stops paying.
  if ((wanders || is_series) && bytes <= kRoundCostBytes &&
      shelf().bytes_on_trial() + bytes <= most_bytes) {
    return Wish{box, /*on_trial=*/true};
  }
  return std::nullopt;
}

// Null if the notaries do not speak for the box.
Task<std::shared_ptr<const Attestation>> KeptCells::AttestationFor(Client& client, const Box& box) {
  const auto covers = [&](const std::shared_ptr<const Attestation>& attested) {
    return attested && attested->panel &&
           (box[handle_.layout().order_dim].stop <= attested->settled_steps ||
            Sabotaged("keep-new-steps"));
  };
  auto attested = habits_.With([](const Habits& habits) { return habits.attested; });
  if (covers(attested)) co_return attested;
  attested = std::make_shared<Attestation>(co_await Attest(client, handle_, box));
  const bool is_of_use = covers(attested);
  habits_.With([&](Habits& habits) {
    if (!is_of_use) habits.Rest();
    if (attested->panel) habits.attested = attested;
  });
  co_return is_of_use ? attested : nullptr;
}

Task<Result<ReadInfo>> KeptCells::Read(Client& client, std::span<const Box> boxes,
                                       std::span<std::byte> out, ReadOptions options,
                                       bool on_course) {
  const Layout& layout = handle_.layout();
  const std::optional<Wish> wish = boxes.size() == 1 && BytesOf(layout, boxes) == std::ssize(out)
                                       ? Choose(boxes.front(), on_course)
                                       : std::nullopt;
  std::shared_ptr<const Attestation> attested;
  if (wish) attested = co_await AttestationFor(client, wish->box);
  const std::int64_t bytes = attested ? BytesOf(layout, wish->box) : 0;
  const std::shared_ptr<std::byte> cells = attested ? TryAllocate(bytes) : nullptr;
  if (!cells) co_return co_await upwell::Read(client, handle_, boxes, out, options);
  KeptBox kept{wish->box, cells, bytes, attested};
  const bool is_wider = kept.box != boxes.front();
  Task<Result<ReadInfo>> reading =
      is_wider ? ReadChunks(client, kept, cells.get(), boxes.front(), out, options)
               : upwell::Read(client, handle_, boxes, std::span(cells.get(), bytes), options);
  const Result<ReadInfo> read = co_await reading;
  // The fault may lie with cells that nobody asked for.
  if (is_wider && !read.ok() && read.code() != Code::kUnavailable)
    co_return co_await upwell::Read(client, handle_, boxes, out, options);
  UPWELL_CO_TRY(read);
  // Never the other way: the caller's other threads may write to `out` too.
  if (!is_wider) std::copy_n(cells.get(), bytes, out.data());
  shelf().Keep(owner_, std::move(kept), wish->on_trial, limit_bytes());
  has_kept_ = true;
  co_return read;
}

// The handle's model and figures hear only of what was asked for.
Task<Result<ReadInfo>> KeptCells::ReadChunks(Client& client, const KeptBox& chunks,
                                             std::byte* cells, const Box& box,
                                             std::span<std::byte> out, ReadOptions options) {
  const MonotonicTime began = Now();
  const std::shared_ptr<Reader> sibling = handle_.Sibling();
  UPWELL_CO_LET(info, co_await upwell::Read(client, *sibling, {&chunks.box, 1},
                                            std::span(cells, chunks.bytes), options));
  CopyCells(box, chunks.box, cells, box, out.data(), handle_.layout().cell_bytes());
  handle_.NoteRead(box, handle_.array()->facts()->entry.spec.shape, began);
  handle_.Count(info, Now() - began, std::ssize(out), sibling->stats().retries);
  handle_.CountAhead(chunks.bytes - std::ssize(out), 0);
  co_return info;
}

}  // namespace upwell
