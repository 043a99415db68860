// Read-ahead for a simulated client, which fetches and reads on its one thread.
#pragma once

#include <memory>

#include "client/ahead/read_ahead.h"

namespace upwell::sim {

// What the threads of one real process would share.
struct ProcessCommons {
  AheadCommons commons;
  std::int64_t budget_bytes = kMiB;
  Client* client = nullptr;  // Another one after a fork.
  std::uint64_t forks = 0;
};

class SimFetcher final : public Fetcher {
 public:
  explicit SimFetcher(std::shared_ptr<ProcessCommons> process) : process_(std::move(process)) {}

  std::uint64_t process() const override { return process_->forks; }
  AheadCommons& commons() const override { return process_->commons; }
  std::int64_t budget_bytes() const override { return process_->budget_bytes; }
  void Post(std::function<void(Client&)> work) override {
    if (process_->client == nullptr) return;
    const Scheduler::Enter enter(process_->client->runtime());
    work(*process_->client);
  }

 private:
  const std::shared_ptr<ProcessCommons> process_;
};

// With a budget of its own. The client must outlive its user.
inline std::unique_ptr<Fetcher> FetcherFor(Client& client) {
  const auto process = std::make_shared<ProcessCommons>();
  process->client = &client;
  return std::make_unique<SimFetcher>(process);
}

inline Task<Testimony> AskIfAny(Client& client, std::optional<Question> question) {
  if (!question) co_return Testimony{};
  co_return co_await client.notaries().Ask(*question);
}

// These two go the way of the public `Stream::Next` and `Array::Read`.
inline Task<Result<StreamBlock>> ReadNext(Client& client, ReadAhead& stream,
                                          FreshShape shape = FreshShape::kNone) {
  const Testimony testimony = co_await AskIfAny(client, stream.QuestionFor({}, shape));
  if (auto block = stream.TakeNextNow(shape, testimony, Now())) co_return *std::move(block);
  auto ticket = stream.ClaimNext(Now());
  UPWELL_CO_TRY(ticket);
  co_return co_await stream.Take(client, *std::move(ticket), shape);
}

inline Task<Result<ReadInfo>> ReadGuessing(Client& client, ReadAhead& ahead, Box box,
                                           std::span<std::byte> out, ReadOptions options = {}) {
  const Testimony testimony = co_await AskIfAny(client, ahead.QuestionFor({&box, 1}, options));
  if (auto block = ahead.TakeNow({&box, 1}, std::ssize(out), options, testimony, Now()))
    co_return Deliver(*std::move(block), out, options);
  co_return co_await ahead.Read(client, ahead.Claim({&box, 1}, Now()), {&box, 1}, out, options);
}

}  // namespace upwell::sim
