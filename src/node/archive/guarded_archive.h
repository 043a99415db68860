// The one way from a node to the archive. It acts only on the archive that the log describes.
#pragma once

#include <set>

#include "base/histogram.h"
#include "base/single_flight.h"
#include "node/archive/adopter.h"
#include "node/archive/hung_reads.h"
#include "node/archive/markers.h"
#include "node/archive/prober.h"
#include "node/archive/pulse_trail.h"
#include "node/archive/removals.h"
#include "node/common/exit.h"
#include "node/replica/log_view.h"
#include "runtime/archive.h"
#include "runtime/runtime.h"
#include "tiers/load_scheduler.h"

namespace upwell {

// The archive's path may show a mount point, another cluster's archive or a copy of this one, at
// any instant. Calls then fail with kUnavailable. The real archive is the place that has the log's
// pulse. A put that succeeds is in it, unless it is one of some `Uploads`, and an object that is
// not found is really missing. One that keeps failing while others can be read is damaged, and
// gives kDataLoss. Once a recovery has given the archive to another life of the cluster, or
// another log has stored a pulse there, it ends the node.
class GuardedArchive final : public ScheduledArchive {
 public:
  GuardedArchive(const LogView& log, Runtime& runtime, Archive& store, ExitSignal& exit,
                 Counters& counters);

  void OnBatch() { trail_.OnBatch(); }  // See `PulseTrail`.

  Task<Status> Put(std::string name, std::vector<Bytes> parts) override;
  Task<Result<Bytes>> Get(std::string name, std::int64_t offset, std::int64_t size) override;
  bool Hangs(const std::string& name) const override { return !hung_reads_.Check(name).ok(); }
  bool KeepsFailing(const std::string& name) const override {
    return hung_reads_.KeepsFailing(name);
  }
  Task<> AwaitVerdict(std::string name) const override { return hung_reads_.AwaitVerdict(std::move(name)); }
  Duration longest_hang() const override { return hung_reads_.longest_hang(); }
  Task<Result<std::vector<ObjectEntry>>> List(std::string folder) override;
  Task<Result<std::vector<ObjectEntry>>> ListToRead(std::string folder) override;
  Task<Status> Remove(std::string name) override;
  // Unknown while the path shows another place.
  Task<std::optional<std::int64_t>> FreeBytes() override;

  // Removes an object that this node uploaded for a root which it never proposed, or ballast.
  Task<Status> Discard(std::string name);

  // The puts into a folder while this is kept. They count only once `PulseKeeper` confirms them.
  struct Uploads {
    std::string folder;
    std::vector<std::string> names;
  };
  std::shared_ptr<const Uploads> BeginUploads(std::string folder);

  // Whether all of the objects are in a place that has the log's pulse.
  Task<Result<bool>> Holds(std::vector<std::string> names);

  // Stores a pulse as a copy of a logged one, and gives that one. Fails as `Copy`, and as
  // `Adopter`.
  Task<Result<Version>> PutPulse(Version position);

  // Stores the log's pulse again, if the place in which it was stored has lost it and nothing
  // else. On S3 the checks and the put might reach different places. So there it is copied from an
  // object that only a place with all confirmed uploads has: an equal pulse, or a spare.
  Task<Status> MendPulse();
  Task<Status> PutSpare();  // Of the log's pulse.

  // Waits for new pulses. If they arrive where this node looks, its endpoint or mount is one more
  // way to the same place, which `PutPulse` then does not take for a copy.
  Task<Status> NotePlace(std::uint64_t identity);
  Task<Result<std::uint64_t>> Identify() override { return store_.Identify(); }

  // Whether the real archive is there now. Fails with kPermissionDenied if it is another cluster's
  // or another life's, and with kNotFound if there is no marker.
  Task<Result<Markers>> Survey();
  Task<Status> Check() { co_return (co_await Survey()).status(); }
  // The same look that every call begins with. It is cheaper, and fails with kUnavailable.
  Task<Result<Pinned>> Enter();
  // What the quickest of the recent looks took. Puts would count their own queue.
  Duration round_trip() const { return round_trip_; }
  // Whether each request costs money, as on S3.
  bool is_billed() const { return billed_; }

