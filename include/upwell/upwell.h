// Upwell's C++ client.
//
// Every class is a cheap handle: copies share one state, are thread-safe, and work after a fork.
// Calls block, and retry until `ConnectOptions::timeout`. A failed write is kOutcomeUnknown if it
// may have committed; after any other failure nothing has changed. Work of several commits, such as
// building a layout or draining a node, keeps those that it has made.
#pragma once

#include <chrono>
#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "upwell/changes.h"
#include "upwell/group_steps.h"
#include "upwell/info.h"
#include "upwell/reduction.h"
#include "upwell/result.h"
#include "upwell/transaction.h"
#include "upwell/user.h"

namespace upwell {

struct ConnectOptions {
  std::chrono::milliseconds timeout{30'000};  // For one operation to make progress.
  std::string credentials;                    // A directory. Empty: look in the usual places.
  int io_threads = 1;                         // For asynchronous calls and read-ahead.
  // Polled a few times a second on a thread that is blocked. True ends its call with kCancelled,
  // or with kOutcomeUnknown.
  std::function<bool()> interrupted;
  // Asking for more than the credentials were granted gives what they were granted.
  Priority priority = Priority::kNormal;
  // Nothing is fetched ahead, for guesses or streams, while the process holds this much. Zero turns
  // read-ahead off.
  std::int64_t read_ahead_bytes = std::int64_t{1} << 30;
  // Shown in place of the credentials' own token, by a service that acts for its callers.
  std::optional<std::string> token;
};

// What a connection has learned of its cluster, for another process to go on from. No secret.
struct KnownCluster {
  std::uint64_t id = 0;
  std::uint64_t life = 0;
  std::uint32_t era = 0;
  std::uint64_t position = 0;  // In the log.
  // The addresses of a few that are unlikely to fail together.
  std::vector<std::string> nodes = {};
};

// Keeps arrays readable as they were at one version. One without a name ends with the last handle
// in the process that took it.
class Snapshot {
 public:
  const SnapshotInfo& info() const;
  const std::string& name() const { return info().name; }
  std::uint64_t version() const { return info().version; }
  Status Release() const;

  struct State;
  explicit Snapshot(std::shared_ptr<State> state) : state_(std::move(state)) {}

 private:
  std::shared_ptr<State> state_;
};

// Reads declared boxes in order, with a bounded number of bytes on their way.
class Stream {
 public:
  using Block = StreamBlock;

  // Adds boxes to the end. Declare a few hundred ahead, so that owners can load them in time. A
  // block has the cells of `boxes_per_block` boxes, one after another and all at one version.
  Status Declare(std::span<const Box> boxes, std::size_t boxes_per_block = 1) const;
  // The next declared box. Outside a snapshot, it is as fresh as a read that began now. A failure
  // uses up the box too.
  Result<Block> Next(FreshShape shape = FreshShape::kNone) const { return Take({}, shape); }
  // The same for the block of these boxes, for threads that keep only roughly to the order. One
  // that was not declared is read too. One that is passed over some dozens of times is forgotten.
  Result<Block> Take(std::span<const Box> boxes, FreshShape shape = FreshShape::kNone) const;
  void NextAsync(std::function<void(Result<Block>)> done) const;
  void TakeAsync(std::span<const Box> boxes, FreshShape shape,
                 std::function<void(Result<Block>)> done) const;
  // The same, if the block is already there. Otherwise it changes nothing. Waits 2 ms at most.
  std::optional<Block> TakeReady(FreshShape shape = FreshShape::kNone,
                                 std::span<const Box> boxes = {}) const;
  // The next few blocks, as far as they are small, are a snapshot's and have arrived. Never waits.
  Result<std::vector<Block>> TakeArrived() const;

  struct State;
  explicit Stream(std::shared_ptr<State> state) : state_(std::move(state)) {}

 private:
  std::shared_ptr<State> state_;
};

// Reads that any process is going to make, in about this order. The nodes load their chunks in good
// time. Whatever is still unread when the last copy goes is withdrawn.
class Announcement {
 public:
  // Adds boxes to the end, and never waits.
  Status Add(std::span<const Box> boxes) const;
  // Says that so many more have been read, so that a node which takes over is not told of them.
  void Pass(std::size_t count) const;

  struct State;
  explicit Announcement(std::shared_ptr<State> state) : state_(std::move(state)) {}

