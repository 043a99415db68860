#include "sim/cluster/state_loader.h"

namespace upwell::sim {
namespace {

Result<LogState> LoadState(const std::string& bytes) {
  pb::State stored;
  if (!stored.ParseFromString(bytes)) return Status(Code::kDataLoss, "it does not parse");
  return Decode(stored);
}

void Overlook(const AppliedRecord& /*record*/) {}

}  // namespace

StateLoader::StateLoader(SimLogStore& log, Witness& witness) : log_(log) {
  log.on_append = [this, &witness](const std::string& batch) {
    usual_(batch);
    if (const Status loaded = Follow(batch); !loaded.ok())
      witness.Report("cannot load a state", loaded.message());
  };
}

Status StateLoader::Follow(const std::string& batch) {
  const auto catalog = machine_.state().catalog;
  // The log may have been put back, or begun anew.
  if (machine_.state().last_batch + 1 != log_.last_batch() || !machine_.Apply(batch, Overlook).ok())
    UPWELL_TRY(Replay(log_.Copy()));
  UPWELL_LET(loaded, LoadState(Encode(machine_.state()).SerializeAsString()));
  // Most batches leave the catalog alone, and comparing takes as long again.
  if (catalog == machine_.state().catalog || HashOf(loaded) == HashOf(machine_.state())) return {};
  return Error(Code::kDataLoss, "that of batch {} comes back changed", log_.last_batch());
}

Status StateLoader::Replay(const SimLogStore::Contents& contents) {
  machine_ = LogMachine();
  if (contents.snapshot.last_batch != 0) {
    UPWELL_LET(state, LoadState(contents.snapshot.state));
    machine_.Restore(std::move(state));
  }
  // A batch that does not follow is for the nodes to notice.
  for (const SimLogStore::Batch& batch : contents.batches)
    std::ignore = machine_.Apply(batch.bytes, Overlook);
  return {};
}

}  // namespace upwell::sim