  // The positions of this life's pulses in whatever is at the path, oldest first. Fails with
  // kDataLoss if one is of another log.
  Task<Result<std::vector<Version>>> OwnPulses();

  // Whether any cluster has marked the place. It needs no log.
  Task<Result<bool>> IsMarked();
  // Marks an unmarked place, if the cluster has never stored anything and this node has seen no
  // other.
  Task<Status> MarkIfNew();

  // Why reads or deletions in the archive hang, if they do.
  Status silence() const;
  // Whether reads hang, or some look or put has been waiting for seconds.
  bool IsLate() const;
  // Looks, stores a probe of that size, and removes it.
  Task<Status> TryOut(std::int64_t size_bytes);
  // Until then, a trial under way may only have been waiting behind this node's own transfers.
  MonotonicTime trial_excused_until() const;
  // The last put that failed, other than for lack of room.
  struct Refusal {
    MonotonicTime at = MonotonicTime::min();
    std::int64_t size_bytes = 0;
  };
  const Refusal& last_refusal() const { return last_refusal_; }
  // See `HungReads`.
  void GiveUpLateReadsUntil(MonotonicTime end) { hung_reads_.GiveUpLateReadsUntil(end); }

  // Waits until this node has no read or upload under way, or until the deadline.
  Task<> AwaitIdle(MonotonicTime deadline);

 private:
  struct Sight {
    Pinned pinned;
    Pulse pulse;  // A logged one that it has.
    std::optional<Markers> markers = std::nullopt;
  };

  void NoteRoundTrip(Duration took);
  Task<Result<Pinned>> EnterForUpload();
  Task<> ForgetSight(MonotonicTime at);
  Task<Result<Bytes>> GuardedGet(std::string name, std::int64_t offset, std::int64_t size);
  Task<Result<Bytes>> TimedGet(std::string name, std::int64_t offset, std::int64_t size);
  Duration patience() const;
  Task<Status> PutPulseBeside(Archive& archive, Pulse logged, std::string name);
  Task<Result<Sight>> Inspect();
  Task<Result<Pulse>> LoggedPulseIn(const Markers& markers, Pulse earlier_pulse);
  Status Judge(const Markers& markers, std::uint64_t place);
  Task<Result<Sight>> Look();
  void AssertUnneeded(const std::string& name) const;
  auto Busy();
  auto Waiting();

  const LogView& log_;
  Runtime& runtime_;
  Archive& store_;
  ExitSignal& exit_;
  std::int64_t& failed_removals_;
  Histogram gets_;
  Histogram puts_;
  std::optional<std::uint64_t> place_;  // Where it first found the real archive.
  bool billed_ = false;
  MonotonicTime inspected_at_ = MonotonicTime::min();
  PulseTrail trail_{log_};
  Prober prober_;
  Duration round_trip_{};
  std::optional<MonotonicTime> round_trip_at_;
  std::optional<Pinned> just_seen_;
  Scope forgetting_;
  SingleFlight<bool, Result<Pinned>> checks_;
  std::vector<std::weak_ptr<Uploads>> uploads_;
  std::multiset<MonotonicTime> waiting_since_;
  MonotonicTime last_read_ = MonotonicTime::min();  // That succeeded.
  MonotonicTime last_put_ = MonotonicTime::min();
  Refusal last_refusal_;
  std::optional<MonotonicTime> trial_upload_due_;
  int transfers_ = 0;
  Signal idle_;
  Scope looking_;
  Removals removals_;
  Version uncopied_pulse_{};  // The last try at copying it has failed.
  HungReads hung_reads_{store_, [this]() -> Task<Status> { co_return (co_await Enter()).status(); },
                        [this](std::string name) { return Holds({std::move(name)}); }};
  Adopter adopter_;  // Last, since its check uses all of the above.
};

}  // namespace upwell
