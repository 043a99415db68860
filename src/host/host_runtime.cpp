#include "host/host_runtime.h"

#include <pthread.h>
#include <sys/random.h>

#include <algorithm>
#include <atomic>

#include <fstream>

#include "base/check.h"
#include "host/poller.h"
#include "host/shared_pools.h"
#include "host/tcp_network.h"
#include "host/udp.h"

namespace upwell {
namespace {

// After this long without a driver, connections may have closed, or answers arrived, unseen.
constexpr Duration kCatchUpAfter = 50ms;

// Less work than this is done sooner than it is queued.
constexpr std::int64_t kLeastBatchedBytes = 8 * kKiB;
// All of a batch's work waits for its last.
constexpr std::int64_t kFullBatchBytes = kMiB;

std::atomic<std::uint64_t> fork_depth = 0;

[[maybe_unused]] const int kForkHandler = pthread_atfork(nullptr, nullptr, [] { ++fork_depth; });

}  // namespace

struct HostRuntime::Batch {
  std::vector<std::function<void()>> works;
  std::int64_t bytes = 0;
  bool submitted = false;
  Future<bool> done;
};

Result<std::unique_ptr<HostRuntime>> HostRuntime::Create(NetworkOptions options) {
  UPWELL_LET(poller, Poller::Create());
  return std::unique_ptr<HostRuntime>(new HostRuntime(std::move(poller), std::move(options)));
}

HostRuntime::HostRuntime(std::unique_ptr<Poller> poller, NetworkOptions options)
    : poller_(std::move(poller)),
      network_(MakeTcpNetwork(*this, *poller_, std::move(options))),
      datagrams_(MakeUdp(*this, *poller_)),
      fork_depth_(fork_depth),
      last_driven_(BootTime()) {}

HostRuntime::~HostRuntime() = default;

void HostRuntime::Drive(Task<> task, const std::function<bool()>& interrupted) {
  const Enter enter(*this);
  const MonotonicTime began = Now();
  if (began - last_driven_ > kCatchUpAfter) {
    poller_->Poll(MonotonicTime::min());
    RunReady();
  }
  MonotonicTime next_check = interrupted ? began + kInterruptPeriod : kNever;
  const MonotonicTime polls_until = poll_gauge_.Begin(began);
  bool waited = false;
  Scope scope;
  scope.Spawn(std::move(task));
  for (RunReady(); scope.size() != 0; RunReady()) {
    if (next_check != kNever && Now() >= next_check) {
      if (interrupted()) break;
      next_check = Now() + kInterruptPeriod;
    }
    waited = true;
    poller_->Poll(Now() < polls_until ? MonotonicTime::min() : std::min(NextWake(), next_check));
  }
  if (waited) poll_gauge_.End(Now());
  scope.Cancel();
  // A full round may have left work behind, such as sending the task's last messages.
  if (NextWake() == MonotonicTime::min()) RunReady();
  last_driven_ = Now();
}

void HostRuntime::RunForever() {
  const Enter enter(*this);
  for (RunReady(); !stopped_; RunReady()) poller_->Poll(NextWake());
  stopped_ = false;
}

void HostRuntime::Post(std::function<void()> work) {
  // The work may let another thread destroy this runtime before `Post` returns.
  const std::shared_ptr<Mailbox> mailbox = poller_->mailbox();
  mailbox->Post(std::move(work));
}

void HostRuntime::Stop() {
  Post([this] { stopped_ = true; });
}

bool HostRuntime::inherited() const { return fork_depth_ != fork_depth; }

MonotonicTime HostRuntime::Now() const { return BootTime(); }

Duration HostRuntime::ProcessorTime() const {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  std::int64_t ran_ns = 0;
  std::int64_t waited_ns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> ran_ns >> waited_ns;
  return used.tv_sec * 1s + (used.tv_nsec + waited_ns) * 1ns;
}

std::uint64_t HostRuntime::Random() {
  std::uint64_t value = 0;
  UPWELL_CHECK(getentropy(&value, sizeof value) == 0, "the kernel gave no random bytes");
  return value;
}

Task<> HostRuntime::RunOn(ThreadPool& pool, std::function<void()> work) {
  auto done = std::make_shared<Signal>();
  pool.Submit([done, mailbox = poller_->mailbox(), work = std::move(work)]() mutable {
    work();
    work = nullptr;  // Its buffers are free by the time that the caller's permits are.
    mailbox->Post([done = std::move(done)] { done->NotifyAll(); });
  });
  co_await done->Wait();
}

Task<> HostRuntime::RunElsewhere(std::function<void()> work) {
  return RunOn(WorkThreads(), std::move(work));
}

// Any member may be cancelled, so whichever goes on first closes the batch.
Task<> HostRuntime::RunInBatch(std::int64_t bytes, std::function<void()> work) {
  const bool alone = !open_batch_ && NextWake() != MonotonicTime::min();
  if (alone || bytes < kLeastBatchedBytes || bytes > kMaxInlineWorkBytes) {
    co_return co_await Runtime::RunInBatch(bytes, std::move(work));
  }
  if (!open_batch_ || open_batch_->bytes >= kFullBatchBytes)
    open_batch_ = std::make_shared<Batch>();
  const std::shared_ptr<Batch> batch = open_batch_;
  const std::size_t place = batch->works.size();
  batch->works.push_back(std::move(work));
  batch->bytes += bytes;
  co_await Yield();
  if (open_batch_ == batch) open_batch_.reset();
  if (batch->bytes <= kMaxInlineWorkBytes) co_return std::exchange(batch->works[place], nullptr)();
  if (!std::exchange(batch->submitted, true)) {
    WorkThreads().Submit([batch = batch, mailbox = poller_->mailbox()]() mutable {
      for (auto& each : batch->works) std::exchange(each, nullptr)();
      mailbox->Post([batch = std::move(batch)] { batch->done.Set(true); });
    });
  }
  co_await batch->done.Wait();
}

}  // namespace upwell
