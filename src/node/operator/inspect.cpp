#include "node/operator/inspect.h"

#include "grid/cuts.h"
#include "grid/spec.h"
#include "log/state/catalog_rules.h"
#include "log/state/encoding.h"
#include "wire/peer_names.h"

namespace upwell {
namespace {

// Between these, other tasks get their turn.
constexpr std::int64_t kKeysAtOnce = 4096;
constexpr std::size_t kLoadsAtOnce = 16;
constexpr Duration kSlice = 500ms;

}  // namespace

Answered<SurveyMethod> Inspector::Survey(const pb::SurveyRequest& request) {
  const auto array = log_.state().catalog->Find(ArrayId{request.array()});
  if (!array) co_return NoSuchArray(ArrayId{request.array()});
  if (request.bin_width() < 1 || request.bins() < 0 || request.bins() > kMaxSurveyBins) {
    co_return Error(Code::kInvalidArgument, "a survey has at most {} bins", kMaxSurveyBins);
  }
  Answer<pb::SurveyResponse> answer;
  Numbers& in_memory = *answer.message.mutable_in_memory();
  Numbers& on_disk = *answer.message.mutable_on_disk();
  in_memory.Resize(request.bins(), 0);
  on_disk.Resize(request.bins(), 0);
  const auto count = [&](const ChunkKey& chunk, Numbers& bins) {
    const std::int64_t bin = chunk.step / request.bin_width();
    if (chunk.array == array->id() && bin < bins.size() &&
        log_.Owns(array->layout->ShardOf(chunk))) {
      ++bins[static_cast<int>(bin)];
    }
  };
  co_await tiers_.memory().ForEachKey([&](const ChunkKey& chunk) { count(chunk, in_memory); });
  ChunkKey after = {.array = ArrayId{request.array() - 1}, .step = UINT32_MAX};
  for (; after.array <= array->id(); co_await Yield()) {
    const std::vector<ChunkKey> chunks = tiers_.disk().KeysAfter(after, kKeysAtOnce);
    if (chunks.empty()) break;
    for (const ChunkKey& chunk : chunks) {
      if (tiers_.memory().Find(chunk) == nullptr) count(chunk, on_disk);
    }
    after = chunks.back();
  }
  co_return answer;
}

Answered<WarmMethod> Inspector::Warm(const pb::WarmRequest& request) {
  const auto array = log_.state().catalog->Find(ArrayId{request.array()});
  if (!array) co_return NoSuchArray(ArrayId{request.array()});
  UPWELL_CO_LET(box, DecodeBox(request.box()));
  UPWELL_CO_TRY(CheckBox(box, array->spec.shape));
  const Cuts cuts(*array->layout, box);
  const Tier tier = request.to_memory() ? Tier::kMemory : Tier::kDisk;
  const MonotonicTime until = Now() + kSlice;
  std::int64_t next = std::max<std::int64_t>(request.first(), 0);
  std::int64_t warm = 0;
  const auto work = [&](std::size_t /*worker*/) -> Task<Status> {
    for (std::int64_t seen = 1; next < cuts.size() && Now() < until; ++seen) {
      const ChunkKey chunk = cuts.ChunkAt(next++);
      if (seen % (kKeysAtOnce / kLoadsAtOnce) == 0) co_await Yield();
      if (!log_.Owns(array->layout->ShardOf(chunk))) continue;
      if (!request.only_count() && array->HasCellsIn(chunk)) {
        UPWELL_CO_TRY(co_await Load(*array, chunk, tier));
      }
      if (!array->HasCellsIn(chunk) || co_await IsWarm(*array, chunk, tier)) ++warm;
    }
    co_return Status();
  };
  UPWELL_CO_TRY(co_await ForEach(kLoadsAtOnce, kLoadsAtOnce, work));
  Answer<pb::WarmResponse> answer;
  answer.message.set_next(next);
  answer.message.set_warm(warm);
  co_return answer;
}

Answered<EvictMethod> Inspector::Evict(const pb::EvictRequest& request) {
  Answer<pb::EvictResponse> answer;
  if (request.disk()) {
    Result<bool> waits = false;
    if (request.has_after()) waits = co_await scrubber_.AwaitsParity(Now() + kSlice);
    UPWELL_CO_TRY(waits);
    if (*waits) {
      answer.message.mutable_after();
      co_return answer;
    }
    co_await images_.sources().Forget();
    // The index stays in memory too.
    co_await tiers_.disk().DropIf([](const ChunkKey& chunk) { return !PageCopies::IsPage(chunk); });
  }
  images_.DisownLoads();
  tiers_.memory().DropIf([](const ChunkKey& /*chunk*/) { return true; });
  co_await tiers_.memory().AwaitDrops();
  co_return answer;
}

Task<bool> Inspector::IsWarm(const ArrayEntry& array, ChunkKey chunk, Tier tier) {
  if (tier == Tier::kMemory) co_return tiers_.memory().Find(chunk) != nullptr;
  co_return co_await images_.IsNear(array.layout, chunk);
}

Task<Status> Inspector::Load(const ArrayEntry& array, ChunkKey chunk, Tier tier) {
  const Moment now = {log_.state().version};
  Status status;
  if (tier == Tier::kMemory) {
    tiers_.policy().OnCut(*array.layout, {chunk, array.layout->BoxOf(chunk)});
    status = (co_await images_.Load(array.layout, chunk, now, MemoryUse::kPrefetch)).status();
  } else if (!co_await images_.Prefetch({array.layout, chunk, tier}) &&
             !co_await IsWarm(array, chunk, tier)) {
    // A prefetch keeps its failure to itself.
    status = (co_await images_.Load(array.layout, chunk, now, MemoryUse::kPrefetch)).status();
  }
  co_return MovedOn(status.code()) ? Status() : status;  // The count will show it.
}

}  // namespace upwell
