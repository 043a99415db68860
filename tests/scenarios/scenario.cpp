#include "scenarios/scenario.h"

#include <algorithm>

#include "base/sabotage.h"
#include "client/catalog/admin.h"
#include "client/catalog/history.h"
#include "grid/cuts.h"

namespace upwell::sim {
namespace {

constexpr Duration kPatience = 120s;

#ifdef UPWELL_SABOTAGE
[[maybe_unused]] const bool kPlanted = [] {
  if (const char* bug = std::getenv("UPWELL_BUG")) active_sabotage = bug;
  return true;
}();
#endif

Task<> Live(User& user, Testbed& testbed, ClientOptions options) {
  Client client(user.process, std::make_shared<ClusterView>(testbed.cluster.seeds()), options);
  UPWELL_CHECK((co_await client.Connect()).ok());
  user.handle = *co_await testbed.witness.Open(client, testbed.witness.arrays.front());
  user.client = &client;
  co_await SleepUntil(kNever);
}

Task<> Report(Task<Status> operation, Future<Status> outcome) { outcome.Set(co_await operation); }

Task<> ReadForEver(Witness& witness, User& user, Box box, Duration pause) {
  for (;; co_await Sleep(pause)) (void)co_await witness.Read(*user.client, user.handle, {box});
}

}  // namespace

ArraySpec Scenario::Tiles() {
  return {.name = "ocean",
          .shape = {2, 10, 16},
          .chunks = {1, 2, 2},
          .dims = {"time", "y", "x"},
          .partition = {"y", "x"}};
}

NodeOptions Scenario::Nodes(int count) {
  return {.memory_bytes = kMiB, .disk_bytes = 4 * kMiB, .founders = count, .shards = count};
}

NodeOptions Scenario::WithSpareNotaries(NodeOptions options, int spares) {
  options.limits.spare_notaries = spares;
  return options;
}

Scenario::Scenario(const NodeOptions& options, std::uint64_t seed, const ArraySpec& spec,
                   const pb::Batch* first_batch)
    : world(seed),
      testbed(world, {options}),
      cluster(testbed.cluster),
      array(testbed.witness.AddArray(spec, kValueBytes, 4)) {
  if (first_batch != nullptr)
    cluster.log.Restore({.snapshot = {}, .batches = {{first_batch->SerializeAsString(), {}}}});
  if (options.release.level < kNewestLevel) {
    cluster.node_options().release = options.release;
    for (Machine& machine : cluster.machines) cluster.Kill(machine, 0s);
  }
  AwaitWhole();
  world.Run(testbed.OpenArrays());
  const Status wrote =
      world.Run(testbed.witness.Write(testbed.client, {{&array, array.Slab(0, 2)}}));
  UPWELL_CHECK(wrote.ok(), "{}", wrote.message());
}

Scenario::~Scenario() {
  for (const User& user : users_) user.process.Kill();
}

void Scenario::KeepNoHistory(const std::string& name) {
  const Status status = world.Run(KeepHistory(testbed.client, name, 0s));
  UPWELL_CHECK(status.ok(), "{}", status.message());
}

void Scenario::EndHistory(const std::string& name) {
  const Status status = world.Run(PurgeHistory(testbed.client, name));
  UPWELL_CHECK(status.ok(), "{}", status.message());
}

User& Scenario::AddUser(std::string host, ClientOptions options) {
  User& user = users_.emplace_back(User{world.Start(std::move(host))});
  user.process.Spawn(Live(user, testbed, std::move(options)));
  RunUntil("a client", [&user] { return user.client != nullptr; });
  user.client->SetCombines(false);  // Its writes go straight to their members.
  return user;
}

Future<Status> Scenario::Start(User& user, Task<Status> operation) {
  const Future<Status> outcome;
  user.process.Spawn(Report(std::move(operation), outcome));
  return outcome;
}

Future<Status> Scenario::Write(User& user, const Box& box) {
  return Start(user, testbed.witness.Write(*user.client, {{&array, box}}));
}

Future<Status> Scenario::Read(User& user, const Box& box) {
  return Start(user, testbed.witness.Read(*user.client, user.handle, {box}));
}

Status Scenario::Await(const Future<Status>& outcome) {
  RunUntil("an outcome", [&outcome] { return outcome.ready(); });
  return outcome.value();
}

void Scenario::KeepReading(User& user, const Box& box, Duration pause) {
  user.process.Spawn(ReadForEver(testbed.witness, user, box, pause));
}

void Scenario::Hold(std::function<bool(const Message&)> matches) {
  held_any_ = false;
  world.network().hold = [this, matches = std::move(matches)](const SimNetwork::Delivery& next) {
    const bool held =
        matches({next.from.host(), next.to.host(), *DecodeEnvelope(std::string(next.head))});
    held_any_ |= held;
    return held;
  };
  world.network().Reconsider();
}

void Scenario::AwaitHeld() {
  RunUntil("a message to hold", [this] { return held_any_; });
}

void Scenario::Release() {
  world.network().hold = nullptr;
  world.network().Reconsider();
}

void Scenario::AwaitRecord(const std::function<bool(const pb::Record&)>& matches) {
  UPWELL_CHECK(LogsWithin(kPatience, matches), "the scenario waited in vain for a record");
}

bool Scenario::LogsWithin(Duration limit, const std::function<bool(const pb::Record&)>& matches) {
  bool found = false;
  const auto usual = cluster.log.on_append;
  cluster.log.on_append = [&](const std::string& bytes) {
    usual(bytes);
    pb::Batch batch;
    found = batch.ParseFromString(bytes) && std::ranges::any_of(batch.records(), matches);
  };
  world.RunUntil([&found] { return found; }, limit);
  cluster.log.on_append = usual;
  return found;
}

void Scenario::AwaitWhole() {
  Scope waiting;
  waiting.Spawn(testbed.AwaitWhole());
  RunUntil("a whole cluster", [&waiting] { return waiting.size() == 0; });
}

std::shared_ptr<const ClusterMap> Scenario::FreshMap() {
  UPWELL_CHECK(world.Run(testbed.client.RefreshMap()).ok());
  return testbed.client.view().map();
}

Machine& Scenario::MachineAt(const ClusterMap::Node* node) {
  UPWELL_CHECK(node != nullptr);
  return *std::ranges::find(cluster.machines, node->address(), &Machine::address);
}

std::vector<Machine*> Scenario::Keepers(std::int64_t row, std::int64_t column) {
  const Handle handle = *world.Run(testbed.witness.Open(testbed.client, array));
  const Layout& layout = handle.reader->layout();
  const Cuts cuts(layout, {{0, 1}, {2 * row, 2 * row + 1}, {2 * column, 2 * column + 1}});
  const std::shared_ptr<const ClusterMap> map = FreshMap();
  std::vector<Machine*> keepers;
  for (const ClusterMap::Member& member : map->WriteSet(layout.ShardOf(cuts.ChunkAt(0)))) {
    if (member.role == pb::ROLE_SERVING) keepers.push_back(&MachineAt(map->Find(member.node)));
  }
  return keepers;
}

Machine& Scenario::Committer() { return MachineAt(FreshMap()->committer()); }

std::vector<Machine*> Scenario::Notaries() {
  std::vector<Machine*> seated;
  auto status = world.Run(GetStatus(testbed.client));
  for (NodeStatus& node : status->nodes) {
    if (node.counters["notary_now"] == 1)
      seated.push_back(&*std::ranges::find(cluster.machines, node.address, &Machine::address));
  }
  return seated;
}

std::int64_t Scenario::Total(const std::string& counter) {
  std::int64_t total = 0;
  auto status = world.Run(GetStatus(testbed.client));
  for (NodeStatus& node : status->nodes) total += node.counters[counter];
  return total;
}

std::string Scenario::Finish() {
  for (const User& user : users_) user.process.Kill();
  Release();
  world.network().HealAll();
  world.Run(testbed.Settle());
  const std::optional<Violation> violation = testbed.witness.Verdict();
  return violation ? violation->kind + ": " + violation->detail : "";
}

void Scenario::RunUntil(const char* what, const std::function<bool()>& done) {
  UPWELL_CHECK(world.RunUntil(done, kPatience), "the scenario waited in vain for {}", what);
}

}  // namespace upwell::sim
