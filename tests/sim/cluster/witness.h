// Uses the shipped client, records what it sent and got, and judges that against the promises.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/counters.h"
#include "client/ahead/read_ahead.h"
#include "client/cluster/client.h"
#include "client/cluster/reader.h"
#include "sim/cluster/array_model.h"
#include "sim/cluster/values.h"
#include "sim/runtime/sources.h"
#include "sim/runtime/world.h"
#include "upwell/transaction.h"

namespace upwell::sim {

struct Target {
  ArrayModel* array;
  Box box;
};

struct TakenSnapshot {
  SnapshotInfo info;
  OperationId operation = 0;
};

struct Handle {
  ArrayModel* array = nullptr;
  std::shared_ptr<Reader> reader;
  std::optional<OperationId> snapshot;
  std::shared_ptr<ReadAhead> ahead = nullptr;  // If it guesses.
};

// Has each target of a write prepared on its own, and all committed together.
struct InParts {
  Duration pause{};  // Before the commit.
  bool try_again =
      false;  // Afterwards, with a ticket that has committed. That must change nothing.
  bool collective = false;  // Each target is a rank, and the last comes after the pause.
};

struct LongestWaits {
  Duration read;
  Duration change;
};

// One for all clients of a run. Any operation may be cancelled, as when its process dies.
class Witness {
 public:
  Witness(World& world, SimSources& sources) : world_(world), sources_(sources) {}

  // One of `arrays`, which stay to the end of the run.
  ArrayModel& AddArray(ArraySpec spec, std::size_t cell_bytes, std::int64_t max_steps);
  ArrayModel& AddScratchArray(ArraySpec spec, std::size_t cell_bytes);
  // Puts the cells that the array starts with into files, as one write that precedes all others.
  void MakeFiles(ArrayModel& array);

  // Outside a snapshot, it creates the array if that has yet to be done.
  Task<Result<Handle>> Open(Client& client, ArrayModel& array,
                            std::optional<TakenSnapshot> snapshot = {});

  // One transaction, with values of its own. With `from_file`, its one target is a new step, which
  // it attaches.
  Task<Status> Write(Client& client, std::vector<Target> targets, std::vector<Edit> edits = {},
                     std::optional<InParts> parts = {}, bool from_file = false);
  // Adds and publishes a step, unless another client gets there first.
  Task<Status> Append(Client& client, ArrayModel& array, std::optional<InParts> parts = {});
  Task<Status> Drop(Client& client, ArrayModel& array, std::int64_t step);
  Task<Status> Await(Client& client, ArrayModel& array, std::int64_t step, Duration patience);

  Task<Status> Read(Client& client, Handle handle, std::vector<Box> boxes);
  // The stream's next block, which must be that of `box`.
  Task<Status> Next(Client& client, Handle handle, ReadAhead& stream, Box box);
  // Of every array. It lasts if it has a name.
  Task<Result<TakenSnapshot>> Snapshot(Client& client, std::string name = {});

  // A reading of the history's clock.
  std::int64_t Tick() { return ++clock_; }
  // Stands for a snapshot that the cluster took by itself, at some moment since then.
  OperationId ImplySnapshot(std::int64_t since);
  // Judges the history so far, then forgets all of it except what was read in that snapshot.
  void RollBackTo(OperationId snapshot);

  // Whether a fault explains the `kDataLoss` of an operation that began at that tick. A sick object
  // does so only if the failure names it, and it has been sick since.
  bool ExcusesLoss(const Status& failure, std::int64_t began) const;

  // Only the first counts.
  void Report(std::string kind, std::string detail);
  // What the history shows, or else what was reported.
  std::optional<Violation> Verdict() const;

  std::deque<ArrayModel> arrays;
  // If set, every operation must get its answer this soon, except those of the watchers.
  std::optional<LongestWaits> longest_waits;
  bool data_may_seem_lost = false;
  std::map<std::string, std::int64_t> sick_until;  // Objects of the archive, and ticks.
  bool projects_reads = false;  // Whether some reads go as reductions or gathers.
  DurableCopies copies;
  Signal acknowledged;  // After each write and drop that succeeds, in one of `arrays`.
  Target last_acknowledged{};
  Counters outcomes;  // Operations, by kind and code.

 private:
  Duration TimeAwake() const;
  OperationId Begin(std::string label);
  void End(OperationId id, std::string_view kind, const Status& status);
  std::vector<std::byte> MakeValues(OperationId id, const Target& target);
  Task<Status> AttachFiles(Client& client, const ArrayModel& array, Reader& reader);
  Task<Status> AttachStep(Client& client, OperationId id, const Target& target,
                          Transaction& transaction);
  Task<Result<Version>> CommitTogether(Client& client, OperationId id, const Transaction& whole,
                                       Duration pause);
  Task<Status> PrepareParts(Client& client, Transaction& transaction, Duration pause);
  Task<> CommitAgain(Client& client, OperationId id, std::string ticket, Duration pause);
  void Announce(const Target& change);
  void JudgeWrite(OperationId id, const std::vector<Target>& targets, const Status& status,
                  bool staged);
  void JudgeRead(OperationId id, const Handle& handle, const std::vector<Box>& boxes,
                 const Status& status, const std::byte* cells);

  World& world_;
  SimSources& sources_;
  std::deque<ArrayModel> scratch_arrays_;
  Cell next_cell_ = 0;
  std::int64_t clock_ = 0;
  History history_;
  std::vector<Duration> start_times_;
  std::optional<Violation> reported_;
};

}  // namespace upwell::sim
