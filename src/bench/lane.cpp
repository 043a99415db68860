#include "bench/lane.h"

#include <algorithm>

#include "bench/values.h"

namespace upwell::bench {
namespace {

// Each failure may take the client library's whole timeout, so a dead cluster would take hours.
constexpr int kFailuresToGiveUp = 3;
constexpr std::size_t kDeclaredAhead = 256;
// Writers make their cells this long before they are due, so that a step's burst is not busy
// with that. The spread keeps them from doing it all at once.
constexpr Duration kLeastWriteLead = 200ms;
constexpr int kWriteLeadSpreadMs = 1000;

template <typename T>
struct Timed {
  T result;
  Duration end;
};

}  // namespace

// One client's way through its operations.
class Lane::Performance {
 public:
  Performance(Lane& lane, const Player& player)
      : lane_(lane), stage_(lane.stage_), player_(player), due_(player.client->start) {}

  Task<> Do(const Op& op) {
    due_ = std::max(due_, op.at);
    const std::optional<std::int64_t> awaited = std::exchange(awaited_, std::nullopt);
    if (op.kind == Op::Kind::kAwaitStep) {
      awaited_ = op.step;
      if (!GaveUp()) co_await AwaitStep(op.step);
    } else if (!GaveUp()) {
      Call call{.client = player_.client, .op = &op, .due = due_, .awaited = awaited};
      co_await (call.is_read() ? Read(call) : Write(call));
    } else if (op.kind == Op::Kind::kWrite) {
      CountWrite(op, stage_.Elapsed());
    }
    if (awaited && op.kind != Op::Kind::kRead) CountAnswer(*awaited);
    due_ += op.think;
    ++stage_.ops_done;
  }

 private:
  bool GaveUp() const { return failures_in_a_row_ >= kFailuresToGiveUp || lane_.stopped_.ready(); }

  // Gives false if the run was stopped.
  Task<bool> WaitUntil(Duration time) {
    const Duration left = time - stage_.Elapsed();
    if (left > 0ns) co_await lane_.stopped_.Wait(Now() + left);
    co_return !lane_.stopped_.ready();
  }

  Task<> AwaitStep(std::int64_t step) {
    if (stage_.steps.all().at(step).writes == 0) co_return;
    const Future<Duration> written = lane_.written_[step];
    co_await written.Wait();
    due_ = std::max(due_, written.value());
  }

  // Times `start(done)` until it calls `done`, on whatever thread.
  template <typename T, typename Start>
  Task<T> Time(Call& call, Start start) {
    const Future<Timed<T>> answer;
    auto done = [answer, runtime = lane_.runtime_, &stage = stage_](T result) {
      Timed<T> timed{std::move(result), stage.Elapsed()};
      runtime->Post([answer, timed = std::move(timed)] { answer.Set(timed); });
    };
    call.begin = stage_.Elapsed();
    start(std::move(done));
    co_await answer.Wait();
    due_ = call.end = answer.value().end;
    const Status& status = answer.value().result.status();
    failures_in_a_row_ = status.ok() ? 0 : failures_in_a_row_ + 1;
    if (!status.ok()) call.error = fmt::format("{}: {}", CodeName(status.code()), status.message());
    co_return std::move(answer.value().result);
  }

  std::span<std::byte> BufferFor(const Box& box) {
    const std::size_t size = box.cell_count() * stage_.workload.layout.cell_bytes();
    if (buffer_.size() < size) buffer_.resize(size);
    return {buffer_.data(), size};
  }

  Task<> Write(Call& call) {
    const Box& box = call.op->box;
    const Duration lead = kLeastWriteLead + 1ms * (player_.client->line % kWriteLeadSpreadMs);
    co_await WaitUntil(due_ - lead);
    const std::span<std::byte> cells = BufferFor(box);
    co_await lane_.runtime_->Offload([&] {
      MakeValues(stage_.workload.layout, stage_.workload.land, box, cells);
      return true;
    });
    if (co_await WaitUntil(due_)) {
      const Status status = co_await Time<Status>(
          call, [&](auto done) { player_.array->WriteAsync(box, cells, std::move(done)); });
      if (status.ok()) stage_.ledger.Acknowledge(box, call.end);
      lane_.calls_.push_back(call);
    }
    CountWrite(*call.op, call.end);
  }

  void CountWrite(const Op& op, Duration when) {
    for (const std::int64_t step : stage_.steps.TouchedBy(op.box)) {
      if (--stage_.left.at(step).writes == 0) stage_.on_written(step, when);
    }
  }

