#include "node/committer/epoch_keeper.h"

#include <spdlog/spdlog.h>

#include "log/state/epochs.h"
#include "placement/lattice.h"

namespace upwell {
namespace {

// Each record has every node sweep its cache.
constexpr int kArraysPerRecord = 256;

}  // namespace

void EpochKeeper::OnCommitted(const pb::Change& request) {
  if (!log_.state().HasGrown() || !request.follows_epochs()) return;
  Note(request);
  if (!wanting_.empty() && appending_.size() == 0) appending_.Spawn(Append());
}

void EpochKeeper::Note(const pb::Change& request) {
  for (const pb::Part& part : request.parts()) {
    const auto* array = log_.state().catalog->arrays.Get(ArrayId{part.array()});
    if (array != nullptr && WantsEpoch(log_.state(), **array)) wanting_.insert((*array)->id());
  }
  for (const pb::Change& ticket : request.prepared()) Note(ticket);
}

// If a record is lost, the next write of each array asks again.
Task<> EpochKeeper::Append() {
  co_await Yield();
  while (!wanting_.empty()) {
    const LogState& state = log_.state();
    pb::Record record;
    pb::NewEpochs& epochs = *record.mutable_new_epochs();
    epochs.set_shard_count(state.ShardsInUse());
    while (!wanting_.empty() && epochs.arrays_size() < kArraysPerRecord) {
      const auto array = state.catalog->Find(wanting_.extract(wanting_.begin()).value());
      if (!array || !WantsEpoch(state, *array)) continue;
      const std::vector<std::int64_t> strides = ChooseRowStrides(array->spec, state.ShardsInUse());
      pb::NewEpochs::One& one = *epochs.add_arrays();
      one.set_array(Raw(array->id()));
      one.mutable_shard_strides()->Assign(strides.begin(), strides.end());
    }
    if (epochs.arrays().empty() || !log_.IsCommitter()) continue;
    spdlog::info("{} arrays will lie on {} shards from their next steps", epochs.arrays_size(),
                 epochs.shard_count());
    std::ignore = co_await appender_.Append(std::move(record));
  }
}

}  // namespace upwell
