// Faults of the network, the disks, the log and the archive.
#include <fmt/ranges.h>

#include "client/catalog/admin.h"
#include "node/archive/archive_names.h"
#include "node/archive/markers.h"
#include "sim/cluster/nemesis.h"

namespace upwell::sim {
namespace {

constexpr DurationRange kMoment{1ms, 100ms};

using Objects = std::map<std::string, std::string>;
using Links = std::vector<std::pair<std::string, std::string>>;

Links Between(const std::vector<std::string>& side, const std::vector<std::string>& all) {
  Links links;
  for (const std::string& outside : all) {
    if (std::ranges::count(side, outside) > 0) continue;
    for (const std::string& inside : side) {
      links.emplace_back(inside, outside);
      links.emplace_back(outside, inside);
    }
  }
  return links;
}

// With other random parts in its names, so that a collector would take its objects for garbage.
Objects OfAnotherCluster(const Objects& own) {
  Objects other{{MarkerName(1), ""}, {RecoveryPointName(Version{1}), "another's"}};
  for (const auto& [name, bytes] : own) {
    if (!name.starts_with("shards/")) continue;
    other[name.substr(0, name.size() - 8) + "00000000"] = "another's";
  }
  return other;
}

Service::Conditions Upset(Service::Conditions conditions, Dice& dice) {
  conditions.late_chance = 0.5;
  conditions.lateness = {1ms, 2s};
  switch (dice.Below(3)) {
    case 0:
      conditions.away = true;
      break;
    case 1:
      conditions.latency.most = dice.OneOf<Duration>({50ms, 1s});
      break;
    default:
      conditions.lost_request_chance = dice.OneOf({0.0, 0.2});
      conditions.lost_reply_chance = dice.OneOf({0.1, 0.5, 1.0});
      conditions.time_to_fail.most = dice.OneOf<Duration>({5ms, 2s});
  }
  return conditions;
}

}  // namespace

std::vector<std::string> Nemesis::Hosts() {
  std::vector<std::string> hosts{SimLogStore::kHost, SimArchive::kHost};
  for (const Machine& machine : cluster_.machines) hosts.push_back(machine.host);
  for (const Process* client : workload_.processes()) hosts.push_back(client->host());
  return hosts;
}

Task<> Nemesis::CutFor(Links links, Duration at_least) {
  for (const auto& [from, to] : links) world_.network().Cut(from, to);
  const absl::Cleanup heal = [&] {
    for (const auto& [from, to] : links) world_.network().Heal(from, to);
  };
  co_await Sleep(std::max(at_least, FaultLength()));
}

Task<> Nemesis::CutOff(const std::vector<std::string>& side, Duration at_least) {
  Trace("cuts off {}", side);
  return CutFor(Between(side, Hosts()), at_least);
}

Task<> Nemesis::Isolate(Machine& victim) {
  if (!mild() && dice_.Chance(0.2)) return CutFor(Between({victim.host}, {SimLogStore::kHost}));
  std::vector side{victim.host};
  if (!mild() && dice_.Chance(0.3)) side.push_back(dice_.Pick(workload_.processes())->host());
  return CutOff(side);
}

// The two may be most of the panel, and have readers on their side.
Task<> Nemesis::IsolateWithNotary(Machine& victim) {
  const std::vector side{victim.host, dice_.Pick(cluster_.machines).host};
  Scope cut;
  cut.Spawn(CutOff(side, 4s));
  while (!co_await cut.Join(Now() + 200ms)) workload_.Burst();
}

Task<> Nemesis::Partition(Machine& /*victim*/) {
  std::vector<std::string> side = Hosts();
  std::erase_if(side, [this](const std::string&) { return dice_.Chance(0.5); });
  return CutOff(side);
}

Task<> Nemesis::CutOneWay(Machine& victim) {
  const bool outgoing = dice_.Chance(0.5);
  const double share = dice_.OneOf({0.3, 1.0});
  Links links = Between({victim.host}, Hosts());
  std::erase_if(links, [&](const auto& link) {
    return (link.first == victim.host) != outgoing || !dice_.Chance(share);
  });
  Trace("cuts {}", links);
  return CutFor(std::move(links));
}

Task<> Nemesis::ResetConnections(Machine& victim) {
  world_.network().Reset(victim.host);
  co_return;
}

Task<> Nemesis::UpsetNetwork(Machine& /*victim*/) {
  SimNetwork::Conditions bad = world_.network().conditions;
  bad.delay.most = dice_.OneOf<Duration>({20ms, 2s});
  bad.delay_chance = dice_.OneOf({0.0, 0.02, 0.2});
  bad.repeat_chance = dice_.OneOf({0.0, 0.05, 0.3});
  bad.reset_chance = dice_.OneOf({0.0, 0.01, 0.1});
  return Override(world_.network().conditions, bad);
}

Task<> Nemesis::LoseDatagrams(Machine& /*victim*/) {
  return Override(world_.datagrams().loss_chance, dice_.OneOf({0.05, 0.5, 1.0}));
}

Task<> Nemesis::UpsetDisk(Machine& victim) {
  const auto usual_waits = testbed_.witness.longest_waits;
  SimDisk::Conditions bad = victim.disk.conditions;
  switch (dice_.Below(3)) {
    case 0:
      bad.capacity_bytes = victim.disk.used_bytes();
      break;
    case 1:
      bad.latency = dice_.OneOf<DurationRange>({{0s, 50ms}, {0s, 2s}, {5s, 8s}});
      if (mild() && bad.latency.most > 1s) {
        // Nodes put up with a disk for two failure timeouts, so only a hung one has a time limit.
        bad.latency = {5s, 8s};
        testbed_.witness.longest_waits->read = testbed_.witness.longest_waits->change;
      }
      break;
    default:
      bad.read_error_chance = dice_.OneOf({0.0, 0.2, 1.0});
      bad.write_error_chance = dice_.OneOf({0.0, 0.2, 1.0});
      bad.sync_error_chance = dice_.OneOf({0.0, 0.2, 1.0});
  }
  co_await Override(victim.disk.conditions, bad, bad.latency.least);
  co_await Sleep(bad.latency.most);  // The fault lasts until its slow operations have ended.
  testbed_.witness.longest_waits = usual_waits;
}

Task<> Nemesis::ReplaceDisk(Machine& victim) {
  SimDisk::Contents contents;
  const std::size_t kind = dice_.Below(3);
  if (kind == 1) {
    contents = victim.disk.Copy();
    co_await Sleep(FaultLength());
  }
  if (!victim.running() || (damaged_ != nullptr && !reckless())) co_return;
  cluster_.PowerOff(victim, FaultLength());
  if (kind == 2) {
    contents = victim.disk.Copy();
    for (auto& [name, file] : contents) {
      if (dice_.Chance(0.6)) file.Resize(dice_.Between(0, file.size_bytes()));
    }
  }
  Trace("the disk of {} is now {}", victim.host, std::array{"empty", "old", "truncated"}.at(kind));
  victim.disk.Restore(contents);
  damaged_ = &victim;
  co_await testbed_.AwaitWhole();
  damaged_ = nullptr;
}

// Nothing tells when the node has found the damage, so no other disk is harmed after this.
Task<> Nemesis::RotDisk(Machine& victim) {
  Machine& target = damaged_ != nullptr && !reckless() ? *damaged_ : victim;
  if (damaged_ != nullptr && !damage_is_latent_ && !reckless()) co_return;
  damaged_ = &target;
  damage_is_latent_ = true;
  for (const FileEntry& entry : target.disk.entries()) {
    for (int flips = dice_.OneOf({0, 1, 5}); flips > 0; --flips) {
      if (target.disk.file(entry.name).Rot(dice_)) Trace("rots {}:{}", target.host, entry.name);
    }
    // A node refuses to start on a journal with many bad sectors.
    FileImage& file = target.disk.file(entry.name);
    if (entry.name.starts_with("journal-") && !file.HasBadPage(0, entry.size_bytes) &&
        dice_.Chance(0.2) && file.BreakSomePage(dice_)) {
      Trace("breaks a sector of {}:{}", target.host, entry.name);
    }
  }
}

Task<> Nemesis::UpsetLog(Machine& /*victim*/) {
  SimLogStore& log = cluster_.log;
  if (dice_.Chance(0.25)) return Override(log.read_lag, {0s, dice_.OneOf<Duration>({50ms, 2s})});
  return Override(log.conditions, Upset(log.conditions, dice_));
}

Task<> Nemesis::UpsetArchive(Machine& /*victim*/) {
  SimArchive& archive = cluster_.archive;
  switch (dice_.Below(6)) {
    case 0:
      return Override(archive.full, true);
    case 1:
      return Override(archive.read_only, true);
    case 2:
      testbed_.witness.data_may_seem_lost = true;
      return Override(archive.garble_chance, 0.3);
    default:
      return Override(archive.conditions, Upset(archive.conditions, dice_));
  }
}

// The path shows a bare mount point, an earlier copy, or another cluster's archive: for a while, or
// for some of the requests.
Task<> Nemesis::SwapArchive(Machine& /*victim*/) {
  SimArchive& archive = cluster_.archive;
  // A cluster that has stored nothing takes whatever it finds for its archive.
  if (!cluster_.has_pulsed) co_return;
  const std::size_t kind = dice_.Below(3);
  Objects shown;
  if (kind == 1) {
    shown = archive.objects;
    co_await Sleep(dice_.Chance(0.5) ? FaultLength() : dice_.Between(kMoment));
  } else if (kind == 2) {
    shown = OfAnotherCluster(archive.objects);
  }
  if (archive.stand_in) co_return;
  Trace("the archive is {}", std::array{"unmounted", "an earlier copy", "another's"}.at(kind));
  archive.stand_in = shown;
  archive.stand_in_share = dice_.Chance(0.5) ? 1 : 0.3;
  const absl::Cleanup mount = [&] {
    if (kind == 2 && !std::ranges::includes(*archive.stand_in, shown)) {
      testbed_.witness.Report("harms another archive", "one of its objects is gone or changed");
    }
    // Nothing tells a copy with the log's pulse from the archive itself, so the pulses may have
    // gone on in it. The operator then copies into the archive what that lacks. Any other copy is
    // deleted.
    const bool went_on =
        kind == 1 && std::ranges::any_of(*archive.stand_in, [&](const auto& object) {
          return object.first.starts_with(kMarkerFolder) && !shown.contains(object.first);
        });
    if (went_on) archive.objects.merge(*archive.stand_in);
    archive.stand_in.reset();
  };
  co_await Sleep(dice_.Chance(0.5) ? FaultLength() : dice_.Between(kMoment));
}

// No cell may even seem lost. The next one waits until this object is whole again, or collected.
Task<> Nemesis::DamageOneObject(Machine& /*victim*/) {
  SimArchive& archive = cluster_.archive;
  std::vector<std::string> names;
  for (const auto& [name, bytes] : archive.objects) {
    if (!bytes.empty()) names.push_back(name);
  }
  if (names.empty() || std::exchange(has_damaged_object_, true)) co_return;
  const std::string name = dice_.Pick(names);
  const std::string sound = archive.objects.at(name);
  Damage(name);
  const bool removed = !archive.objects.contains(name);
  (void)co_await Within(Now() + 1s, upwell::Evict(testbed_.client, true));
  const auto is_over = [&] {
    const auto object = archive.objects.find(name);
    if (object == archive.objects.end()) return !removed;
    return object->second == sound && !archive.unreadable.contains(name);
  };
  while (!is_over()) co_await Sleep(100ms);
  has_damaged_object_ = false;
}

void Nemesis::Damage(std::string name) {
  Trace("damages {}", name);
  std::string& bytes = cluster_.archive.objects.at(name);
  if (bytes.empty() || dice_.Chance(0.3)) {
    cluster_.archive.objects.erase(name);
  } else if (dice_.Chance(0.3)) {
    cluster_.archive.unreadable.insert(name);
  } else if (dice_.Chance(0.3)) {
    bytes.resize(dice_.Below(bytes.size()));
  } else {
    dice_.Pick(bytes) ^= 1;
  }
}

Task<> Nemesis::DamageArchive(Machine& /*victim*/) {
  (void)co_await DamageObjects(/*for_good=*/true);
}

Task<> Nemesis::DamageAndRestoreArchive(Machine& /*victim*/) {
  auto backup = co_await DamageObjects(/*for_good=*/false);
  co_await Sleep(FaultLength());
  Trace("restores the damaged objects");
  for (auto& [name, bytes] : backup) {
    cluster_.archive.objects[name] = std::move(bytes);
    cluster_.archive.unreadable.erase(name);
  }
}

Task<Objects> Nemesis::DamageObjects(bool for_good) {
  Objects& objects = cluster_.archive.objects;
  Objects backup;
  for (auto count = dice_.Between(1, 4); count > 0 && !objects.empty(); --count) {
    const auto& [name, bytes] = dice_.Pick(objects);
    backup.emplace(name, bytes);
    (name.starts_with(kMarkerFolder) ? testbed_.lost_marker : testbed_.lost_other_object) |=
        for_good;
    Damage(name);
  }
  // With a copy in some cache, nobody would notice.
  (void)co_await Within(Now() + 1s, upwell::Evict(testbed_.client, true));
  co_return backup;
}

}  // namespace upwell::sim
