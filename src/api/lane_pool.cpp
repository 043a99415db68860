#include "api/lane_pool.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <map>
#include <tuple>

#include "client/catalog/snapshots.h"
#include "host/address.h"
#include "host/cores.h"
#include "host/credentials.h"

namespace upwell {
namespace {

// Each core beyond the caller's gets two connections to move, since one is often waiting.
constexpr int kStreamsPerCore = 2;
constexpr int kMaxStreams = 16;
// So many trips to another thread cost about as much as the handshakes that they spare.
constexpr std::int64_t kFirstReads = 32;
constexpr int kMaxIoThreads = 256;
constexpr Duration kMaxTimeout = 24h * 365;

constinit std::atomic<std::uint64_t> this_process = 0;
constinit std::atomic<std::uint64_t> pools_made = 0;
constinit std::atomic<std::size_t> pools_alive = 0;
// Kept, since to ask the kernel would slow every call.
constinit std::atomic<std::size_t> file_limit = 0;

void LookAtFileLimit() {
  if (rlimit files{}; getrlimit(RLIMIT_NOFILE, &files) == 0) file_limit = files.rlim_cur;
}

SocketBudget BudgetOf(const ClusterView& view, std::size_t io_threads) {
  return DivideFiles(file_limit, pools_alive, view.map()->up_nodes().size(), io_threads);
}

// Pids come round again, so the ancestry is mixed in.
void NoteFork() { this_process = (this_process + getpid()) * 0x9e3779b97f4a7c15; }

[[maybe_unused]] const int kRegistered = pthread_atfork(nullptr, nullptr, NoteFork);

// Seeds, token, whether it uses TLS, timeout, I/O threads, priority.
using Key = std::tuple<std::vector<std::string>, std::string, bool, Duration, int, Priority>;
using Pools = std::map<Key, std::weak_ptr<LanePool>>;
// Never destroyed, since other threads may connect while the process exits.
const Guarded<Pools>& open_pools = *new Guarded<Pools>();

}  // namespace

std::uint64_t ThisProcess() { return this_process.load(std::memory_order_relaxed); }

Result<std::shared_ptr<LanePool>> LanePool::Open(const std::string& addresses,
                                                 const ConnectOptions& options,
                                                 const LanePool* unfit) {
  if (options.timeout <= 0ms || options.io_threads < 1 || options.io_threads > kMaxIoThreads) {
    return Error(Code::kInvalidArgument, "the timeout must be positive, and io_threads 1 to {}",
                 kMaxIoThreads);
  }
  UPWELL_LET(seeds, ParseAddresses(addresses));
  UPWELL_LET(credentials, FindCredentials(options.credentials, seeds));
  if (options.token) credentials.token = *options.token;
  if (options.token && !credentials.tls && !credentials.node_users)
    credentials.node_users.emplace();
  const Duration timeout =
      std::min(options.timeout, std::chrono::floor<std::chrono::milliseconds>(kMaxTimeout));
  const auto fresh = std::make_shared<LanePool>(
      LaneRecipe{
          .view = std::make_shared<ClusterView>(seeds),
          .client = {.timeout = timeout, .token = credentials.token, .priority = options.priority},
          .network = {.tls = credentials.tls, .node_users = credentials.node_users},
          .authority = credentials.authority},
      options.io_threads);

  const Key key(seeds, credentials.token, credentials.tls != nullptr, timeout, options.io_threads,
                options.priority);
  LookAtFileLimit();
  std::vector<std::weak_ptr<LanePool>> others;
  const std::shared_ptr<LanePool> opened = open_pools.With([&](Pools& pools) {
    std::erase_if(pools, [](const auto& pool) { return pool.second.expired(); });
    std::shared_ptr<LanePool> known = pools[key].lock();
    if (known != nullptr && known.get() != unfit && !known->recipe_.view->went_back()) return known;
    for (const auto& [other_key, other] : pools) others.push_back(other);
    pools[key] = fresh;
    fresh->counted_ = true;
    ++pools_alive;
    return fresh;
  });
  for (const std::weak_ptr<LanePool>& other : others) {
    if (const auto pool = other.lock()) pool->ObeyBudget();
  }
  return opened;
}

LanePool::LanePool(LaneRecipe recipe, int io_threads)
    : recipe_(std::move(recipe)), io_threads_(io_threads), number_(++pools_made) {}

// A parent's lanes are left exactly as the fork found them: some were being driven, and all share
// their sockets with the parent.
template <typename Use>
auto LanePool::WithResources(Use use) {
  return resources_.With([&](std::unique_ptr<Resources>& own) {
    if (own->process != ThisProcess()) {
      std::ignore = own.release();
      own = std::make_unique<Resources>();
    }
    return use(*own);
  });
}

LanePool::~LanePool() {
  if (counted_) --pools_alive;
  WithResources([](Resources& /*own*/) {});
}

void LanePool::GiveBack::operator()(Lane* lane) const {
  if (lane->runtime().inherited()) return;
  const std::size_t most = pool->Budget().lanes;
  std::vector<std::unique_ptr<Lane>> surplus;  // Destroyed outside the lock.
  pool->WithResources([&](Resources& own) {
    own.idle.emplace_back(lane);
    for (std::unique_ptr<Lane>& idle : own.idle) {
      if (idle->number() <= most) continue;
      own.lanes.reset(idle->number());
      surplus.push_back(std::move(idle));
    }
    std::erase(own.idle, nullptr);
  });
}

SocketBudget LanePool::Budget() const { return BudgetOf(view(), io_threads_); }

// Loops that nobody uses would keep the sockets that another pool now needs.
void LanePool::ObeyBudget() {
  auto [idle, threads] = WithResources(
      [](Resources& own) { return std::pair(std::exchange(own.idle, {}), own.threads); });
  for (std::unique_ptr<Lane>& lane : idle) {
    const Loan loan(lane.release(), GiveBack{this});
    const Scheduler::Enter enter(loan->runtime());
    loan->client().caller().ObeyLimit();
  }
  for (const std::shared_ptr<IoThread>& thread : threads) {
    if (thread != nullptr) thread->Post([](Client& client) { client.caller().ObeyLimit(); });
  }
}

// Zero if the budget has no room for another lane.
std::size_t LanePool::TakeLaneNumber() {
  return WithResources([most = Budget().lanes](Resources& own) -> std::size_t {
    for (std::size_t number = 1; number <= most; ++number) {
      if (own.lanes.test(number)) continue;
      own.lanes.set(number);
      return number;
    }
    return 0;
  });
}

LanePool::Loan LanePool::Borrow() {
  Lane* lane = WithResources([](Resources& own) -> Lane* {
    if (own.idle.empty()) return nullptr;
    // The oldest has the most connections. The one used last may only have met a burst of writes.
    const auto oldest = std::ranges::min_element(own.idle, {}, &Lane::number);
    Lane* borrowed = oldest->release();
    own.idle.erase(oldest);
    return borrowed;
  });
  if (const std::size_t new_number = lane == nullptr ? TakeLaneNumber() : 0; new_number != 0) {
    LaneRecipe recipe = RecipeHere();
    recipe.number = new_number;
    if (auto created = Lane::Create(recipe); created.ok()) {
      lane = created->release();
    } else {
      WithResources([&](Resources& own) { own.lanes.reset(new_number); });
    }
    // A forked child renews the snapshots that it inherited. A failure is met again by their reads.
    if (!view().held_snapshots().empty()) std::ignore = Io(0);
  }
  return {lane, GiveBack{this}};
}

bool LanePool::TakeFirstRead() {
  return WithResources([](Resources& own) { return ++own.reads <= kFirstReads; });
}

Result<std::shared_ptr<IoThread>> LanePool::Io(std::size_t number) {
  const std::size_t index = number % io_threads_;
  std::shared_ptr<IoThread> started;
  while (true) {
    auto thread = WithResources([&](Resources& own) {
      own.threads.resize(io_threads_);
      if (own.threads[index] == nullptr) own.threads[index] = started;
      return own.threads[index];
    });
    if (thread != nullptr) return thread;
    UPWELL_LET(fresh, IoThread::Start(RecipeHere()));
    started = std::move(fresh);
    if (index == 0) started->Post([](Client& client) { client.Spawn(RenewSnapshots(client)); });
  }
}

LaneRecipe LanePool::RecipeHere() const {
  LaneRecipe recipe = recipe_;
  recipe.client.process = ThisProcess();
  recipe.client.max_streams =
      std::min(kStreamsPerCore * static_cast<int>(UsableCores() - 1) + 1, kMaxStreams);
  recipe.client.max_connections = [view = recipe_.view, io_threads = io_threads_] {
    LookAtFileLimit();
    return BudgetOf(*view, io_threads).connections_each;
  };
  std::array<char, HOST_NAME_MAX + 1> host{};
  gethostname(host.data(), HOST_NAME_MAX);
  recipe.client.name = fmt::format("{}:{}/{}", host.data(), getpid(), number_);
  const char* job = std::getenv("SLURM_JOB_ID");
  recipe.client.job = job != nullptr ? job : "";
  return recipe;
}

}  // namespace upwell
