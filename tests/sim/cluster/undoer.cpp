#include "sim/cluster/undoer.h"

#include <fmt/ranges.h>

#include <map>
#include <set>

#include "client/catalog/admin.h"
#include "client/catalog/history.h"
#include "client/catalog/layouts.h"
#include "client/cluster/metadata.h"
#include "client/history/revert.h"
#include "client/read/read.h"
#include "client/write/write.h"

namespace upwell::sim {
namespace {

struct PlainArray {
  bool exists = true;
  std::vector<std::int64_t> shape{2, 4};
  std::set<std::int64_t> dropped = {};
  std::map<std::pair<std::int64_t, std::int64_t>, char> cells = {};

  bool Admits(const Box& box) const {
    return exists && box[0].stop <= shape[0] && box[1].stop <= shape[1] &&
           dropped.lower_bound(box[0].start) == dropped.lower_bound(box[0].stop);
  }

  std::string Cells(const Box& box) const {
    std::string text;
    for (std::int64_t step = box[0].start; step < box[0].stop; ++step) {
      for (std::int64_t x = box[1].start; x < box[1].stop; ++x)
        text += cells.contains({step, x}) ? cells.at({step, x}) : '.';
    }
    return text;
  }
};

class Undoer {
 public:
  Undoer(Testbed& testbed, Client& client, std::string name)
      : witness_(testbed.witness),
        dice_(testbed.world.dice()),
        client_(client),
        name_(std::move(name)) {}

  Task<Status> Run(int moves, const std::function<Task<>()>& flush) {
    UPWELL_CO_LET(has_history, co_await HasLevel(client_, Level::kRelease05));
    if (!has_history) co_return Status(Code::kNotFound, "");
    const PlainArray first;
    const ArraySpec spec{.name = name_,
                         .shape = first.shape,
                         .dtype = "S1",
                         .chunks = {dice_.Between(1, 3), dice_.Between(2, 3)},
                         .fill_value = "."};
    const Transaction create{.edits = {edit::CreateArray{spec}}};
    UPWELL_CO_TRY(co_await Become(first, Commit(client_, create)));
    UPWELL_CO_LET(reader, co_await OpenArray(client_, name_));
    reader_ = reader;
    Trace("{} has chunks of {}", name_, spec.chunks);
    for (Scope watching; moves > 0; --moves) {
      move_began_ = witness_.Tick();
      if (watching.size() == 0) watching.Spawn(Watch());
      UPWELL_CO_TRY(co_await Move());
      if (dice_.Chance(0.3)) co_await flush();
      if (dice_.Chance(0.1)) UPWELL_CO_TRY(co_await Evict(client_, dice_.Chance(0.5)));
      if (dice_.Chance(0.5)) UPWELL_CO_TRY(co_await Compare(states_.back(), std::nullopt));
    }
    co_return co_await Compare(states_.back(), std::nullopt);
  }

  std::int64_t move_began() const { return move_began_; }

 private:
  Task<Status> Become(PlainArray next, Task<Result<Version>> commit) {
    states_.push_back(std::move(next));
    UPWELL_CO_LET(version, co_await commit);
    versions_.push_back(version);
    const PlainArray& now = states_.back();
    Trace("{} at v{}: {}, {} wide, without {}", name_, Raw(version),
          now.exists ? now.Cells({{0, now.shape[0]}, {0, now.shape[1]}}) : "gone", now.shape[1],
          now.dropped);
    co_return Status();
  }

  Box SomeBox(const PlainArray& array) {
    Box box;
    for (const std::int64_t extent : array.shape) {
      const std::int64_t start = dice_.Chance(0.4) ? 0 : dice_.Between(0, extent - 1);
      box.push_back({start, dice_.Chance(0.4) ? extent : dice_.Between(start + 1, extent)});
    }
    return box;
  }

  Task<Status> Move() {
    PlainArray next = states_.back();
    const std::int64_t kind = dice_.Between(0, 15);
    if (!next.exists || kind < 4) co_return co_await GoBack();
    const std::uint64_t id = Raw(reader_->array_id());
    Transaction change;
    std::string cells;
    if (kind == 4) {
      next.exists = false;
      change.edits.emplace_back(edit::Remove{name_});
    } else if (kind == 5) {
      const std::vector<std::int64_t> chunks{8, 8};
      const Status added = co_await AddLayout(client_, ArrayId{id}, chunks);
      co_return added.code() == Code::kAlreadyExists ? Status() : added;
    } else if (kind < 8) {
      const std::int64_t step = dice_.Between(0, next.shape[0] - 1);
      next.dropped.insert(step);
      change.edits.emplace_back(edit::Drop{id, step, step + 1});
    } else {
      if (kind < 11) {
        next.shape[kind == 8 ? 1 : 0] += dice_.Between(1, 2);
        change.edits.emplace_back(edit::Resize{id, next.shape});
      }
      const Box box = SomeBox(next);
      if (!next.Admits(box)) co_return Status();
      cells.assign(box.cell_count(), static_cast<char>('0' + states_.size() % 75));
      for (std::int64_t step = box[0].start; step < box[0].stop; ++step) {
        for (std::int64_t x = box[1].start; x < box[1].stop; ++x) next.cells[{step, x}] = cells[0];
      }
      change.writes.push_back({id, box, std::as_bytes(std::span(cells))});
    }
    co_return co_await Become(std::move(next), Commit(client_, change));
  }