 private:
  std::shared_ptr<State> state_;
};

// One reader, to the prefetcher. Buffers hold a box's cells densely, in C order. Callbacks run on
// an I/O thread, or at once if the call cannot start, and must not block; buffers must live until
// then.
class Array {
 public:
  // As last seen, without asking the cluster.
  std::shared_ptr<const ArrayInfo> info() const;
  // Includes every edit that was acknowledged before the call.
  Result<std::shared_ptr<const ArrayInfo>> Refresh() const;

  // Never stale, never torn. After a failure, `out` holds nothing useful.
  Result<ReadInfo> Read(const Box& box, std::span<std::byte> out, ReadOptions options = {}) const;
  // The same, if the cells were read ahead and need no node. Waits 2 ms at most, and never copies.
  std::optional<StreamBlock> TakeReady(const Box& box, ReadOptions options = {}) const;
  // All at one version. `out` gets one box after another. Boxes that differ only in single cells,
  // as scattered points do, travel together and cost little more than their cells.
  Result<ReadInfo> Read(std::span<const Box> boxes, std::span<std::byte> out,
                        ReadOptions options = {}) const;
  void ReadAsync(const Box& box, std::span<std::byte> out, ReadOptions options,
                 std::function<void(Result<ReadInfo>)> done) const;
  Stream OpenStream() const;
  Announcement Announce() const;
  // Worked out on the nodes, at one version and as fresh as a read.
  Result<Reduced> Reduce(const Box& box, const Reduction& reduction,
                         ReadOptions options = {}) const;

  // Atomic, and synced on two nodes on return.
  Status Write(const Box& box, std::span<const std::byte> cells) const;
  void WriteAsync(const Box& box, std::span<const std::byte> cells,
                  std::function<void(Status)> done) const;

  // Has the nodes keep a copy of the array in chunks of that shape, which reads then use whenever
  // it is cheaper. With `wait`, it returns once the present steps are copied. An array that has the
  // layout already keeps it. If the wait is cut short, the building goes on.
  Status AddLayout(const std::vector<std::int64_t>& chunks, bool wait = true) const;
  Status RemoveLayout(const std::vector<std::int64_t>& chunks) const;

  // Blocks until the step is published. Fails with kTimedOut.
  Status Wait(std::int64_t step, std::optional<std::chrono::milliseconds> timeout) const;

  ReaderStats stats() const;

  struct State;
  explicit Array(std::shared_ptr<State> state) : state_(std::move(state)) {}

 private:
  std::shared_ptr<State> state_;
};

class Cluster {
 public:
  // `addresses` is "host:port[,host:port...]". Any one node that answers is enough.
  static Result<Cluster> Connect(const std::string& addresses, ConnectOptions options = {});
  // Asks no node.
  KnownCluster Known() const;
  // Fails with kUnavailable where the connection that knew `earlier` would be refused: this is
  // another cluster, or it has been restored to an earlier time.
  Status CheckIsStill(const KnownCluster& earlier) const;

  // These give the very one that they made, whatever has its name by then. For a group, that is its
  // `Listing::reference`.
  Result<Array> CreateArray(ArraySpec spec) const;
  Result<std::string> CreateGroup(const std::string& name, Attributes attributes) const;
  // With `snapshot`, the handle reads that snapshot, keeps it alive, and refuses writes.
  Result<Array> OpenArray(const std::string& name, const Snapshot* snapshot = nullptr) const;
  Result<Array> OpenArray(std::uint64_t id, const Snapshot* snapshot = nullptr) const;
  // An array of one of this connection's listings opens as it was then, and no node is asked.
  Result<Array> OpenArray(const ArrayInfo& array, const Snapshot* snapshot = nullptr) const;
  // The array or group of that name with all below it. "" lists everything. With `levels`, it goes
  // no further down than that: 1 gives what is directly in the group, and 0 nothing below it.
  Result<Listing> List(const std::string& name = "", const Snapshot* snapshot = nullptr,
                       std::optional<int> levels = {}) const;

  // Blocks until an array or a group has the name. Fails with kTimedOut.
  Status Wait(const std::string& name, std::optional<std::chrono::milliseconds> timeout) const;

