#include "sim/cluster/rerunner.h"

#include <fmt/ranges.h>

#include <array>
#include <ranges>

#include "client/catalog/admin.h"
#include "client/catalog/layouts.h"
#include "client/cluster/metadata.h"
#include "client/read/read.h"
#include "client/write/write.h"
#include "log/datasets/placing.h"

namespace upwell::sim {
namespace {

constexpr std::int64_t kStepWidth = 4;

struct PlainStep {
  std::int64_t time = 0;
  std::array<std::string, 2> cells = {"....", "...."};  // By variable.
  bool is_withdrawn = false;
  bool is_superseded = false;
  bool is_dropped = false;
};

class Rerunner {
 public:
  Rerunner(Testbed& testbed, Client& client, std::string name)
      : witness_(testbed.witness),
        dice_(testbed.world.dice()),
        client_(client),
        name_(std::move(name)),
        window_(dice_.Between(1, 4)) {}

  Task<Status> Run(int moves, const std::function<Task<>()>& flush) {
    UPWELL_CO_LET(renews, co_await HasLevel(client_, Level::kRelease07));
    if (!renews) co_return Status();
    for (const char* variable : {"/a", "/b"}) {
      const ArraySpec spec{.name = name_ + variable,
                           .shape = {0, kStepWidth},
                           .dtype = "S1",
                           .dims = {"time", "x"},
                           .chunks = {dice_.Between(1, 3), dice_.Between(2, 4)},
                           .fill_value = "."};
      const Transaction create{.edits = {edit::CreateArray{spec}}};
      UPWELL_CO_TRY(co_await Commit(client_, create));
      UPWELL_CO_LET(reader, co_await OpenArray(client_, spec.name));
      readers_.push_back(reader);
    }
    const Transaction retain{.edits = {edit::RetainGroup{name_, "time", window_}}};
    UPWELL_CO_TRY(co_await Commit(client_, retain));
    if (dice_.Chance(0.3)) {
      const std::vector<std::int64_t> chunks{8, 1};
      UPWELL_CO_TRY(co_await AddLayout(client_, readers_[0]->array_id(), chunks));
    }
    for (; moves > 0; --moves) {
      move_began_ = witness_.Tick();
      UPWELL_CO_TRY(co_await (!steps_.empty() && dice_.Chance(0.2) ? Restart() : Append()));
      if (dice_.Chance(0.3)) co_await flush();
      if (dice_.Chance(0.1)) UPWELL_CO_TRY(co_await Evict(client_, dice_.Chance(0.5)));
      if (moves == 1 || dice_.Chance(0.5)) UPWELL_CO_TRY(co_await Compare());
    }
    co_return Status();
  }

  std::int64_t move_began() const { return move_began_; }

 private:
  Task<Status> Restart() {
    next_ = dice_.Between(0, std::min(next_, std::ssize(steps_) - 1));
    while (next_ > 0 && steps_[next_ - 1].is_withdrawn) --next_;
    restarted_at_ = next_;
    const bool keeps = dice_.Chance(0.2);
    Trace("{}: restarts at step {}, keeping cells: {}", name_, next_, keeps);
    for (PlainStep& step : steps_ | std::views::drop(next_)) {
      step.is_withdrawn = true;
      step.is_superseded = !keeps;
    }
    co_return co_await Unpublish(keeps);
  }

  Task<Status> Unpublish(bool keeps) {
    Transaction change;
    for (const auto& reader : readers_)
      change.edits.emplace_back(edit::Unpublish{Raw(reader->array_id()), next_, keeps});
    co_return (co_await Commit(client_, change)).status();
  }

  Task<Status> WriteCell(std::size_t variable, std::int64_t at, std::int64_t x, char cell) {
    steps_[at].cells.at(variable)[x] = cell;
    const Transaction change{.writes = {{Raw(readers_[variable]->array_id()),
                                         {{at, at + 1}, {x, x + 1}},
                                         std::as_bytes(std::span(&cell, 1))}}};
    co_return (co_await Commit(client_, change)).status();
  }

  // A second unpublish may be a slow rank's, so it loses no cell. It may be a second crash, so the
  // step cannot be published until all of it is written again.
  Task<Status> CrashAgain(std::int64_t at) {
    ++witness_.outcomes["steps withdrawn twice"];
    steps_[at].cells = PlainStep().cells;
    for (std::size_t variable = 0; variable < readers_.size(); ++variable)
      UPWELL_CO_TRY(co_await WriteCell(variable, at, dice_.Between(0, kStepWidth - 1), '+'));
    UPWELL_CO_TRY(co_await Unpublish(/*keeps=*/false));
    for (std::size_t variable = 0; variable < readers_.size(); ++variable) {
      const std::int64_t first = dice_.Between(0, kStepWidth - 1);
      for (std::int64_t i = 0; i < kStepWidth; ++i) {
        if (i == kStepWidth - 1) {
          UPWELL_CO_TRY(co_await Compare());
          UPWELL_CO_TRY(co_await TryToPublishMixed(at, {}));
        }
        UPWELL_CO_TRY(co_await WriteCell(variable, at, (first + i) % kStepWidth, '-'));
      }
    }
    steps_[at].is_superseded = false;
    co_return Status();
  }

  Result<std::int64_t> Place(std::int64_t time) const {
    StepTable table{.length = std::ssize(steps_), .next = next_};
    LabelColumn& times = table.columns.emplace_back(LabelColumn{.holds_dates = true});
    times.given.emplace_back(static_cast<long double>(time));
    for (std::int64_t step = 0; step < table.length; ++step) {
      times.stored.emplace_back(static_cast<long double>(steps_[step].time));
      if (steps_[step].is_withdrawn) table.withdrawn.Add(step, step + 1);
    }
    return PlaceSteps(table, {.order_matters = true, .starts_forwards = true});
  }