  Task<Status> GoBack() {
    UPWELL_CO_LET(moments, co_await ListHistory(client_, name_));
    if (moments.empty()) co_return states_.back().exists ? Status() : Status(Code::kNotFound, "");
    const SnapshotInfo moment = (dice_.Chance(0.4) ? moments[0] : dice_.Pick(moments)).snapshot;
    const auto later = std::ranges::upper_bound(versions_, Version{moment.version});
    const PlainArray then = states_.at(later - versions_.begin() - 1);
    if (dice_.Chance(0.3)) UPWELL_CO_TRY(co_await Compare(then, moment));
    if (!then.exists && !states_.back().exists) co_return Status();
    UPWELL_CO_TRY(co_await Become(then, Revert(client_, name_, moment)));
    ++witness_.outcomes["reverts"];
    co_return Status();
  }

  void Expect(bool holds, const std::string& what) {
    if (!holds) witness_.Report("wrong history", fmt::format("{}: {}", name_, what));
  }

  Task<Status> Compare(PlainArray expected, std::optional<SnapshotInfo> moment) {
    const auto reader = co_await OpenArray(client_, name_, moment);
    if (!expected.exists && reader.code() == Code::kNotFound) co_return Status();
    Expect(moment || reader.code() != Code::kNotFound, "it is gone");
    UPWELL_CO_TRY(reader);
    Expect(expected.exists && (*reader)->array()->facts()->info.spec.shape == expected.shape,
           "its shape");
    std::vector<Box> boxes{{{0, expected.shape[0]}, {0, expected.shape[1]}}};
    for (std::int64_t step = 0; step < expected.shape[0]; ++step)
      boxes.push_back({{step, step + 1}, {0, expected.shape[1]}});
    for (const Box& box : boxes) {
      const Result<std::string> cells = co_await ReadCells(**reader, box);
      if (cells.code() == Code::kDropped && !expected.Admits(box)) continue;
      UPWELL_CO_TRY(cells);
      Expect(expected.Admits(box) && *cells == expected.Cells(box),
             fmt::format("{} has {}, not {}", Describe(box), *cells, expected.Cells(box)));
    }
    co_return Status();
  }

  Task<Result<std::string>> ReadCells(Reader& reader, Box box) {
    std::string cells(box.cell_count(), '?');
    const auto out = std::as_writable_bytes(std::span(cells));
    Trace("{}: reads {}", name_, Describe(box));
    UPWELL_CO_TRY(co_await Read(client_, reader, std::span(&box, 1), out));
    co_return cells;
  }

  // Reads beside the moves must give one of the versions that were there meanwhile.
  Task<> Watch() {
    for (int reads = 0; reads < 3; ++reads) {
      co_await Sleep(dice_.Between({0s, 5ms}));
      const auto first = std::ssize(versions_) - 1;
      const Box box = SomeBox(states_.back());
      const Result<std::string> cells = co_await ReadCells(*reader_, box);
      if (!cells.ok()) continue;
      const auto had_them = [&](const PlainArray& state) {
        return state.Admits(box) && state.Cells(box) == *cells;
      };
      Expect(std::any_of(states_.begin() + first, states_.end(), had_them),
             fmt::format("{} never had {} during a read", Describe(box), *cells));
    }
  }

  Witness& witness_;
  Dice& dice_;
  Client& client_;
  const std::string name_;
  std::shared_ptr<Reader> reader_;
  std::vector<PlainArray> states_;  // The last may be on its way.
  std::vector<Version> versions_;   // At which each began.
  std::int64_t move_began_ = 0;
};

}  // namespace

Task<> ChangeAndUndo(Testbed& testbed, Client& client, std::string name, int moves,
                     std::function<Task<>()> flush) {
  Undoer undoer(testbed, client, name);
  const Status end = co_await undoer.Run(moves, flush);
  ++testbed.witness.outcomes[fmt::format("undoing: {}", CodeName(end.code()))];
  // A moment is not found once a full archive has had it make room.
  const std::set allowed{Code::kOk, Code::kUnavailable, Code::kOutcomeUnknown, Code::kNotFound};
  if (allowed.contains(end.code())) co_return;
  if (end.code() != Code::kDataLoss || !testbed.witness.ExcusesLoss(end, undoer.move_began()))
    testbed.witness.Report("wrong outcome", fmt::format("undoing {}: {}", name, end.message()));
}

}  // namespace upwell::sim