  // A group's steps as they are now. See `GroupSteps::Of` for `dim`.
  Result<GroupSteps> StepsOf(const std::string& group, const std::string& dim = "",
                             const Snapshot* snapshot = nullptr) const;
  // Blocks until the group's run and members have published the step. Fails with kTimedOut.
  Status WaitForStep(const std::string& group, std::int64_t step,
                     std::optional<std::chrono::milliseconds> timeout,
                     const std::string& dim = "") const;

  // The indices along `dim` of an array or a group whose times lie from `first` to `last`, both
  // included. Dates are written as in "2027-01-06T18:00", in the calendar of the dimension's
  // coordinate. One that stops short means its whole period, and an empty one leaves that end open.
  Result<Range> FindDates(const std::string& name, const std::string& dim, const std::string& first,
                          const std::string& last, const Snapshot* snapshot = nullptr) const;

  // The dates of those steps, as `FindDates` takes them. A time that is missing gives "".
  Result<std::vector<std::string>> DatesOf(const std::string& name, const std::string& dim,
                                           const Range& steps) const;

  // Gives a transaction that drops the steps that `FindDates` finds, by its own dates in each run.
  Result<Transaction> PlanDropDates(const std::string& name, const std::string& dim,
                                    const std::string& first, const std::string& last) const;
  // Gives what `GroupSteps::Retain` adds, also for a group whose declared members are yet to come.
  Result<Transaction> PlanRetain(const std::string& name, const std::string& dim,
                                 std::int64_t steps) const;
  // Gives a transaction with one `edit::RetainCycles`, unless the log would refuse that.
  Result<Transaction> PlanRetainCycles(const std::string& group, std::int64_t cycles) const;

  // What these edits of the array or group `name` would free if they were committed now, as far as
  // the caller may list it. Fails where the log would refuse them, except for lack of rights.
  Result<std::vector<Freed>> WouldFree(const std::string& name,
                                       const std::vector<Edit>& edits) const;

  // Syncs the transaction's cells on the nodes, shows nothing, and gives a ticket. Any process with
  // the same credentials can commit it, once, within the cluster's `write_window`. Otherwise the
  // cells are freed. Boxes may reach into steps that the commit will add.
  Result<std::string> Prepare(const Transaction& transaction) const;
  // Keeps the tickets of the last `age` valid for longer. Gives how soon to call it again.
  Result<std::chrono::milliseconds> HoldParts(std::chrono::milliseconds age) const;

  // A ticket fails it with kTimedOut if it is stale, and with kAlreadyExists if it was committed.
  // A commit that fails leaves its tickets as they were.
  Status Commit(const Transaction& transaction) const;
  void CommitAsync(Transaction transaction, std::function<void(Status)> done) const;
  // Issues a `RankPart::key` for one run. Hand it to all of that run's ranks. It is plain text.
  static std::string NewKey();
  // Begins a run of collective writes, and gives what to copy into each of its transactions. The
  // ranks then meet in the background, and not only at their first write.
  RankPart JoinRun(RankPart part) const;

  // These three show the nodes' view of the places that their setting `sources` lists, and need the
  // right to attach. Other paths fail with kPermissionDenied. A read gives fewer bytes only where
  // the file ends, and with a `pin`, fails with kDataLoss if the file has another.
  Result<std::vector<SourceEntry>> StatSources(const std::vector<std::string>& paths) const;
  Result<std::vector<SourceEntry>> ListSource(const std::string& folder) const;
  Result<std::string> ReadSource(const std::string& path, std::int64_t offset,
                                 std::int64_t size_bytes, const std::string& pin = "") const;
  // Gives the edit that attaches the parts, which lie end to end along `axis`. They go on from the
  // array's end, or from `SourceInfo::stop` while its source is not complete. Parts that lengthen
  // the array count only from its next whole chunk on, which is the edit's `start`. So the same
  // transaction must resize the array, and write any cells between its old end and there.
  Result<edit::Attach> PrepareSource(std::uint64_t array, int axis,
                                     const std::vector<SourcePart>& parts) const;
  // Compares the array's files with how they were attached, and fails with kDataLoss if one
  // differs. The edit records the chunks of a Zarr array that 0.2.0 attached, and otherwise is
  // empty. With `trust_times` it compares nothing, and the edit vouches that a file with no
  // checksum is unchanged now if it has its old size and modification time.
  Result<edit::Attach> PrepareRefresh(std::uint64_t array, bool trust_times = false) const;
  // Takes the checksums that the array's files lack, from that index along their axis on.
  Status ChecksumSource(std::uint64_t array, std::int64_t start) const;
  // The array's files, in order. Fails with kInvalidArgument at a node of an earlier release.
  // With `places` it gives those that hold any of the files, and needs no right to the array.
  Result<std::vector<AttachedFile>> ListAttached(std::uint64_t array,
                                                 const std::vector<std::string>& places = {}) const;
  Result<std::vector<SourceUser>> ListSourceUsers() const;

