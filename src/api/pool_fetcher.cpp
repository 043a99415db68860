#include "api/pool_fetcher.h"

#include <pthread.h>

namespace upwell {
namespace {

// Never destroyed, since I/O threads run on while the process exits. A forked child starts over.
AheadCommons* commons_here = new AheadCommons();

[[maybe_unused]] const int kForkHandler =
    pthread_atfork(nullptr, nullptr, [] { commons_here = new AheadCommons(); });

class PoolFetcher final : public Fetcher {
 public:
  PoolFetcher(std::shared_ptr<LanePool> pool, std::size_t number, std::int64_t budget_bytes)
      : pool_(std::move(pool)), number_(number), budget_bytes_(budget_bytes) {}

  std::uint64_t process() const override { return ThisProcess(); }
  AheadCommons& commons() const override { return *commons_here; }
  std::int64_t budget_bytes() const override { return budget_bytes_; }
  void Post(std::function<void(Client&)> work) override {
    if (const auto thread = pool_->Io(number_); thread.ok()) (*thread)->Post(std::move(work));
  }

 private:
  const std::shared_ptr<LanePool> pool_;
  const std::size_t number_;
  const std::int64_t budget_bytes_;
};

}  // namespace

std::unique_ptr<Fetcher> FetcherOn(std::shared_ptr<LanePool> pool, std::size_t number,
                                   std::int64_t budget_bytes) {
  return std::make_unique<PoolFetcher>(std::move(pool), number, budget_bytes);
}

}  // namespace upwell
