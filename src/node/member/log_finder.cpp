#include "node/member/log_finder.h"

#include "node/archive/markers.h"
#include "node/member/small_file.h"

namespace upwell {
namespace {

constexpr const char* kRosterFile = "etcd-roster";
constexpr const char* kRosterFolder = "etcd-roster/";
constexpr std::int64_t kMaxRosterBytes = 16 * kKiB;
// Bounds the calls that a member of etcd gets each second, whatever the cluster's size.
constexpr Duration kLookGapPerNode = 10ms;
// A deposed committer may have put an older roster back.
constexpr Duration kPublishAgainAfter = 10min;
constexpr Duration kListingPatience = 10s;

}  // namespace

Task<> LogFinder::Run(LogServers& servers) {
  std::string saved = co_await ReadSmallFile(disk_, kRosterFile);
  servers.Hear(saved);
  Scope helping;
  helping.Spawn(TestifyWhileLost(servers));
  helping.Spawn(UseArchive(servers));
  for (;; co_await Sleep(Period())) {
    roster_ = co_await servers.Look(/*everywhere=*/IsLost() || !roster_);
    if (IsLost() || !roster_ || *roster_ == saved) continue;
    const std::string roster = *roster_;
    if ((co_await WriteSmallFile(runtime_, disk_, kRosterFile, roster)).ok()) saved = roster;
  }
}

Duration LogFinder::Period() const {
  return std::max<Duration>(1s, kLookGapPerNode * witnesses_.list().nodes_size());
}

pb::Testimony LogFinder::OwnTestimony() const {
  const LogState& state = log_.state();
  pb::Testimony testimony;
  *testimony.mutable_witnesses() = witnesses_.list();
  LogBookmark::Place place = bookmark_.found().place;
  testimony.set_is_sure(bookmark_.found().is_sure);
  for (const auto& [id, node] : state.nodes) {
    if (!HasRegistered() || node.member != log_.self()) continue;
    place = {.cluster_id = state.found.cluster_id(),
             .life = state.found.life(),
             .node = Raw(id),
             .batch = state.last_batch};
    testimony.set_is_sure(true);
    testimony.set_version(Raw(state.version));
  }
  testimony.set_cluster_id(place.cluster_id);
  testimony.set_life(place.life);
  testimony.set_node(place.node);
  testimony.set_batch(place.batch);
  return testimony;
}

// Of any life, since a later life has later versions.
Task<Version> LogFinder::NewestPulse(std::uint64_t cluster_id) {
  const auto markers =
      co_await Within(Now() + kListingPatience, ReadMarkers(unguarded_, cluster_id));
  if (!markers || !markers->ok() || (*markers)->pulses.empty()) co_return Version{};
  co_return (*markers)->pulses.back().position;
}

Task<> LogFinder::TestifyWhileLost(LogServers& servers) {
  for (;;) {
    co_await Sleep(Period());
    if (!IsLost()) continue;
    const std::uint64_t cluster_id = OwnTestimony().cluster_id();
    const Version pulse = co_await NewestPulse(cluster_id);
    pb::Testimony testimony = OwnTestimony();  // It may have read on meanwhile.
    testimony.set_newest_pulse(Raw(pulse));
    co_await servers.Testify(testimony.SerializeAsString());
  }
}

Task<> LogFinder::UseArchive(LogServers& servers) {
  std::optional<std::string> published;
  for (MonotonicTime publish_at = Now();;) {
    co_await Sleep(2 * Period());
    if (!roster_) {
      for (const std::string& roster : co_await ReadArchivedRosters(unguarded_))
        servers.Hear(roster);
    } else if (log_.IsCommitter() && !IsLost() && (published != roster_ || Now() > publish_at)) {
      const std::string roster = *roster_;
      if ((co_await Publish(roster)).ok()) published = roster;
      publish_at = Now() + kPublishAgainAfter;
    }
  }
}

Task<Status> LogFinder::Publish(std::string roster) {
  const std::string name = fmt::format("{}{:016x}", kRosterFolder, Checksum(roster));
  UPWELL_CO_LET(stored, co_await guarded_.List(kRosterFolder));
  if (!roster.empty() && std::ranges::count(stored, name, &ObjectEntry::name) == 0) {
    const std::vector<Bytes> parts = {Bytes::Copy(roster)};
    UPWELL_CO_TRY(co_await guarded_.Put(name, parts));
  }
  for (const ObjectEntry& other : stored) {
    if (other.name != name) UPWELL_CO_TRY(co_await guarded_.Remove(other.name));
  }
  co_return Status();
}

Task<std::vector<std::string>> ReadArchivedRosters(Archive& archive) {
  std::vector<std::string> rosters;
  const auto stored = co_await archive.List(kRosterFolder);
  if (!stored.ok()) co_return rosters;
  for (const ObjectEntry& entry : *stored) {
    const Result<Bytes> bytes = co_await archive.Get(entry.name, 0, kMaxRosterBytes);
    if (bytes.ok()) rosters.emplace_back(bytes->text());
  }
  co_return rosters;
}

}  // namespace upwell