  // Writes a part of each variable's step, and publishes it, at once or afterwards.
  Task<Status> Append() {
    const std::int64_t newest = next_ > 0 ? steps_[next_ - 1].time : 0;
    const std::int64_t time = newest + dice_.Between(1, 4);
    const Result<std::int64_t> place = Place(time);
    Expect(place.ok(), fmt::format("time {} has no place after {}", time, newest));
    UPWELL_CO_TRY(place);
    const std::int64_t at = *place;
    if (at == std::ssize(steps_)) steps_.emplace_back();
    PlainStep& step = steps_[at];
    if (step.is_dropped) ++witness_.outcomes["freed steps written again"];
    if (step.is_superseded && !step.is_dropped && dice_.Chance(0.3))
      UPWELL_CO_TRY(co_await TryToMix(at));
    if (step.is_superseded && !step.is_dropped && at == restarted_at_ && next_ == at &&
        dice_.Chance(0.3)) {
      UPWELL_CO_TRY(co_await CrashAgain(at));
    }
    // A variable may be left out unless it has cells that are superseded.
    const std::size_t written = step.is_superseded && !step.is_dropped ? 2 : dice_.Between(1, 2);
    const bool is_emptied = step.is_superseded || step.is_dropped;
    step = {.time = time, .cells = is_emptied ? PlainStep().cells : step.cells};
    next_ = std::max(next_, at + 1);
    for (std::int64_t old = 0; old < next_ - window_; ++old) steps_[old].is_dropped = true;

    const std::int64_t x = dice_.Between(0, kStepWidth - 1);
    const std::string cells(dice_.Between(1, kStepWidth - x),
                            static_cast<char>('0' + ++writes_ % 75));
    for (std::size_t variable = 0; variable < written; ++variable)
      step.cells.at(variable).replace(x, cells.size(), cells);
    Trace("{}: time {} takes step {}, with {}", name_, time, at, step.cells);
    Transaction change, publish;
    Transaction& last = dice_.Chance(0.5) ? change : publish;
    for (const auto& reader : readers_) {
      const std::uint64_t id = Raw(reader->array_id());
      change.edits.emplace_back(edit::Resize{id, {std::ssize(steps_), -1}});
      last.edits.emplace_back(edit::Publish{id, at});
    }
    if (&last == &publish && is_emptied) change.edits.clear();  // A plain write will do.
    for (const auto& reader : readers_ | std::views::take(written)) {
      change.writes.push_back({Raw(reader->array_id()),
                               {{at, at + 1}, {x, x + std::ssize(cells)}},
                               std::as_bytes(std::span(cells))});
    }
    UPWELL_CO_TRY(co_await Commit(client_, change));
    if (&last == &publish) UPWELL_CO_TRY(co_await Commit(client_, publish));
    co_return Status();
  }

  Task<Status> TryToMix(std::int64_t at) {
    const std::string cell = "!";
    const Transaction change{.writes = {{Raw(readers_[0]->array_id()),
                                         {{at, at + 1}, {0, 1}},
                                         std::as_bytes(std::span(cell))}}};
    co_return co_await TryToPublishMixed(at, change);
  }

  Task<Status> TryToPublishMixed(std::int64_t at, Transaction change) {
    for (const auto& reader : readers_)
      change.edits.emplace_back(edit::Publish{Raw(reader->array_id()), at});
    const Status status = (co_await Commit(client_, change)).status();
    Expect(!status.ok(), fmt::format("step {} was published with two runs' cells", at));
    co_return status.code() == Code::kInvalidArgument ? Status() : status;
  }

  Task<Status> Compare() {
    for (std::int64_t at = 0; at < std::ssize(steps_); ++at) {
      for (std::size_t variable = 0; variable < readers_.size(); ++variable) {
        const PlainStep& step = steps_[at];
        const Box box{{at, at + 1}, {0, kStepWidth}};
        std::string cells(kStepWidth, '?');
        const auto out = std::as_writable_bytes(std::span(cells));
        const auto read = co_await Read(client_, *readers_[variable], std::span(&box, 1), out);
        if (read.code() == Code::kDropped && step.is_dropped) continue;
        UPWELL_CO_TRY(read);
        Expect(!step.is_dropped && cells == step.cells.at(variable),
               fmt::format("step {} has {}, not {}", at, cells, step.cells.at(variable)));
      }
    }
    co_return Status();
  }

  void Expect(bool holds, const std::string& what) {
    if (!holds) witness_.Report("wrong restart", fmt::format("{}: {}", name_, what));
  }

  Witness& witness_;
  Dice& dice_;
  Client& client_;
  const std::string name_;
  const std::int64_t window_;
  std::vector<std::shared_ptr<Reader>> readers_;
  std::vector<PlainStep> steps_;
  std::int64_t next_ = 0;  // No later step is published.
  std::int64_t restarted_at_ = -1;
  int writes_ = 0;
  std::int64_t move_began_ = 0;
};

}  // namespace

Task<> AppendAndRestart(Testbed& testbed, Client& client, std::string name, int moves,
                        std::function<Task<>()> flush) {
  Rerunner rerunner(testbed, client, name);
  const Status end = co_await rerunner.Run(moves, flush);
  ++testbed.witness.outcomes[fmt::format("rerunning: {}", CodeName(end.code()))];
  if (end.ok() || end.code() == Code::kUnavailable || end.code() == Code::kOutcomeUnknown)
    co_return;
  if (end.code() != Code::kDataLoss || !testbed.witness.ExcusesLoss(end, rerunner.move_began()))
    testbed.witness.Report("wrong outcome", fmt::format("rerunning {}: {}", name, end.message()));
}

}  // namespace upwell::sim
