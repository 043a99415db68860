#include "client/cluster/known_array.h"

#include "log/datasets/step_rules.h"
#include "log/state/breadth.h"

namespace upwell {

ArrayInfo InfoOf(const ArrayEntry& entry) {
  ArrayInfo info{.id = Raw(entry.id()),
                 .spec = entry.spec,
                 .cell_bytes = entry.layout->cell_bytes(),
                 .order_dim = entry.layout->order_dim,
                 .shape_version = Raw(entry.shape_version)};
  info.spec.attributes = entry.attributes.Unpack();
  info.stored_steps = entry.layout->chunk_shape[info.order_dim];
  info.dropped = entry.dropped.Ranges();
  info.published = entry.published.Ranges();
  info.withdrawn = WithdrawnSteps(entry).Ranges();
  info.rewritten = entry.steps.rewritten.Ranges();
  info.unwritten = entry.steps.unwritten.Ranges();
  const RerunMarks& rerun = entry.steps.RerunAlong(entry.layout->order_dim);
  info.superseded = rerun.superseded.Ranges();
  const RangeSet doubted = rerun.asked.value_or(RangeSet()) - rerun.superseded;
  info.mixed = (rerun.mixed | (doubted - entry.steps.unwritten - entry.steps.rewritten)).Ranges();
  for (const auto& [dim, steps] : OutdatedSteps(entry)) info.outdated[dim] = steps.Ranges();
  info.redated = entry.steps.redated.Ranges();
  const std::int64_t length = entry.spec.shape[info.order_dim];
  const bool has_begun = entry.first_grown != Version{} || !entry.steps.unwritten.Covers(0, length);
  info.is_unfinished = has_begun && SettledSteps(entry) < length;
  info.restarts = entry.steps.restarts;
  for (const auto& [from, version] : entry.steps.withdrawals) info.withdrawals[from] = Raw(version);
  info.has_own_window = entry.own_window;
  info.late = entry.steps.late;
  info.times = entry.times;
  info.withdrawn_from = entry.withdrawn_from;
  if (entry.retained_steps > 0) info.retained_steps = entry.retained_steps;
  if (!entry.published.runs().empty()) info.latest = entry.published.runs().rbegin()->second - 1;
  if (const pb::Source* source = entry.source.get()) {
    const std::string& last = source->last_path().empty() ? source->path() : source->last_path();
    info.source = {source->path(),     source->axis(), source->stop(),
                   source->complete(), last,           source->last_start()};
  }
  for (const SecondLayout& second : entry.layouts) {
    const Coords& chunks = second.layout->chunk_shape;
    LayoutInfo& layout = info.layouts.emplace_back(
        LayoutInfo{.chunks = {chunks.begin(), chunks.begin() + entry.layout->rank},
                   .built = second.unbuilt.runs().empty(),
                   .steps_behind = entry.spec.shape[info.order_dim],
                   .trouble = second.trouble});
    for (const auto& [start, stop] : second.covered.runs()) layout.steps_behind -= stop - start;
  }
  return info;
}

KnownArray::KnownArray(const ArrayEntry& entry, Version as_of)
    : layout_(entry.layout), facts_(std::make_shared<Facts>(Facts{entry, InfoOf(entry), as_of})) {}

std::shared_ptr<const KnownArray::Facts> KnownArray::facts() const {
  return facts_.With([](const auto& known) { return known; });
}

void KnownArray::Update(std::shared_ptr<const Facts> facts) {
  facts_.With([&](auto& known) {
    // If the versions are equal, the known one may be of a run that has been undone.
    if (facts->as_of >= known->as_of) known.swap(facts);
  });
}

bool KnownArray::TakeTurnToLook(MonotonicTime now, Duration period) {
  MonotonicTime next = next_look_;
  return now >= next && next_look_.compare_exchange_strong(next, now + period);
}

}  // namespace upwell
