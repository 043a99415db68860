#include "node/archive/adopter.h"

#include "base/status.h"
#include "node/archive/archive_names.h"
#include "tiers/archive/archive_index.h"
#include "tiers/source/manifests.h"

namespace upwell {
namespace {

constexpr std::string_view kPlaceFolder = "place/";
constexpr std::size_t kShardsCheckedAtOnce = 8;

std::string PlaceName(std::uint64_t identity) {
  return fmt::format("{}{:016x}", kPlaceFolder, identity);
}

}  // namespace

Task<Status> Adopter::Adopt(std::uint64_t identity) {
  if (identity == 0 || identity == adopted_) co_return Status();
  if (adopting_.size() == 0) adopting_.Spawn(Into(TryToAdopt(identity), refusal_));
  co_await adopting_.Join();
  if (identity == adopted_) co_return Status();
  co_return refusal_.ok() ? Status(Code::kUnavailable, "it has just moved") : refusal_;
}

Task<Status> Adopter::TryToAdopt(std::uint64_t identity) {
  UPWELL_CO_LET(known, co_await Knows(identity));
  if (!known) {
    const std::string consent = fmt::format("{}accept-{:016x}", kPlaceFolder, identity);
    UPWELL_CO_LET(accepted, co_await Has(consent));
    // `upwell recover` has checked the archive of a new life, or was told not to.
    if (!accepted && log_.state().pulse != FirstVersionOfEra(log_.state().found.era())) {
      UPWELL_CO_LET(missing, co_await FindMissing());
      if (!missing.empty()) {
        co_return Error(
            Code::kUnavailable,
            "it seems to be a copy that is not whole: {}. Finish the copy, or bring the "
            "original back. If there is no better one, create the empty object {}",
            missing, consent);
      }
    }
    // Or a copy that is made back to an earlier place would pass for the original.
    UPWELL_CO_LET(places, co_await archive_.List(std::string(kPlaceFolder)));
    for (const ObjectEntry& place : places) {
      const std::size_t length = place.name.size();
      if (place.name != consent && place.size_bytes == 0 &&
          (length == consent.size() || length == PlaceName(identity).size())) {
        std::ignore = co_await archive_.Remove(place.name);
      }
    }
    UPWELL_CO_TRY(co_await Note(identity));
  }
  adopted_ = identity;
  co_return Status();
}

Task<Result<bool>> Adopter::Knows(std::uint64_t identity) { return Has(PlaceName(identity)); }

Task<Status> Adopter::Note(std::uint64_t identity) { return archive_.Put(PlaceName(identity), {}); }

Task<Result<bool>> Adopter::Has(std::string name) {
  const Status found = (co_await archive_.Get(name, 0, 1)).status();
  if (found.ok() || found.code() == Code::kNotFound) co_return found.ok();
  // Its name is all that it says, so it counts even if it cannot be read.
  UPWELL_CO_LET(places, co_await archive_.List(std::string(kPlaceFolder)));
  co_return std::ranges::count(places, name, &ObjectEntry::name) > 0;
}

Task<Result<std::string>> Adopter::FindMissing() {
  Counters counters;
  ArchiveIndex index(runtime_, archive_, /*cache_bytes=*/0, counters);
  const std::vector<ShardId> shards = log_.AllShards();
  const auto check = [&](std::size_t i) -> Task<Status> {
    const ShardRoot root = log_.RootOf(shards[i]);
    if (root.pointer.empty() || whole_.contains(root.shard)) co_return Status();
    UPWELL_CO_LET(missing, co_await index.MissingObjects(root));
    if (!missing.empty()) co_return Error(Code::kDataLoss, "it lacks {}", missing.front());
    whole_.insert(root.shard);
    co_return Status();
  };
  const Status checked = co_await ForEach(shards.size(), kShardsCheckedAtOnce, check);
  if (checked.code() == Code::kDataLoss) co_return checked.message();
  UPWELL_CO_TRY(checked);

  Manifests manifests(runtime_, archive_, {});
  const std::shared_ptr<const Catalog> catalog = log_.state().catalog;
  for (const auto& [id, array] : AttachedIn(*catalog)) {
    UPWELL_CO_LET(pages, co_await manifests.ListPages({array->layout, array->source}, false));
    const auto lost = std::ranges::find_if(pages, &Manifests::Found::is_lost);
    if (lost != pages.end()) co_return "it lacks " + lost->object;
  }
  co_return std::string();
}

}  // namespace upwell
