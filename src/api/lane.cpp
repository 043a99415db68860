#include "api/lane.h"

#include <pthread.h>

#include <csignal>
#include <system_error>
#include <thread>

namespace upwell {

Result<std::unique_ptr<Lane>> Lane::Create(const LaneRecipe& recipe) {
  UPWELL_LET(runtime, HostRuntime::Create(recipe.network));
  return std::make_unique<Lane>(std::move(runtime), recipe);
}

Lane::Lane(std::unique_ptr<HostRuntime> runtime, const LaneRecipe& recipe)
    : runtime_(std::move(runtime)), number_(recipe.number) {
  const Scheduler::Enter enter(*runtime_);
  client_ = std::make_unique<Client>(*runtime_, recipe.view, recipe.client);
}

Lane::~Lane() {
  const Scheduler::Enter enter(*runtime_);
  client_.reset();
}

Result<std::shared_ptr<IoThread>> IoThread::Start(const LaneRecipe& recipe) {
  UPWELL_LET(created, Lane::Create(recipe));
  const std::shared_ptr<Lane> lane = std::move(created);
  try {
    std::thread([lane] {
      // The program's signals are for its own threads.
      sigset_t all;
      sigfillset(&all);
      pthread_sigmask(SIG_BLOCK, &all, nullptr);
      pthread_setname_np(pthread_self(), "upwell-io");
      lane->runtime().RunForever();
    }).detach();
  } catch (const std::system_error& error) {
    return Error(Code::kUnavailable, "cannot start an I/O thread: {}", error.what());
  }
  return std::make_shared<IoThread>(lane);
}

void IoThread::Post(std::function<void(Client&)> work) {
  lane_->runtime().Post([&client = lane_->client(), work = std::move(work)] { work(client); });
}

}  // namespace upwell