  void CountAnswer(std::int64_t step) {
    if (--stage_.left.at(step).awaits == 0) stage_.on_answered();
  }

  Task<> Read(Call& call) {
    const Box& box = call.op->box;
    if (buffer_.empty()) co_await WaitUntil(due_ - kLeastWriteLead);
    const std::span<std::byte> buffer = BufferFor(box);
    if (!co_await WaitUntil(due_)) co_return;
    std::shared_ptr<std::byte> handed;
    const Result<ReadInfo> read = co_await (IsStreamed(*call.op) ? ReadStreamed(call, handed)
                                                                 : ReadPlain(call, buffer, handed));
    if (call.awaited) CountAnswer(*call.awaited);
    if (read.ok()) {
      call.ready = read->tier == 0;
      const std::span<std::byte> cells(handed ? handed.get() : buffer.data(), buffer.size());
      const auto check = [&] {
        const bool wrong = stage_.ledger.CountWrong(box, cells, call.begin) > 0;
        std::ranges::fill(cells, std::byte{});  // Or a repeated read could pass by doing nothing.
        return wrong;
      };
      const bool brief = std::ssize(cells) <= Runtime::kMaxInlineWorkBytes;
      call.wrong = brief ? check() : co_await lane_.runtime_->Offload(check);
    }
    lane_.calls_.push_back(call);
  }

  // Like a job that blocks, it takes cells that are already there on its own thread.
  Task<Result<ReadInfo>> ReadPlain(Call& call, std::span<std::byte> out,
                                   std::shared_ptr<std::byte>& cells) {
    return Time<Result<ReadInfo>>(call, [this, &call, out, &cells](auto done) {
      std::optional<StreamBlock> block = player_.array->TakeReady(call.op->box);
      if (!block) return player_.array->ReadAsync(call.op->box, out, {}, std::move(done));
      cells = std::move(block->cells);
      done(block->info);
    });
  }

  bool IsStreamed(const Op& op) const {
    const Workload& workload = stage_.workload;
    return player_.stream && op.kind == Op::Kind::kRead &&
           op.box[workload.layout.order_dim].stop <= workload.preloaded_steps;
  }

  // Declaring is part of the timed call, so a job's first read gets no head start.
  Task<Result<ReadInfo>> ReadStreamed(Call& call, std::shared_ptr<std::byte>& cells) {
    const auto block = co_await Time<Result<Stream::Block>>(call, [&](auto done) {
      if (const Status declared = DeclareAhead(); !declared.ok()) return done(declared);
      --declared_ahead_;
      if (auto ready = player_.stream->TakeReady()) return done(*std::move(ready));
      player_.stream->NextAsync(std::move(done));
    });
    UPWELL_CO_TRY(block);
    cells = block->cells;
    co_return block->info;
  }

  Status DeclareAhead() {
    const std::vector<Op>& ops = player_.client->ops;
    if (declared_ahead_ > kDeclaredAhead / 2) return {};
    std::vector<Box> boxes;
    for (; undeclared_ < ops.size() && boxes.size() < kDeclaredAhead; ++undeclared_) {
      if (IsStreamed(ops[undeclared_])) boxes.push_back(ops[undeclared_].box);
    }
    declared_ahead_ += boxes.size();
    return boxes.empty() ? Status() : player_.stream->Declare(boxes);
  }

  Lane& lane_;
  Stage& stage_;
  const Player& player_;
  Duration due_;
  std::optional<std::int64_t> awaited_;
  int failures_in_a_row_ = 0;
  std::vector<std::byte> buffer_;
  std::size_t undeclared_ = 0;  // The first operation that the stream has not heard of.
  std::size_t declared_ahead_ = 0;
};

void Lane::Run(std::vector<Player> players) { runtime_->Run(PlayAll(std::move(players))); }

Task<> Lane::PlayAll(std::vector<Player> players) {
  Scope scope;
  for (Player& player : players) scope.Spawn(Play(std::move(player)));
  co_await scope.Join();
}

Task<> Lane::Play(Player player) {
  Performance performance(*this, player);
  for (const Op& op : player.client->ops) co_await performance.Do(op);
}

void Lane::StepWritten(std::int64_t step, Duration when) {
  runtime_->Post([this, step, when] { written_[step].Set(when); });
}

void Lane::Stop() {
  runtime_->Post([this] { stopped_.Set(true); });
}

}  // namespace upwell::bench
