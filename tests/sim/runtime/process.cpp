#include "sim/runtime/process.h"

#include "sim/runtime/world.h"

namespace upwell::sim {
namespace {

constexpr DurationRange kOffloadTime{10us, 200us};

Duration Scaled(Duration duration, double factor) {
  return Duration(static_cast<std::int64_t>(static_cast<double>(duration.count()) * factor));
}

}  // namespace

Process::Process(World& world, std::string host, double clock_rate, Duration clock_offset)
    : world_(world), host_(std::move(host)), drift_(clock_rate - 1), clock_offset_(clock_offset) {}

void Process::Spawn(Task<> task) {
  const Enter enter(*this);
  tasks_.Spawn(std::move(task));
}

void Process::Pause() {
  if (state_ == State::kRunning) state_ = State::kPaused;
}

void Process::Freeze() {
  Pause();
  if (state_ == State::kPaused) frozen_at_ = Now();
}

void Process::Resume() {
  if (state_ != State::kPaused) return;
  state_ = State::kRunning;
  if (const std::optional<MonotonicTime> shown = std::exchange(frozen_at_, std::nullopt)) {
    frozen_time_ += std::chrono::duration_cast<Duration>((Now() - *shown) / (1 + drift_));
    clock_offset_ -= Now() - *shown;
    world_.network().NoteClockChangeOf(*this);
  }
}

void Process::End(State state) {
  if (!alive()) return;
  state_ = state;
  const Enter enter(*this);
  tasks_.Cancel();
}

void Process::Spend(Duration time) {
  spent_ += time;
  busy_until_ = std::max(busy_until_, world_.now()) + Scaled(time, slowdown_);
}

MonotonicTime Process::ClockAt(Duration time) const {
  return MonotonicTime(clock_offset_ + time + Scaled(time, drift_));
}

Duration Process::NextRun() const {
  const MonotonicTime wake = NextWake();
  if (state_ != State::kRunning || wake == kNever) return Duration::max();
  const MonotonicTime now = Now();
  Duration wait = wake <= now ? 0ns : wake - now;
  // Rounding may make this early, which costs an idle round.
  if (wait > 0ns && drift_ != 0) wait = Scaled(wait, 1 / (1 + drift_)) + 2ns;
  return std::max(world_.now() + wait, busy_until_);
}

MonotonicTime Process::Now() const { return frozen_at_.value_or(ClockAt(world_.now())); }

Duration Process::UnixTime() const { return std::chrono::days(20'000) + world_.now(); }

std::uint64_t Process::Random() { return world_.dice().Bits(); }

Task<> Process::RunElsewhere(std::function<void()> work) {
  co_await Sleep(Scaled(world_.dice().Between(kOffloadTime), slowdown_));
  work();
}

Task<Result<std::unique_ptr<Connection>>> Process::Dial(std::string address, bool* reached) {
  auto connection = co_await world_.network().Connect(*this, std::move(address));
  *reached = connection.ok();
  co_return connection;
}

Result<std::unique_ptr<Listener>> Process::Listen(const std::string& address) {
  return world_.network().Listen(*this, address);
}

Task<std::vector<Endpoint>> Process::Locate(std::string address) {
  co_return std::vector(1, address);
}

Result<std::unique_ptr<DatagramSocket>> Process::Open(Signal& arrived) {
  return world_.datagrams().Open(*this, arrived);
}

Result<std::shared_ptr<void>> Process::Serve(const std::string& address, std::size_t size,
                                             Responder respond) {
  return world_.datagrams().Serve(*this, address, size, std::move(respond));
}

}  // namespace upwell::sim
