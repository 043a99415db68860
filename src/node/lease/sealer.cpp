#include "node/lease/sealer.h"

#include "log/encoding.h"
#include "log/lease.h"

namespace upwell {
namespace {

constexpr Duration kQuiet = 2s;
constexpr Duration kQuietAfterUnseal = 10s;
constexpr Duration kPeriod = 250ms;

pb::Record SealRecord(ArrayId array, std::int64_t below, Version ends = {}) {
  pb::Record record;
  record.mutable_seal()->set_array(Raw(array));
  record.mutable_seal()->set_below(below);
  record.mutable_seal()->set_ends_unsealing(Raw(ends));
  return record;
}

}  // namespace

void Sealer::OnWrite(const CommittedWrite& write) {
  for (const CommittedWrite::Part& part : write.parts) {
    const Range& steps = part.box[part.array->layout->order_dim];
    Activity& activity = arrays_[part.array->id()];
    activity.written_below = std::max(activity.written_below, steps.stop);
    MonotonicTime& busy = activity.busy_until[steps.start];
    busy = std::max(busy, Now() + kQuiet);
  }
}

Task<> Sealer::Run() {
  for (;; co_await Sleep(kPeriod)) {
    std::vector<pb::Record> records;
    std::erase_if(arrays_,
                  [&](const auto& array) { return !log_.state().catalog->Find(array.first); });
    for (auto& [id, activity] : arrays_) {
      std::erase_if(activity.busy_until, [](const auto& step) { return step.second <= Now(); });
      const std::int64_t quiet_below =
          activity.busy_until.empty() ? activity.written_below : activity.busy_until.begin()->first;
      if (quiet_below > log_.state().SealOf(id).refused_below)
        records.push_back(SealRecord(id, quiet_below));
    }
    if (log_.IsCommitter() && log_.state().lease() > Duration{})
      (void)co_await appender_.AppendAll(std::move(records));
  }
}

Task<> Sealer::Unseal(const pb::Change& change) {
  Scope unsealing;
  if (!change.prepared().empty()) {
    for (const auto& [id, seal] : log_.state().seals) unsealing.Spawn(Unseal(id, 0));
  }
  for (const pb::Part& part : change.parts()) {
    const auto array = log_.state().catalog->Find(ArrayId{part.array()});
    const auto box = DecodeBox(part.box());
    if (array && box.ok())
      unsealing.Spawn(Unseal(array->id(), (*box)[array->layout->order_dim].start));
  }
  co_await unsealing.Join();
}

Task<> Sealer::Unseal(ArrayId array, std::int64_t step) {
  if (step >= log_.state().SealOf(array).refused_below) co_return;
  arrays_[array].busy_until[step] = Now() + kQuietAfterUnseal;
  if (step < log_.state().SealOf(array).leased_below)
    (void)co_await appender_.Append(SealRecord(array, step));
  const Version since = log_.state().SealOf(array).since;
  co_await Sleep(Lease::LongestLife(log_.state().lease()));
  (void)co_await appender_.Append(SealRecord(array, 0, since));
}

}  // namespace upwell
