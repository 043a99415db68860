// A stage for stories about the notaries.
#pragma once

#include "client/catalog/admin.h"
#include "client/read/fetch.h"
#include "node/replica/notary.h"
#include "scenarios/stage.h"
#include "wire/methods.h"

namespace upwell::sim {

inline bool IsNote(const Message& message) { return message.Calls<NoteMethod>(); }

// Stories run on one bench of three, as on three machines, and on the default panel.
inline auto EachPanel() { return testing::Values(0, NodeLimits().spare_notaries); }

// `others` are one bench of notaries, but for the committer, which is one of it if it `sits`.
// `spares` have the remaining seats.
struct Court : Stage {
  explicit Court(const NodeOptions& options = Scenario::Nodes(7), const std::string& token = "",
                 std::uint64_t seed = 1, bool sits = true, int spare_count = 0)
      : Stage(Scenario::WithSpareNotaries(options, spare_count), token, "reader", seed) {
    world.RunFor(2 * options.failure_timeout);  // Nodes shun peers that failed them at the start.
    while (std::ranges::count(others = scenario.Notaries(), committer) != (sits ? 1 : 0)) {
      for (const Machine& machine : scenario.cluster.machines) {
        if (std::ranges::count(others, &machine) != (sits ? 1 : 0))
          world.network().Cut(machine.host, SimLogStore::kHost);
      }
      scenario.cluster.Kill(*committer, 100ms);
      scenario.AwaitRecord(&pb::Record::has_lead);
      world.network().HealAll();
      world.RunFor(5s);
      scenario.AwaitWhole();
      committer = &scenario.Committer();
    }
    std::erase(others, committer);
    UPWELL_CHECK(others.size() == (sits ? 2U : 3U) + spare_count);
    spares.assign(others.end() - spare_count, others.end());
    others.resize(others.size() - spare_count);
    admin.SetCombines(false);
  }

  // One whose keepers, owner first, are as wanted.
  Box ChunkWhere(const std::function<bool(const std::vector<Machine*>&)>& wanted) {
    for (std::int64_t tile = 0;; ++tile) {
      UPWELL_CHECK(tile < 40, "no chunk has such keepers");
      if (wanted(scenario.Keepers(tile / 8, tile % 8)))
        return {{0, 1}, {tile / 8 * 2, tile / 8 * 2 + 2}, {tile % 8 * 2, tile % 8 * 2 + 2}};
    }
  }
  Box ChunkAwayFrom(const std::vector<Machine*>& nodes) {
    return ChunkWhere([&](const auto& keepers) {
      return std::ranges::find_first_of(keepers, nodes) == keepers.end();
    });
  }
  Box ChunkOf(const Machine* owner) {
    return ChunkWhere([&](const auto& keepers) { return keepers.front() == owner; });
  }

  // The reader hears all notaries but these.
  void DeafenTo(const std::vector<Machine*>& notaries) {
    world.datagrams().detain = [=](const Process& from, const Process& to) {
      const bool lost = std::ranges::count(notaries, from.host(), &Machine::host) > 0;
      return lost && to.host() == "reader" ? Duration::max() : Duration{};
    };
  }
  // It hears neither that notary, nor a spare in its place.
  void Silence(Machine* notary) { DeafenTo(WithSpares({notary})); }
  std::vector<Machine*> WithSpares(std::vector<Machine*> nodes) const {
    nodes.insert(nodes.end(), spares.begin(), spares.end());
    return nodes;
  }
  std::size_t seats() const { return 3 + spares.size(); }
  // They hear no more of the log.
  void Lag(const std::vector<Machine*>& nodes) {
    scenario.Hold([=](const Message& m) {
      return m.Calls<FollowMethod>() && std::ranges::count(nodes, m.from, &Machine::host) > 0;
    });
    for (const Machine* node : nodes) world.network().Cut(node->host, SimLogStore::kHost);
    // One batch still reaches the calls that are waiting for it.
    Edit(edit::SetAttributes{.array = scenario.array.id, .set = {{"heard", "1"}}});
    world.RunFor(10ms);
  }
  // They reach only each other and the reader.
  void Maroon(const std::vector<Machine*>& nodes) {
    std::vector<std::string> rest{SimLogStore::kHost, "writer", "test"};
    for (const Machine& machine : scenario.cluster.machines) {
      if (std::ranges::count(nodes, &machine) == 0) rest.push_back(machine.host);
    }
    for (const Machine* node : nodes) {
      for (const std::string& host : rest) {
        world.network().Cut(node->host, host);
        world.network().Cut(host, node->host);
      }
    }
  }
  void RestartAll() {
    for (Machine& machine : scenario.cluster.machines) scenario.cluster.Kill(machine, 10ms);
  }
  Status DeclareDead(const Machine* node) {
    pb::AdminRequest request;
    request.set_dead(node->index + 1);
    return world.Run(Administer(admin, request)).status();
  }
  Status Append() {
    Witness& witness = scenario.testbed.witness;
    return scenario.Await(Scenario::Start(writer, witness.Append(*writer.client, scenario.array)));
  }
  Duration TimeRead(const Box& box) {
    const Duration began = world.now();
    EXPECT_EQ(scenario.Await(scenario.Read(*reader, box)).message(), "");
    return world.now() - began;
  }
  // Of plain reads and reads of held cells, in turn.
  Duration LongestRead(const Box& box, Duration time) {
    Duration longest{};
    for (const Duration end = world.now() + time; world.now() < end;) {
      declared = box;
      UPWELL_CHECK(ahead->Declare({&box, 1}, reader->process.Now()).ok());
      longest = std::max(longest, TimeRead(box));
      const Duration began = world.now();
      EXPECT_EQ(scenario.Await(StartNext()).message(), "");
      longest = std::max(longest, world.now() - began);
      world.RunFor(2ms);
    }
    return longest;
  }
  // As a client asks that checks nothing itself.
  Status AskDirectly(const Machine* node, const Box& box, bool as_guess) {
    const auto ask = [&]() -> Task<Status> {
      const Reader& handle = *reader->handle.reader;
      const ReadBuffer buffer(handle.layout(), {&box, 1}, std::vector<std::byte*>());
      pb::ReadRequest request = RequestFor(*reader->client, handle, buffer, buffer.shares.front());
      request.set_guess(as_guess);
      Caller& caller = reader->client->caller();
      co_return (co_await caller.Call<ReadMethod>(node->address, request, Now() + 100ms)).status();
    };
    return scenario.Await(Scenario::Start(*reader, ask()));
  }
  // What all nodes say there.
  std::vector<std::string> InStatus(std::vector<std::string> NodeStatus::* list) {
    std::vector<std::string> all;
    const auto status = world.Run(GetStatus(admin));
    for (const NodeStatus& node : status->nodes) std::ranges::copy(node.*list, back_inserter(all));
    return all;
  }

  Client& admin = scenario.testbed.client;
  Machine* committer = &scenario.Committer();
  std::vector<Machine*> others;
  std::vector<Machine*> spares;
};

}  // namespace upwell::sim