  // These two let a program keep a copy up to date, and need 0.5.0 on every node. Take the place
  // before you read. Later, if the new place `Follows` it, read what was written since its version.
  Result<LogPlace> Place() const;
  // Boxes that hold every cell of the arrays that was written or cleared after that version, but
  // for dropped steps. It reads no cells. With `snapshot`, the arrays need only exist there.
  Result<WrittenBoxes> WrittenSince(std::uint64_t version, const std::vector<std::uint64_t>& arrays,
                                    const Snapshot* snapshot = nullptr) const;

  // Of the array `array`, or if that is zero, of `group` with all below it. With a `name`, the
  // snapshot lasts until it is released.
  Result<Snapshot> TakeSnapshot(std::uint64_t array, const std::string& group = "",
                                const std::string& name = "") const;
  Result<Snapshot> OpenSnapshot(const std::string& name) const;
  Result<std::vector<SnapshotInfo>> ListSnapshots() const;

  // The moments of an array or a group, which may have been deleted, or of "" for all. Newest
  // first.
  Result<std::vector<MomentInfo>> History(const std::string& name = "") const;
  // That of the name's first change since `time`, if there was one. Fails with kNotFound if its
  // history does not reach so far back. If there was none, a snapshot that you took before this
  // call has the cells of that time. One that you take afterwards may not.
  Result<std::optional<MomentInfo>> FindMoment(const std::string& name,
                                               std::chrono::system_clock::time_point time) const;
  // It can be read until the moment ends, and cannot be released.
  Result<Snapshot> OpenMoment(const MomentInfo& moment) const;
  // Makes the name, with all below it, what it was then. That is one commit, which has a moment of
  // its own. The cells that were overwritten since pass through this process.
  Status Revert(const std::string& name, const MomentInfo& moment) const;
  // For the name and all below it. Zero keeps none, and purges.
  Status KeepHistory(const std::string& name, std::chrono::microseconds time) const;
  // Frees what only history holds of the name, for good.
  Status Purge(const std::string& name) const;

  // These take as long as they need, while the cluster answers. `progress` may be empty.
  using Progress = std::function<void(std::int64_t shards_left)>;
  Status Flush(const Progress& progress = {}) const;
  // Has every change refused, or taken again, and then flushes.
  Status SetClosed(bool closed, const Progress& progress = {}) const;
  Status Drain(std::uint32_t node, const Progress& progress = {}) const;
  // Drains all of them, or refuses and drains none.
  Status DrainTogether(const std::vector<std::uint32_t>& nodes) const;
  // Your word that a node which is down, or the process that a running one has replaced, will never
  // run again. Changes then stop waiting for its notary. If it is only paused, reads may be stale.
  Status DeclareDead(std::uint32_t node) const;
  Status Rebalance(const Progress& progress = {}) const;
  // Rebalances, with 2 or 3 copies of each shard from now on.
  Status SetCopies(int copies, const Progress& progress = {}) const;

  // Drops cached copies from every node's memory, and from its disk too if `disk`.
  Status Evict(bool disk) const;
  Result<ClusterStatus> GetStatus() const;
  // Gives what cannot be read after the action. It takes as long as it needs.
  Result<std::vector<Loss>> FindLosses(LossAction action = LossAction::kList) const;

  // These four need the admin's token. The user's credentials go into the new `directory`.
  Status AddUser(const User& user, const std::string& directory) const;
  // On success, no node serves that user any more, even on a connection that is open.
  Status RevokeUser(const std::string& name) const;
  // Lets the token of a user that a recovery suspended work again.
  Status ResumeUser(const std::string& name) const;
  Result<std::vector<User>> ListUsers() const;

  struct State;
  explicit Cluster(std::shared_ptr<State> state) : state_(std::move(state)) {}
  const std::shared_ptr<State>& state() const { return state_; }

 private:
  std::shared_ptr<State> state_;
};

}  // namespace upwell
