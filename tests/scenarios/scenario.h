// A simulated cluster that a test steers step by step, with one array of tiles.
#pragma once

#include <functional>
#include <list>
#include <string>
#include <vector>

#include "log/records/records.pb.h"
#include "sim/cluster/testbed.h"
#include "wire/envelope.h"

namespace upwell::sim {

// A client in a process of its own.
struct User {
  Process& process;
  Client* client = nullptr;
  Handle handle = {};
};

struct Message {
  const std::string& from;
  const std::string& to;
  Envelope envelope;

  template <typename M>
  bool Calls() const {
    return envelope.kind == Envelope::Kind::kCall && envelope.method == M::kId;
  }
  bool Answers() const { return envelope.kind == Envelope::Kind::kAnswer; }
};

// The usual array starts with two steps of 5 x 8 chunks, each of 2 x 2 cells. Calls that wait abort
// if what they wait for never comes.
class Scenario {
 public:
  static NodeOptions Nodes(int count);
  static NodeOptions WithSpareNotaries(NodeOptions options, int spares);
  static ArraySpec Tiles();

  // Returns once the cluster is whole and every cell has been written. The log begins with
  // `first_batch`, if there is one.
  explicit Scenario(const NodeOptions& options, std::uint64_t seed = 1,
                    const ArraySpec& spec = Tiles(), const pb::Batch* first_batch = nullptr);
  Scenario(const Scenario&) = delete;
  Scenario& operator=(const Scenario&) = delete;
  ~Scenario();

  User& AddUser(std::string host, ClientOptions options = {});
  // These start the operation. `Await` gives its outcome.
  static Future<Status> Start(User& user, Task<Status> operation);
  Future<Status> Write(User& user, const Box& box);
  Future<Status> Read(User& user, const Box& box);
  Status Await(const Future<Status>& outcome);
  // Reads over and over, until `Finish`.
  void KeepReading(User& user, const Box& box, Duration pause);

  // Messages that match stay on their way, and hold up those behind them, until `Release`.
  void Hold(std::function<bool(const Message&)> matches);
  void AwaitHeld();
  void Release();
  // Returns the moment that the log gets such a record, before any node knows.
  void AwaitRecord(const std::function<bool(const pb::Record&)>& matches);
  bool LogsWithin(Duration limit, const std::function<bool(const pb::Record&)>& matches);
  void AwaitWhole();
  // For a test of what an overwrite or a delete frees.
  void KeepNoHistory(const std::string& name = Tiles().name);
  // As happens by itself after a day.
  void EndHistory(const std::string& name = Tiles().name);

  // Those that serve the chunk at this tile, owner first, as the cluster says now.
  std::vector<Machine*> Keepers(std::int64_t row = 0, std::int64_t column = 0);
  Machine& Committer();
  // Those whose notaries are on the panel, as they say now.
  std::vector<Machine*> Notaries();
  // Of the nodes that answer.
  std::int64_t Total(const std::string& counter);

  // Ends the users and lets the cluster settle. Gives the broken promise, or "".
  std::string Finish();

  World world;
  Testbed testbed;
  Cluster& cluster;
  ArrayModel& array;
  const Box whole_step{{0, 1}, {0, 10}, {0, 16}};
  const Box one_chunk{{0, 1}, {0, 2}, {0, 2}};

 private:
  void RunUntil(const char* what, const std::function<bool()>& done);
  std::shared_ptr<const ClusterMap> FreshMap();
  Machine& MachineAt(const ClusterMap::Node* node);

  std::list<User> users_;
  bool held_any_ = false;
};

}  // namespace upwell::sim
