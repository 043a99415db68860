#include "client/cluster/reader.h"

#include <numeric>

#include "wire/wait_methods.h"

namespace upwell {

Reader::Reader(std::shared_ptr<KnownArray> array, std::optional<SnapshotInfo> snapshot, ReaderId id)
    : array_(std::move(array)), snapshot_(std::move(snapshot)), id_(id), model_(array_->layout()) {}

std::shared_ptr<Reader> Reader::Sibling() const {
  return std::make_shared<Reader>(array_, snapshot_, ReaderId{Raw(id_) + ++siblings_});
}

Hint Reader::BeforeRead(const Box& box, std::span<const std::int64_t> shape, MonotonicTime now) {
  return model_.With([&](ReaderModel& model) {
    model.SetOwners(layout());
    return model.BeforeRead(box, shape, now);
  });
}

void Reader::AfterRead(Tier slowest, Duration waited, MonotonicTime now) {
  model_.With([&](ReaderModel& model) { model.AfterRead(slowest, waited, now); });
}

void Reader::NoteRead(const Box& box, std::span<const std::int64_t> shape, MonotonicTime now) {
  model_.With([&](ReaderModel& model) { model.NoteRead(box, shape, now); });
}

Hint Reader::BeforeFetch(const Box& last, const FetchProgress& progress,
                         std::span<const std::int64_t> shape) {
  return model_.With([&](ReaderModel& model) {
    model.SetOwners(layout());
    return model.BeforeFetch(last, progress, shape);
  });
}

Hint Reader::Declare(std::span<const Box> boxes, MonotonicTime now) {
  return model_.With([&](ReaderModel& model) {
    model.SetOwners(layout());
    return model.Declare(boxes, now);
  });
}

std::vector<Box> Reader::Upcoming(std::size_t count, std::span<const std::int64_t> shape,
                                  bool may_enclose) const {
  return model_.With(
      [&](const ReaderModel& model) { return model.Upcoming(count, shape, may_enclose); });
}

std::string Reader::Pattern() const {
  const auto facts = array_->facts();
  return model_.With(
      [&](const ReaderModel& model) { return model.Describe(facts->info.spec.dims); });
}

void Reader::Count(const ReadInfo& read, Duration waited, std::int64_t bytes, std::int64_t retries,
                   std::string pattern) {
  stats_.With([&](ReaderStats& stats) {
    ++stats.reads.at(read.tier);
    stats.already_there += read.already_there ? 1 : 0;
    stats.waited.at(read.tier) += waited;
    stats.bytes += bytes;
    stats.retries += retries;
    stats.pattern.swap(pattern);
  });
}

// The reports of one handle grow only as the logarithm of its wait, so lateness makes little work.
void Reader::ReportWaits(Client& client) {
  constexpr Duration kLeastReported = 10ms;
  constexpr int kGrowthDivisor = 32;
  if (!client.options().job) return;
  pb::WaitReport report;
  stats_.With([&](const ReaderStats& stats) {
    const Duration reported = std::reduce(reported_waits_.begin(), reported_waits_.end());
    const Duration fresh = std::reduce(stats.waited.begin(), stats.waited.end()) - reported;
    if (fresh < std::max(kLeastReported, reported / kGrowthDivisor)) return;
    for (int tier = 0; tier < kReportedTiers; ++tier) {
      report.add_reads(stats.reads.at(tier) - reported_reads_.at(tier));
      report.add_waited_ns((stats.waited.at(tier) - reported_waits_.at(tier)).count());
    }
    reported_reads_ = stats.reads;
    reported_waits_ = stats.waited;
  });
  if (report.reads().empty()) return;
  report.set_array(Raw(array_id()));
  report.set_job(*client.options().job);
  const auto map = client.view().map();
  for (const NodeId node : client.Contacts()) {
    const ClusterMap::Node* known = map->Find(node);
    if (known == nullptr) continue;
    if (const auto channel = client.caller().StandingWith(known->address()).open)
      return client.caller().Tell<ReportWaitMethod>(known->address(), report, *channel);
  }
}

void Reader::CountAhead(std::int64_t bytes, std::int64_t vain_bytes) {
  stats_.With([&](ReaderStats& stats) {
    stats.ahead_bytes += bytes;
    stats.vain_bytes += vain_bytes;
  });
}

ReaderStats Reader::stats() const {
  ReaderStats stats = stats_.With([](const ReaderStats& counted) { return counted; });
  if (stats.pattern.empty()) stats.pattern = Pattern();
  return stats;
}

}  // namespace upwell
