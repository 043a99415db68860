#include "sim/cluster/witness.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>

#include <algorithm>

#include "client/catalog/snapshots.h"
#include "client/catalog/sources.h"
#include "client/cluster/metadata.h"
#include "client/read/read.h"
#include "client/read/reduce.h"
#include "client/write/write.h"
#include "sim/cluster/fetcher.h"
#include "sim/cluster/source_maker.h"
#include "sim/cluster/trace.h"

namespace upwell::sim {
namespace {

constexpr std::string_view kInParts = " in parts";

std::string Label(std::string_view verb, const Handle& handle, const std::vector<Box>& boxes) {
  std::string label = fmt::format("{} {}", verb, handle.array->spec.name);
  for (const Box& box : boxes) label += Describe(box);
  if (handle.snapshot) label += fmt::format(" in snapshot #{}", *handle.snapshot);
  return label;
}

// A maximum along dimensions of one cell is the cells themselves, so the history can judge it.
Task<Result<ReadInfo>> ReadByReducing(Client& client, Reader& reader, const Box& box,
                                      std::span<std::byte> cells) {
  const std::int64_t size = reader.layout().cell_bytes();
  const std::vector<double> weights(box[0].count(), 2);
  Reduction reduction{.statistic = Statistic::kMax,
                      .weights = weights,
                      .weight_dims = {0},
                      .fill_is_missing = false,
                      .dtype = fmt::format("uint{}", 8 * size)};
  for (int dim = 0; dim < box.rank(); ++dim) {
    if (box[dim].count() == 1) reduction.over.push_back(dim);
  }
  const auto reduced = co_await Reduce(client, reader, box, reduction);
  UPWELL_CO_TRY(reduced);
  for (std::size_t i = 0; i < reduced->integers.size(); ++i)
    std::memcpy(&cells[i * size], &reduced->integers[i], size);
  co_return ReadInfo{};
}

Task<Result<ReadInfo>> ReadAsPoints(Client& client, Reader& reader, const Box& box,
                                    std::span<std::byte> cells) {
  std::vector<Box> points{box};
  for (int dim = 0; dim < std::min(2, box.rank()); ++dim) {
    for (Box point : std::exchange(points, {})) {
      for (std::int64_t at = box[dim].start; at < box[dim].stop; at += box[dim].step) {
        point[dim] = {at, at + 1};
        points.push_back(point);
      }
    }
  }
  co_return co_await upwell::Read(client, reader, points, cells);
}

// Whether the nodes add up a snapshot's cells to what was read of them. They may also fail.
Task<bool> SumAgrees(Client& client, Reader& reader, const Box& box,
                     std::span<const std::byte> cells) {
  const std::int64_t size = reader.layout().cell_bytes();
  Reduction reduction{.statistic = Statistic::kSum,
                      .fill_is_missing = false,
                      .dtype = fmt::format("uint{}", 8 * size)};
  for (int dim = 0; dim < box.rank(); ++dim) reduction.over.push_back(dim);
  const auto reduced = co_await Reduce(client, reader, box, reduction);
  if (!reduced.ok()) co_return true;
  std::uint64_t sum = 0;
  for (std::size_t at = 0; at < cells.size(); at += size) {
    std::uint64_t cell = 0;
    std::memcpy(&cell, &cells[at], size);
    sum += cell;
  }
  co_return sum == static_cast<std::uint64_t>(reduced->integers.front());
}

// Some reads go as reductions or as gathers, which keep the same promises.
Task<Result<ReadInfo>> ReadSomehow(Client& client, Reader& reader, std::span<const Box> boxes,
                                   std::span<std::byte> cells, std::size_t turn) {
  if (boxes.size() == 1 && !cells.empty()) {
    const auto size = static_cast<std::size_t>(reader.layout().cell_bytes());
    if (turn % 8 == 0 && size <= 8 && std::has_single_bit(size))
      return ReadByReducing(client, reader, boxes.front(), cells);
    if (turn % 8 == 1 && boxes.front()[0].count() == 1)
      return ReadAsPoints(client, reader, boxes.front(), cells);
  }
  return upwell::Read(client, reader, boxes, cells);
}

}  // namespace

ArrayModel& Witness::AddArray(ArraySpec spec, std::size_t cell_bytes, std::int64_t max_steps) {
  next_cell_ = arrays.emplace_back(std::move(spec), cell_bytes, max_steps, next_cell_).end_cell();
  return arrays.back();
}

ArrayModel& Witness::AddScratchArray(ArraySpec spec, std::size_t cell_bytes) {
  const std::int64_t steps = spec.shape.front();
  next_cell_ =
      scratch_arrays_.emplace_back(std::move(spec), cell_bytes, steps, next_cell_).end_cell();
  return scratch_arrays_.back();
}

std::vector<std::byte> Witness::MakeValues(OperationId id, const Target& target) {
  const std::size_t size = target.array->cell_bytes;
  std::vector<std::byte> values(target.box.cell_count() * size);
  std::size_t at = 0;
  for (const Cell cell : target.array->CellsOf(target.box)) {
    EncodeCell({cell, id}, std::span(values).subspan(at++ * size, size));
    history_[id].written.push_back(cell);
  }
  return values;
}

void Witness::MakeFiles(ArrayModel& array) {
  Dice& dice = world_.dice();
  const OperationId id = Begin("the files of " + array.spec.name);
  for (Range steps; steps.stop < array.spec.shape[0];) {
    steps = {steps.stop, dice.Between(steps.stop + 1, array.spec.shape[0])};
    const auto values = MakeValues(id, {&array, array.Slab(steps.start, steps.stop)});
    const MadeSource made = MakeSource(sources_, dice, fmt::format("{}-{}", id, steps.start), array,
                                       steps, values, /*absent_chance=*/0.15);
    array.parts.push_back(made.part);
    for (const Box& box : made.absent) {
      for (const Cell cell : array.CellsOf(box)) std::erase(history_[id].written, cell);
    }
  }
  history_[id].ended = ++clock_;
  array.spec.attached = true;
}

// A file at a time, in a race with the other clients.
Task<Status> Witness::AttachFiles(Client& client, const ArrayModel& array, Reader& reader) {
  for (;;) {
    const SourceInfo source = reader.array()->facts()->info.source.value();
    if (source.complete) break;
    const std::span next(std::ranges::find(array.parts, source.stop, &SourcePart::start), 1);
    const auto edit = co_await PrepareSource(client, reader.array_id(), 0, next);
    Status status = edit.status();
    if (edit.ok()) status = (co_await Commit(client, {.edits = {*edit}})).status();
    if (status.code() != Code::kShapeChanged) UPWELL_CO_TRY(status);
    UPWELL_CO_TRY(co_await RefreshArray(client, reader.array_id()));
  }
  for (const SourcePart& part : array.parts) sources_.attached.insert(part.path);
  co_return Status();
}

Task<Status> Witness::AttachStep(Client& client, OperationId id, const Target& target,
                                 Transaction& transaction) {
  const MadeSource made = MakeSource(sources_, world_.dice(), fmt::to_string(id), *target.array,
                                     target.box[0], transaction.writes.front().cells, 0);
  const MonotonicTime began = Now();
  const auto edit = co_await PrepareSource(client, ArrayId{target.array->id}, 0, {&made.part, 1});
  start_times_[id] += Now() - began;  // It may wait for the source's clock.
  UPWELL_CO_TRY(edit);
  sources_.attached.insert(made.part.path);
  transaction.edits.insert(transaction.edits.begin() + 1, *edit);
  if (edit->start == made.part.start) transaction.writes.clear();
  co_return Status();
}

Task<Result<Handle>> Witness::Open(Client& client, ArrayModel& array,
                                   std::optional<TakenSnapshot> snapshot) {
  Handle handle{&array};
  std::optional<SnapshotInfo> info;
  if (snapshot) {
    handle.snapshot = snapshot->operation;
    info = snapshot->info;
  } else if (array.id == 0) {
    const Transaction create{.edits = {edit::CreateArray{array.spec}}};
    const Result<Version> created = co_await Commit(client, create);
    if (!created.ok() && created.code() != Code::kAlreadyExists) co_return created.status();
  }
  const bool known = array.id != 0 && !snapshot;
  auto reader = co_await OpenArray(client, array.spec.name, info);
  if (known && reader.code() == Code::kNotFound) Report("lost array", reader.status().message());
  UPWELL_CO_TRY(reader);
  handle.reader = *reader;
  const std::uint64_t id = Raw(handle.reader->array_id());
  if (array.id != 0 && array.id != id) Report("lost array", array.spec.name + " changed its id");
  array.id = id;
  if (array.spec.attached && !snapshot)
    UPWELL_CO_TRY(co_await AttachFiles(client, array, **reader));
  co_return handle;
}

Task<Status> Witness::Write(Client& client, std::vector<Target> targets, std::vector<Edit> edits,
                            std::optional<InParts> parts, bool from_file) {
  std::string label = edits.empty() ? "write" : "append";
  for (const auto& [array, box] : targets) label += " " + array->spec.name + Describe(box);
  if (parts) label += kInParts;
  if (from_file) label += " from a file";
  const OperationId id = Begin(std::move(label));

  Transaction transaction{.edits = std::move(edits)};
  std::deque<std::vector<std::byte>> buffers;
  for (const Target& target : targets) {
    transaction.writes.push_back(
        {target.array->id, target.box, buffers.emplace_back(MakeValues(id, target))});
  }

  bool in_doubt = false;
  absl::Cleanup if_cancelled = [&] { history_[id].refused = !in_doubt; };
  Result<Version> version = Version{};
  if (from_file) {
    const Status attached = co_await AttachStep(client, id, targets.front(), transaction);
    if (!attached.ok()) version = attached;
  }
  const bool staged = !transaction.writes.empty();
  const bool collective = parts && parts->collective && transaction.edits.empty();
  if (collective) {
    in_doubt = true;
    version = co_await CommitTogether(client, id, transaction, parts->pause);
    start_times_[id] += parts->pause;
  } else if (parts) {
    const Status prepared = co_await PrepareParts(client, transaction, parts->pause);
    if (!prepared.ok()) version = prepared;
    start_times_[id] += parts->pause;  // That wait was not the cluster's.
  }
  if (version.ok() && !collective) version = co_await Commit(client, transaction, &in_doubt);
  std::move(if_cancelled).Cancel();
  End(id, parts ? "parts" : transaction.edits.empty() ? "write" : "append", version.status());
  if (version.ok()) {
    Trace("#{} is v{}", id, Raw(*version));
    Announce(targets.front());
  }
  JudgeWrite(id, targets, version.status(), staged);
  if (version.ok() && parts && parts->try_again && !transaction.tickets.empty()) {
    co_await CommitAgain(client, id, transaction.tickets.back(), parts->pause);
  }
  co_return version.status();
}

// The history has one write, which begins here and may show only after its last part is staged. So
// a reader that sees some parts without the others, or the parts of a refused commit, is caught.
Task<Status> Witness::PrepareParts(Client& client, Transaction& transaction, Duration pause) {
  for (const BoxWrite& write : std::exchange(transaction.writes, {})) {
    const Transaction part{.writes = {write}};
    auto ticket = co_await Prepare(client, part);
    UPWELL_CO_TRY(ticket);
    transaction.tickets.push_back(*std::move(ticket));
  }
  co_await Sleep(pause);
  co_return Status();
}

// One rank's success speaks for all of them, and so does one rank's plain failure.
Task<Result<Version>> Witness::CommitTogether(Client& client, OperationId id,
                                              const Transaction& whole, Duration pause) {
  const int ranks = static_cast<int>(whole.writes.size()) + 1;
  const auto run = [&](int rank) -> Task<Result<Version>> {
    Transaction part{.share = RankPart{.key = std::to_string(id), .rank = rank, .ranks = ranks}};
    if (rank < ranks - 1) part.writes = {whole.writes[rank]};
    if (rank == ranks - 2) co_await Sleep(pause);
    co_return co_await Commit(client, part);
  };
  std::vector<Task<Result<Version>>> commits;
  for (int rank = 0; rank < ranks; ++rank) commits.push_back(run(rank));
  Result<Version> outcome = Status(Code::kOutcomeUnknown, "no rank knows");
  for (const Result<Version>& own : co_await WhenAll(std::move(commits))) {
    if (own.code() == Code::kOutcomeUnknown) continue;
    if (outcome.code() != Code::kOutcomeUnknown && outcome.ok() != own.ok()) {
      Report("ranks disagree",
             fmt::format("#{}: {}{}", id, outcome.status().message(), own.status().message()));
    }
    // A rank that fails by itself has the cause, and the others only hear that it gave up.
    if (outcome.code() == Code::kOutcomeUnknown || own.code() != Code::kUnavailable) outcome = own;
  }
  ++outcomes[fmt::format("collective {}", CodeName(outcome.code()))];
  co_return outcome;
}

Task<> Witness::CommitAgain(Client& client, OperationId id, std::string ticket, Duration pause) {
  co_await Sleep(pause);
  const Transaction again{.tickets = {std::move(ticket)}};
  const Result<Version> version = co_await Commit(client, again);
  ++outcomes[fmt::format("reuse {}", CodeName(version.code()))];
  if (version.ok()) Report("double commit", fmt::format("a ticket of #{} committed twice", id));
}

void Witness::JudgeWrite(OperationId id, const std::vector<Target>& targets, const Status& status,
                         bool staged) {
  Operation& write = history_[id];
  const auto allows = [&](const Target& target) {
    return target.array->Allows(status.code(), write, {target.box});
  };
  bool allowed = false;
  switch (status.code()) {
    case Code::kOk:
      allowed = std::ranges::all_of(targets, allows);
      for (const Cell cell : write.written) {
        if (const int count = copies.Count({cell, id}); staged && count < 2) {
          Report("not durable", fmt::format("#{} ({}) was acknowledged with cell {} on {} disks",
                                            id, write.label, cell, count));
        }
      }
      break;
    case Code::kOutcomeUnknown:
      write.ended = Operation::kOpen;
      return;
    case Code::kDropped:
    case Code::kOutOfRange:
      allowed = std::ranges::any_of(targets, allows);
      break;
    case Code::kTimedOut:  // A ticket went stale.
      allowed = write.label.ends_with(kInParts);
      break;
    case Code::kInvalidArgument:  // A part lay past the end, and another commit added that step.
      allowed = write.label.ends_with(kInParts) &&
                absl::StrContains(status.message(), "given that step by another commit") &&
                std::ranges::any_of(targets, [&](const Target& target) {
                  return target.array->Allows(Code::kOutOfRange, write, {target.box});
                });
      break;
    case Code::kShapeChanged:
      allowed = write.label.starts_with("append");
      break;
    default:  // The smallest disks cannot take the largest writes.
      allowed = status.code() == Code::kUnavailable || status.code() == Code::kLimitExceeded;
  }
  write.refused = !status.ok();
  if (!allowed) {
    Report("wrong outcome", fmt::format("#{} ({}): {} {}", id, write.label, CodeName(status.code()),
                                        status.message()));
  }
}

Task<Status> Witness::Append(Client& client, ArrayModel& array, std::optional<InParts> parts) {
  const std::int64_t known_length = array.known_length();
  const auto refreshed = co_await RefreshArray(client, ArrayId{array.id});
  UPWELL_CO_TRY(refreshed);
  const ArrayInfo info = (*refreshed)->facts()->info;
  const std::int64_t step = info.spec.shape[0];
  if (step < known_length) {
    Report("stale shape",
           fmt::format("{} has {} steps, not {}", array.spec.name, known_length, step));
  }
  if (step >= std::ssize(array.steps)) co_return Status();

  std::vector<std::int64_t> shape = info.spec.shape;
  ++shape[0];
  std::vector<Edit> edits{edit::ExpectShape{array.id, info.shape_version},
                          edit::Resize{array.id, shape}, edit::Publish{array.id, step}};
  std::vector<Target> targets{{&array, array.Slab(step, step + 1)}};
  const bool from_file = array.takes_files && !parts && world_.dice().Chance(0.7);
  UPWELL_CO_TRY(co_await Write(client, std::move(targets), std::move(edits), parts, from_file));
  if (std::exchange(array.steps[step].append_acknowledged, true)) {
    Report("double append", fmt::format("step {} of {}", step, array.spec.name));
  }
  array.NoteLength(step + 1, ++clock_);
  co_return Status();
}

Task<Status> Witness::Drop(Client& client, ArrayModel& array, std::int64_t step) {
  ArrayModel::Step& facts = array.steps[step];
  const OperationId id = Begin(fmt::format("drop {}[{}]", array.spec.name, step));
  facts.drop_began = std::min(facts.drop_began, clock_);
  const Transaction drop{.edits = {edit::Drop{array.id, step, step + 1}}};
  const Result<Version> version = co_await Commit(client, drop);
  End(id, "drop", version.status());
  UPWELL_CO_TRY(version);
  facts.drop_acknowledged = std::min(facts.drop_acknowledged, clock_);
  Announce({&array, array.Slab(step, step + 1)});
  co_return Status();
}

Task<Status> Witness::Await(Client& client, ArrayModel& array, std::int64_t step,
                            Duration patience) {
  const OperationId id = Begin(fmt::format("wait for {}[{}]", array.spec.name, step));
  const Status status = co_await AwaitStep(client, ArrayId{array.id}, step, Now() + patience);
  End(id, "wait", status);
  if (status.code() == Code::kNotFound) Report("lost array", status.message());
  if (status.ok()) array.NoteLength(step + 1, clock_);
  co_return status;
}

Task<Status> Witness::Read(Client& client, Handle handle, std::vector<Box> boxes) {
  const OperationId id = Begin(Label("read", handle, boxes));
  std::size_t cell_count = 0;
  for (const Box& box : boxes) cell_count += box.cell_count();
  std::vector<std::byte> cells(cell_count * handle.array->cell_bytes);
  Task<Result<ReadInfo>> reading =
      handle.ahead && boxes.size() == 1 ? ReadGuessing(client, *handle.ahead, boxes.front(), cells)
      : projects_reads                  ? ReadSomehow(client, *handle.reader, boxes, cells, id)
                                        : upwell::Read(client, *handle.reader, boxes, cells);
  const Result<ReadInfo> read = co_await reading;
  if (read.ok() && read->already_there) ++outcomes["read: already there"];
  End(id, handle.snapshot ? "snapshot read" : "read", read.status());
  if (read.ok()) ++outcomes[fmt::format("reads from tier {}", read->tier)];
  JudgeRead(id, handle, boxes, read.status(), cells.data());
  if (projects_reads && read.ok() && handle.snapshot && boxes.size() == 1 &&
      !co_await SumAgrees(client, *handle.reader, boxes.front(), cells)) {
    Report("wrong sum", fmt::format("#{}", id));
  }
  co_return read.status();
}

Task<Status> Witness::Next(Client& client, Handle handle, ReadAhead& stream, Box box) {
  const OperationId id = Begin(Label("stream", handle, {box}));
  const Result<StreamBlock> block = co_await ReadNext(client, stream);
  if (block.ok() && block->info.already_there) ++outcomes["stream: already there"];
  End(id, handle.snapshot ? "snapshot stream" : "stream", block.status());
  JudgeRead(id, handle, {box}, block.status(), block.ok() ? block->cells.get() : nullptr);
  co_return block.status();
}

bool Witness::ExcusesLoss(const Status& failure, std::int64_t began) const {
  // An index that is rebuilt without a pack cannot name it.
  const bool names_none = absl::StrContains(failure.message(), "with part of its index");
  const auto explains = [&](const auto& object) {
    const auto& [name, until] = object;
    return until > began && (names_none || absl::StrContains(failure.message(), name));
  };
  return data_may_seem_lost || std::ranges::any_of(sick_until, explains);
}

void Witness::JudgeRead(OperationId id, const Handle& handle, const std::vector<Box>& boxes,
                        const Status& status, const std::byte* cells) {
  const ArrayModel& array = *handle.array;
  Operation& moment = history_[handle.snapshot.value_or(id)];
  const std::string name = fmt::format("#{} ({})", id, history_[id].label);
  const Code code = status.code();
  const bool is_answer = status.ok() || code == Code::kDropped || code == Code::kOutOfRange;
  const bool is_refusal = code == Code::kUnavailable ||
                          (code == Code::kDataLoss && ExcusesLoss(status, history_[id].began)) ||
                          (code == Code::kDataLoss && array.takes_files && sources_.ever_spoiled) ||
                          (code == Code::kNotFound && handle.snapshot);
  if (is_answer ? !array.Allows(code, moment, boxes) : !is_refusal) {
    Report("wrong outcome", fmt::format("{}: {} {}", name, CodeName(code), status.message()));
  }
  if (!status.ok()) return;

  for (const Box& box : boxes) {
    for (const Cell cell : array.CellsOf(box)) {
      const std::optional<OperationId> write = DecodeCell(cell, {cells, array.cell_bytes});
      cells += array.cell_bytes;
      if (!write)
        return Report("never written", fmt::format("{} got noise in cell {}", name, cell));
      if (*write == kFillValue && array.IsAppended(cell)) {
        return Report("torn", fmt::format("{} saw a new step without its cell {}", name, cell));
      }
      moment.seen.push_back({cell, *write});
    }
  }
}

Task<Result<TakenSnapshot>> Witness::Snapshot(Client& client, std::string name) {
  const OperationId id = Begin("snapshot " + name);
  const Result<SnapshotInfo> info = co_await TakeSnapshot(client, ArrayId{}, {}, std::move(name));
  End(id, "snapshot", info.status());
  UPWELL_CO_TRY(info);
  Trace("#{} is v{}", id, info->version);
  co_return TakenSnapshot{*info, id};
}

OperationId Witness::ImplySnapshot(std::int64_t since) {
  const OperationId id = Begin("the recovery point");
  history_[id].began = since;
  End(id, "recovery", {});
  return id;
}

void Witness::RollBackTo(OperationId snapshot) {
  reported_ = Verdict();
  const std::vector<Sighting> kept = std::move(history_[snapshot].seen);
  for (Operation& operation : history_) operation = {.label = operation.label, .ended = clock_};
  for (const auto [cell, write] : kept) {
    if (write != kFillValue) history_.at(write).written.push_back(cell);
  }
}

// A client that is frozen does not wait for the cluster.
Duration Witness::TimeAwake() const { return world_.now() - Process::Current().frozen_time(); }

OperationId Witness::Begin(std::string label) {
  const auto id = static_cast<OperationId>(history_.size());
  Trace("#{} begins: {}", id, label);
  history_.push_back({.label = std::move(label), .began = ++clock_});
  start_times_.push_back(TimeAwake());
  return id;
}

void Witness::End(OperationId id, std::string_view kind, const Status& status) {
  Trace("#{} ends: {} {}", id, CodeName(status.code()), status.message());
  history_[id].ended = ++clock_;
  ++outcomes[fmt::format("{}: {}", kind, CodeName(status.code()))];
  if (!longest_waits || kind == "wait" || Process::Current().host().starts_with('n')) return;
  const Duration waited = TimeAwake() - start_times_[id];
  const bool reads = kind.ends_with("read") || kind.ends_with("stream");
  const std::string name = fmt::format("#{} ({})", id, history_[id].label);
  if (waited > (reads ? longest_waits->read : longest_waits->change)) {
    Report("slow failover", fmt::format("{} took {:.2f} s", name, Seconds(waited)));
  } else if (status.code() == Code::kUnavailable || status.code() == Code::kOutcomeUnknown ||
             status.code() == Code::kDataLoss) {
    Report("needless failure", fmt::format("{}: {}", name, status.message()));
  }
}

void Witness::Announce(const Target& change) {
  if (change.array->first_cell >= arrays.back().end_cell()) return;
  last_acknowledged = change;
  acknowledged.NotifyAll();
}

void Witness::Report(std::string kind, std::string detail) {
  if (reported_) return;
  Trace("VIOLATION {}: {}", kind, detail);
  reported_ = {std::move(kind), std::move(detail)};
}

std::optional<Violation> Witness::Verdict() const {
  const std::optional<Violation> shown = CheckHistory(history_);
  return shown ? shown : reported_;
}

}  // namespace upwell::sim
