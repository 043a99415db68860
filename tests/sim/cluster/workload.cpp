#include "sim/cluster/workload.h"

#include <algorithm>

#include "client/catalog/admin.h"
#include "client/catalog/history.h"
#include "client/catalog/layouts.h"
#include "client/catalog/snapshots.h"
#include "client/cluster/metadata.h"
#include "client/read/layout_read.h"
#include "client/write/write.h"
#include "sim/cluster/rationer.h"
#include "sim/cluster/rerunner.h"
#include "sim/cluster/undoer.h"

namespace upwell::sim {
namespace {

constexpr DurationRange kBurstGap{1ms, 1200ms};
constexpr std::int64_t kMaxActionsPerBurst = 4;
constexpr double kPartsChance = 0.15;
constexpr double kLayoutsChance = 0.25;
constexpr std::size_t kMaxLastingSnapshots = 2;

Box AtStep(Box box, std::int64_t step) {
  box[0] = {step, step + 1};
  return box;
}

// A long pause lets nodes fail, shards move and the horizon pass before the commit.
std::optional<InParts> DrawParts(Dice& dice) {
  if (!dice.Chance(kPartsChance)) return std::nullopt;
  const auto pause = dice.OneOf<Duration>({0s, 0s, 20ms, 300ms, 1500ms, 3s});
  return InParts{pause, dice.Chance(0.3), dice.Chance(0.4)};
}

}  // namespace

Workload::Workload(Testbed& testbed, Severity severity)
    : testbed_(testbed),
      witness_(testbed.witness),
      dice_(testbed.world.dice()),
      severity_(severity),
      small_box_chance_(dice_.OneOf({0.1, 0.4, 0.9})),
      keeps_history_(dice_.Chance(0.3)) {
  hot_region_ = RandomBox(witness_.arrays.front());
  actions_.insert(actions_.end(), dice_.OneOf({6, 20, 40}), &Workload::Write);
  actions_.insert(actions_.end(), dice_.OneOf({6, 20, 40}), &Workload::Read);
  for (const Action rare :
       {&Workload::Sweep, &Workload::Poll, &Workload::Revisit, &Workload::Hammer, &Workload::Append,
        &Workload::Follow, &Workload::Drop, &Workload::UseSnapshot, &Workload::UseLastingSnapshot,
        &Workload::UseScratchArray, &Workload::Undo}) {
    actions_.insert(actions_.end(), dice_.OneOf({0, 1, 3}), rare);
  }
  if (severity != Severity::kMild && dice_.Chance(0.4)) {
    actions_.insert(actions_.end(), dice_.OneOf({2, 8}), &Workload::OvertakeLoads);
    testbed.cluster.archive.stall_chance = dice_.OneOf({0.05, 0.2});
  }
  if (severity != Severity::kMild &&
      std::ranges::any_of(witness_.arrays, &ArrayModel::takes_files)) {
    actions_.insert(actions_.end(), dice_.OneOf({0, 1, 3}), &Workload::SpoilSources);
    testbed.sources.conditions.lost_reply_chance = dice_.OneOf({0.0, 0.05});
  }
  if (dice_.Chance(kLayoutsChance)) {
    actions_.insert(actions_.end(), 3, &Workload::ChangeLayouts);
    actions_.insert(actions_.end(), dice_.OneOf({6, 30}), &Workload::ReadSeries);
  }
  processes_.resize(dice_.Between(2, 4));
  for (std::size_t i = 0; i < processes_.size(); ++i) Restart(i);
  tasks_.Spawn(KeepBursting());
  if (severity != Severity::kReckless) tasks_.Spawn(Ration(testbed));
}

Workload::~Workload() {
  for (Process* process : processes_) process->Kill();
  testbed_.cluster.archive.stall_chance = 0;
  testbed_.sources.conditions = {};
  testbed_.sources.Restore();
}

void Workload::Restart(std::size_t index) {
  Process*& process = processes_[index];
  if (process != nullptr && process->alive()) return;
  process = &testbed_.cluster.StartProcess(fmt::format("c{}", index + 1));
  process->Spawn(RunClient());
}

Task<> Workload::KeepBursting() {
  for (;; Burst()) co_await Sleep(dice_.Between(kBurstGap));
}

Task<> Workload::RunClient() {
  Client client(
      Process::Current(), std::make_shared<ClusterView>(testbed_.cluster.seeds()),
      {.timeout = severity_ == Severity::kMild ? 30s : dice_.OneOf<Duration>({300ms, 2s, 5s, 30s}),
       .message_bytes = dice_.OneOf<std::int64_t>({256, 4 * kKiB, 4 * kMiB}),
       .name = Process::Current().host(),
       .priority = dice_.OneOf({Priority::kLow, Priority::kNormal, Priority::kHigh})});
  client.Spawn(RenewSnapshots(client));
  const auto process = std::make_shared<ProcessCommons>();
  process->client = &client;
  process->budget_bytes = dice_.OneOf<std::int64_t>({0, 2 * kKiB, kMiB, kMiB, kMiB});
  Scope workers;
  for (auto count = dice_.Between(1, 2); count > 0; --count)
    workers.Spawn(RunWorker(client, process));
  co_await workers.Join();
}

Task<> Workload::RunWorker(Client& client, std::shared_ptr<ProcessCommons> process) {
  Session session{client};
  while (session.handles.size() < witness_.arrays.size()) {
    auto handle = co_await witness_.Open(client, witness_.arrays[session.handles.size()]);
    if (handle.ok()) {
      handle->ahead = std::make_shared<ReadAhead>(handle->reader, ReadAhead::Kind::kGuessed,
                                                  std::make_unique<SimFetcher>(process));
      session.handles.push_back(*handle);
      if (!keeps_history_) (void)co_await KeepHistory(client, handle->array->spec.name, 0s);
    } else {
      co_await burst_.Wait();
    }
  }
  for (;; co_await burst_.Wait()) {
    for (auto left = dice_.Between(0, kMaxActionsPerBurst); left > 0; --left) {
      co_await Sleep(dice_.Between({0s, testbed_.world.network().conditions.latency.most}));
      co_await (this->*dice_.Pick(actions_))(session);
    }
  }
}

Box Workload::RandomBox(const ArrayModel& array) {
  // Now and then it reaches for a step that may be just arriving.
  const std::int64_t steps = array.known_length() + (dice_.Chance(0.05) ? 1 : 0);
  const bool small = dice_.Chance(small_box_chance_);
  Box box = array.Slab(0, std::min(steps, std::ssize(array.steps)));
  for (int dim = 0; dim < box.rank(); ++dim) {
    Range& range = box[dim];
    if (small || (dim == 0 && dice_.Chance(0.6))) {
      // The lesser of two draws, so that small boxes meet each other.
      range.start = dice_.Between(0, range.stop - 1);
      range.start = std::min(range.start, dice_.Between(0, range.stop - 1));
      range.stop = std::min(range.stop, range.start + dice_.Between(1, 2));
    } else if (dice_.Chance(0.6)) {
      range.start = dice_.Between(0, range.stop / 2);
      range.stop = dice_.Between(range.start + 1, range.stop);
    }
    if (dice_.Chance(0.15)) range.step = dice_.Between(2, 4);
  }
  return box;
}

Task<> Workload::Write(Session& session) {
  std::vector<Target> targets;
  for (int parts = dice_.OneOf({1, 1, 1, 2, 3}); parts > 0; --parts) {
    ArrayModel* array = dice_.Pick(session.handles).array;
    targets.push_back({array, RandomBox(*array)});
  }
  session.client.SetCombines(dice_.Chance(0.4));
  (void)co_await witness_.Write(session.client, std::move(targets), {}, DrawParts(dice_));
}

Task<> Workload::Read(Session& session) {
  const Handle& handle = dice_.Pick(session.handles);
  std::vector<Box> boxes(dice_.OneOf({1, 1, 1, 2, 3}));
  for (Box& box : boxes) box = RandomBox(*handle.array);
  (void)co_await witness_.Read(session.client, handle, std::move(boxes));
}

// The layouts have few chunks, so that all reads that span several of the array's prefer them.
Task<> Workload::ChangeLayouts(Session& session) {
  const Handle& handle = dice_.Pick(session.handles);
  const ArrayId array = handle.reader->array_id();
  const std::vector<LayoutInfo> layouts = handle.reader->array()->facts()->info.layouts;
  if (layouts.size() < 2 && dice_.Chance(layouts.empty() ? 1 : 0.1)) {
    std::vector<std::int64_t> chunks = handle.array->spec.shape;
    chunks.front() = dice_.OneOf({3, 4, 16});
    if (dice_.Chance(0.3)) chunks.back() = (chunks.back() + 1) / 2;
    (void)co_await AddLayout(session.client, array, chunks);
  } else if (dice_.Chance(0.1)) {
    (void)co_await RemoveLayout(session.client, array, dice_.Pick(layouts).chunks);
  }
  (void)co_await RefreshArray(session.client, array);
}

Task<> Workload::ReadSeries(Session& session) {
  const Handle& handle = dice_.Pick(session.handles);
  Box box = RandomBox(*handle.array);
  box[0] = {dice_.Chance(0.7) ? 0 : box[0].start,
            std::max(box[0].stop, handle.array->known_length())};
  box[1] = {0, handle.array->spec.shape[1]};
  if (SuitsSecondLayout(*handle.reader, box)) ++witness_.outcomes["read: suits a layout"];
  (void)co_await witness_.Read(session.client, handle, {box});
}

Task<> Workload::Sweep(Session& session) {
  return SweepThrough(session.client, dice_.Pick(session.handles));
}

// One region through all steps, either declared or left for the prefetcher to learn.
Task<> Workload::SweepThrough(Client& client, Handle handle) {
  const Box region = RandomBox(*handle.array);
  std::vector<Box> boxes(handle.array->known_length());
  for (std::int64_t step = 0; step < std::ssize(boxes); ++step) boxes[step] = AtStep(region, step);
  if (dice_.Chance(0.3)) std::ranges::reverse(boxes);

  ReadAhead stream(handle.reader, ReadAhead::Kind::kDeclared, FetcherFor(client));
  const bool declared = dice_.Chance(0.6) && stream.Declare(boxes, Now()).ok();
  const Duration pace = dice_.OneOf<Duration>({0s, 2ms, 100ms});
  for (const Box& box : boxes) {
    Task<Status> read = declared ? witness_.Next(client, handle, stream, box)
                                 : witness_.Read(client, handle, {box});
    if (!(co_await read).ok()) break;
    co_await Sleep(pace);
  }
}

// The same box again and again, or uneven parts of it, so that it is held early while others write.
Task<> Workload::Poll(Session& session) {
  const Handle& handle = dice_.Pick(session.handles);
  const Box box = RandomBox(*handle.array);
  const Duration pace = dice_.OneOf<Duration>({1ms, 30ms, 300ms});
  const std::int64_t reads = dice_.Between(4, 20);
  for (auto left = reads; left > 0; --left) {
    Box part = box;
    Range& range = part[box.rank() - 1];
    if (reads % 3 == 0)
      range.start += left * left % 7 % std::max<std::int64_t>(range.count(), 1) * range.step;
    if (!(co_await witness_.Read(session.client, handle, {part})).ok()) break;
    co_await Sleep(dice_.Between({0s, pace}));
  }
}

// A few boxes in no order, so that they or their chunks are kept while others write.
Task<> Workload::Revisit(Session& session) {
  const Handle& handle = dice_.Pick(session.handles);
  std::vector<Box> boxes(dice_.Between(2, 6));
  for (Box& box : boxes) box = RandomBox(*handle.array);
  const Duration pace = dice_.OneOf<Duration>({1ms, 30ms, 300ms});
  for (auto left = dice_.Between(8, 24); left > 0; --left) {
    if (!(co_await witness_.Read(session.client, handle, {dice_.Pick(boxes)})).ok()) break;
    co_await Sleep(dice_.Between({0s, pace}));
  }
}

// All clients poll one region of the newest step, so that helper nodes come to serve it.
Task<> Workload::Hammer(Session& session) {
  const Handle& handle = session.handles.front();
  for (auto left = dice_.Between(5, 25); left > 0; --left) {
    const Box box = AtStep(hot_region_, handle.array->known_length() - 1);
    if (dice_.Chance(0.2)) (void)co_await witness_.Write(session.client, {{handle.array, box}});
    if (!(co_await witness_.Read(session.client, handle, {box})).ok()) break;
    if (dice_.Chance(0.1)) co_await burst_.Wait();
  }
}

Task<> Workload::Append(Session& session) {
  ArrayModel& array = *dice_.Pick(session.handles).array;
  (void)co_await witness_.Append(session.client, array, DrawParts(dice_));
}

Task<> Workload::Follow(Session& session) {
  const Handle& handle = dice_.Pick(session.handles);
  ArrayModel& array = *handle.array;
  const std::int64_t step = array.known_length();
  if (step == std::ssize(array.steps)) co_return;
  if (!(co_await witness_.Await(session.client, array, step, 1s)).ok()) co_return;
  (void)co_await witness_.Read(session.client, handle, {AtStep(RandomBox(array), step)});
}

Task<> Workload::Drop(Session& session) {
  ArrayModel& array = *dice_.Pick(session.handles).array;
  const std::int64_t step = dice_.Between(0, array.known_length() - 1);
  // Most steps stay, so that most operations have something to work on.
  if (step % 4 == 2 || step == 3) (void)co_await witness_.Drop(session.client, array, step);
}

Task<> Workload::Browse(Client& client, ArrayModel& array, TakenSnapshot snapshot) {
  const auto handle = co_await witness_.Open(client, array, snapshot);
  if (!handle.ok()) co_return;
  if (dice_.Chance(0.3)) co_await SweepThrough(client, *handle);
  for (auto left = dice_.Between(1, 3); left > 0; --left) {
    (void)co_await witness_.Read(client, *handle, {RandomBox(*handle->array)});
    if (dice_.Chance(0.4)) co_await burst_.Wait();
  }
}

Task<> Workload::UseSnapshot(Session& session) {
  Client& client = session.client;
  const Result<TakenSnapshot> snapshot = co_await witness_.Snapshot(client);
  if (!snapshot.ok()) co_return;
  client.view().Hold(snapshot->info.name);
  co_await Browse(client, dice_.Pick(witness_.arrays), *snapshot);
  client.view().Unhold(snapshot->info.name);
  (void)co_await ReleaseSnapshot(client, snapshot->info);
}

Task<> Workload::UseLastingSnapshot(Session& session) {
  std::vector<TakenSnapshot>& kept = testbed_.lasting_snapshots;
  if (!kept.empty() && dice_.Chance(0.6)) {
    ArrayModel& array = dice_.Pick(witness_.arrays);
    co_await Browse(session.client, array, dice_.Pick(kept));
  } else if (kept.size() >= kMaxLastingSnapshots) {
    const auto doomed = kept.begin() + dice_.Between(0, std::ssize(kept) - 1);
    const SnapshotInfo info = doomed->info;
    kept.erase(doomed);
    (void)co_await ReleaseSnapshot(session.client, info);
  } else {
    const std::string name = fmt::format("kept-{}", ++names_made_);
    const Result<TakenSnapshot> snapshot = co_await witness_.Snapshot(session.client, name);
    if (snapshot.ok()) kept.push_back(*snapshot);
  }
}

// Cold reads of one cell, now and in two snapshots, while the log moves past their loads: the chunk
// is overwritten or dropped, a snapshot ends, and a new root forgets what they were after.
Task<> Workload::OvertakeLoads(Session& session) {
  Client& client = session.client;
  ArrayModel& array = NewScratchArray(session);
  if (!(co_await Commit(client, {.edits = {edit::CreateArray{array.spec}}})).ok()) co_return;
  const Result<Handle> present = co_await witness_.Open(client, array);
  if (!present.ok()) co_return;
  (void)co_await KeepHistory(client, array.spec.name, 0s);
  const Box cell{{1, 2}, {0, 1}};
  const Transaction remove{.edits = {edit::Remove{array.spec.name}}};
  std::vector handles{*present};
  std::vector<SnapshotInfo> snapshots;
  for (int i = 0; i < 2; ++i) {
    if (i == 0 || dice_.Chance(0.5)) (void)co_await witness_.Write(client, {{&array, cell}});
    const Result<TakenSnapshot> snapshot = co_await witness_.Snapshot(client);
    if (!snapshot.ok()) continue;
    snapshots.push_back(snapshot->info);
    if (const auto past = co_await witness_.Open(client, array, *snapshot); past.ok())
      handles.push_back(*past);
  }
  if (dice_.Chance(0.5)) (void)co_await witness_.Write(client, {{&array, cell}});
  co_await FlushBriefly(client);
  (void)co_await Evict(client, true);

  const auto read = [&](Duration delay) -> Task<> {
    co_await Sleep(delay);
    (void)co_await witness_.Read(client, dice_.Pick(handles), {cell});
  };
  Scope reads;
  for (int i = 0; i < 6; ++i) reads.Spawn(read(dice_.Between({0s, i < 4 ? 5ms : 1500ms})));
  co_await Sleep(dice_.Between({0s, 10ms}));
  if (!snapshots.empty() && dice_.Chance(0.7))
    (void)co_await ReleaseSnapshot(client, dice_.Pick(snapshots));
  if (dice_.Chance(0.6)) (void)co_await witness_.Write(client, {{&array, cell}});
  if (dice_.Chance(0.4)) (void)co_await witness_.Drop(client, array, 1);
  co_await FlushBriefly(client);
  co_await reads.Join();
  for (const Handle& handle : handles) (void)co_await witness_.Read(client, handle, {cell});
  for (const SnapshotInfo& snapshot : snapshots) (void)co_await ReleaseSnapshot(client, snapshot);
  (void)co_await Commit(client, remove);
}

// Reads may fail meanwhile, but must not lie, and writes on top must outlast it.
Task<> Workload::SpoilSources(Session& session) {
  SimSources& sources = testbed_.sources;
  sources.Spoil();
  testbed_.world.After(dice_.Between({10ms, 3s}), [&sources] { sources.Restore(); });
  (void)co_await Evict(session.client, dice_.Chance(0.7));
  for (auto left = dice_.Between(1, 4); left > 0; --left) co_await Read(session);
}

Task<> Workload::FlushBriefly(Client& client) {
  pb::AdminRequest request;
  request.set_flush(true);
  for (int tries = 0; tries < 40; ++tries, co_await Sleep(25ms)) {
    const Result<AdminProgress> progress = co_await Administer(client, request);
    if (!progress.ok() || progress->done) break;
  }
}

Task<> Workload::Undo(Session& session) {
  Client& client = session.client;
  const auto flush = [&client] { return FlushBriefly(client); };
  const std::uint64_t number = dice_.Bits();
  co_await ChangeAndUndo(testbed_, client, fmt::format("undone-{:x}", number), /*moves=*/12, flush);
  if (number % 2 == 0)
    co_await AppendAndRestart(testbed_, client, fmt::format("rerun-{:x}", number), 12, flush);
}

ArrayModel& Workload::NewScratchArray(Session& session) {
  std::string name = std::exchange(session.free_name, {});
  if (name.empty()) name = fmt::format("scratch-{}", ++names_made_);
  return witness_.AddScratchArray(
      {.name = name, .shape = {2, 5}, .chunks = {1, 3}, .dims = {name + "-t", name + "-x"}}, 64);
}

// An array's whole life. It grows within its edge chunks, lives on in a snapshot when it is
// removed, and passes its name to the next one.
Task<> Workload::UseScratchArray(Session& session) {
  Client& client = session.client;
  ArrayModel& array = NewScratchArray(session);
  const std::string name = array.spec.name;
  ArraySpec narrow = array.spec;
  narrow.shape[1] = dice_.Between(1, 4);
  const Transaction create{.edits = {edit::CreateArray{narrow}}};
  if (!(co_await Commit(client, create)).ok()) co_return;
  const Result<Handle> handle = co_await witness_.Open(client, array);
  if (!handle.ok()) co_return;
  (void)co_await witness_.Write(client, {{&array, {{0, 2}, {0, narrow.shape[1]}}}});
  if (dice_.Chance(0.5)) co_await burst_.Wait();

  const Transaction widen{.edits = {edit::Resize{array.id, array.spec.shape}}};
  if (!(co_await Commit(client, widen)).ok()) co_return;
  (void)co_await witness_.Write(client, {{&array, RandomBox(array)}});
  (void)co_await witness_.Read(client, *handle, {array.Slab(0, 2)});

  const Result<TakenSnapshot> snapshot = co_await witness_.Snapshot(client);
  const Transaction remove{.edits = {edit::Remove{name}}};
  if ((co_await Commit(client, remove)).ok()) session.free_name = name;
  if (!snapshot.ok()) co_return;
  co_await burst_.Wait();
  co_await Browse(client, array, *snapshot);
  (void)co_await ReleaseSnapshot(client, snapshot->info);
}

}  // namespace upwell::sim
