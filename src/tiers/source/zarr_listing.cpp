#include "tiers/source/zarr_listing.h"

#include "base/status.h"
#include "tiers/source/zarr_keys.h"

namespace upwell {
namespace {

constexpr std::int64_t kListingsAtOnce = 64;
constexpr std::ptrdiff_t kFilesPerSlab = 8192;
// Each takes a node 32 bytes while it lists them.
constexpr std::size_t kMaxListedFiles = 1 << 25;
constexpr auto kLiveFor = std::chrono::days(35);  // A store may gain steps only monthly.

struct ListedFile {
  auto operator<=>(const ListedFile&) const = default;

  std::int64_t along_axis = 0;  // Its place on the grid of keys.
  std::int64_t number = 0;
  Stamp stamp = 0;
};

// Requires the slab's shape, and `files` with the numbers that `whole` gives them.
void AddListing(std::span<ListedFile> files, const ZarrKeys& whole, pb::SourcePart& slab) {
  std::ranges::sort(files, {}, &ListedFile::number);
  const ZarrKeys keys(slab);
  auto& edges = *slab.mutable_zarr()->mutable_present();
  for (const ListedFile& file : files) {
    const std::int64_t number = keys.NumberOf(whole.PlaceOf(file.number));
    if (edges.empty() || *edges.rbegin() != number) {
      edges.Add(number);
      edges.Add(number);
    }
    ++*edges.rbegin();
    slab.mutable_zarr()->add_stamps(file.stamp);
  }
}

Result<std::vector<pb::SourcePart>> InSlabs(const pb::SourcePart& part, int axis,
                                            std::vector<ListedFile> files) {
  std::ranges::sort(files);
  // A listing that is out of order may name a file twice.
  const auto repeats = std::ranges::unique(files, {}, &ListedFile::number);
  files.erase(repeats.begin(), repeats.end());
  std::vector<pb::SourcePart> slabs;
  std::int64_t first = part.first();
  for (auto from = files.begin(), to = from; slabs.empty() || from != files.end(); from = to) {
    to += std::min(kFilesPerSlab, files.end() - from);
    while (to != files.end() && to->along_axis == std::prev(to)->along_axis) ++to;
    if (to - from > kMaxListedChunks) {
      return Error(Code::kLimitExceeded,
                   "{} cannot be attached: one step has over {} chunks; import it instead",
                   part.path(), kMaxListedChunks);
    }
    pb::SourcePart& slab = slabs.emplace_back(part);
    slab.set_first(first);
    if (to != files.end()) slab.set_shape(axis, to->along_axis * ZarrKeys::FileShape(part)[axis]);
    first = slab.start() + slab.shape(axis);
    AddListing({from, to}, ZarrKeys(part), slab);
  }
  return slabs;
}

}  // namespace

Task<Result<std::vector<pb::SourcePart>>> ListZarr(SourceStore& store, pb::SourcePart part,
                                                   int axis) {
  pb::SourcePart::Zarr& zarr = *part.mutable_zarr();
  const ZarrKeys keys(part);
  std::vector<std::string> samples;
  for (std::int64_t i = 1; i < kListingsAtOnce && keys.count() >= kListingsAtOnce; ++i)
    samples.push_back(keys.NameOf(keys.PlaceOf(keys.count() / kListingsAtOnce * i)));
  const bool lies_along = std::ranges::count(zarr.key_dims(), axis) > 0;
  const std::int64_t first =
      lies_along ? (part.first() - part.start()) / ZarrKeys::FileShape(part)[axis] : 0;
  std::vector<ListedFile> files;
  SourceStat newest;
  const auto visit = [&](const SourceStat& file) {
    const auto place = keys.Parse(file.entry.name);
    if (!place || (*place)[axis] < first || files.size() > kMaxListedFiles) return;
    files.push_back({(*place)[axis], keys.NumberOf(*place), StampOf(file.entry.pin)});
    if (file.changed_ns > newest.changed_ns) newest = file;
  };
  const int depth = static_cast<int>(std::ranges::count(keys.NameOf({}), '/'));
  UPWELL_CO_TRY(co_await store.Walk(part.path(), depth, std::move(samples), visit));
  if (files.size() > kMaxListedFiles) {
    co_return Error(Code::kLimitExceeded,
                    "{} cannot be attached: it has over {} chunks; import it instead", part.path(),
                    kMaxListedFiles);
  }
  if (!store.IsBucket(part.path())) co_await OutwaitStamp(newest);
  UPWELL_CO_LET(metadata, co_await store.Stat(part.path() + "/" + zarr.metadata()));
  if (zarr.pinned_at_ns() == 0 && metadata.entry.pin != part.pin()) {
    co_return Error(Code::kShapeChanged, "{} changed while it was being attached; try again",
                    part.path());
  }
  // A node of 0.2.0 goes by this time and by the keys, and ignores the stamps.
  zarr.set_pinned_at_ns(std::max(newest.changed_ns + 1, metadata.seen_ns));
  zarr.set_live(Duration(metadata.seen_ns - metadata.modified_ns) < kLiveFor);
  zarr.set_has_listing(true);
  zarr.clear_present();
  zarr.clear_stamps();
  co_return InSlabs(part, axis, std::move(files));
}

bool IsPinnedByTime(const pb::SourcePart& part) {
  const pb::SourcePart::Zarr& zarr = part.zarr();
  return part.has_zarr() && zarr.stamps().empty() &&
         (!zarr.has_listing() || !zarr.present().empty());
}

std::optional<int> RowInListing(const pb::SourcePart& part, const Coords& place) {
  const std::int64_t number = ZarrKeys(part).NumberOf(place);
  const auto& edges = part.zarr().present();
  std::int64_t row = 0;
  for (int i = 0; i < edges.size() && edges[i] <= number; i += 2) {
    if (number < edges[i + 1]) return static_cast<int>(row + number - edges[i]);
    row += edges[i + 1] - edges[i];
  }
  return {};
}

}  // namespace upwell
