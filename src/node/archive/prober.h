// Proves what is in an archive that cannot be pinned, such as S3, where each request may reach
// another place.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "node/archive/pulse_trail.h"
#include "node/replica/log_view.h"
#include "runtime/archive.h"
#include "runtime/runtime.h"

namespace upwell {

// Only one request can vouch for one place. A probe is a copy of the log's pulse, so it comes to be
// only where that is, and the page of a listing that shows it is of the real archive.
class Prober {
 public:
  Prober(const LogView& log, const PulseTrail& trail, Runtime& runtime, Archive& store)
      : log_(log), trail_(trail), runtime_(runtime), store_(store) {}

  // The objects whose names begin so. The probe vouches for the last page, which has a shard's
  // holds. Fails with kUnavailable if that came from elsewhere.
  Task<Result<std::vector<ObjectEntry>>> List(std::string start);
  // One probe serves all objects that were uploaded together.
  Task<Result<bool>> Holds(std::vector<std::string> names);
  // Whether the name has been seen in the real archive, so that removing it harms nobody else.
  Task<Result<bool>> IsOurs(std::string name);
  // Whether the archive would not take the last probe, as when it is full or read-only.
  bool is_refused() const { return refused_; }

 private:
  struct Listing {
    std::vector<ObjectEntry> entries;
    int vouched_page = 0;
  };

  Task<Result<Listing>> Probe(std::string start);
  Task<Result<bool>> HoldsGroup(std::vector<std::string> names);

  const LogView& log_;
  const PulseTrail& trail_;
  Runtime& runtime_;
  Archive& store_;
  bool refused_ = false;
  absl::flat_hash_set<std::uint64_t> ours_;  // Checksums of names that were lately vouched for.
};

}  // namespace upwell
