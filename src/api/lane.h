// A runtime with its own connections to a cluster, and the thread that may drive one for good.
#pragma once

#include <functional>
#include <memory>

#include "client/cluster/client.h"
#include "host/host_runtime.h"

namespace upwell {

// What every lane to one cluster is made from.
struct LaneRecipe {
  std::shared_ptr<ClusterView> view;
  ClientOptions client;
  NetworkOptions network;
  std::string authority;   // See `Credentials`.
  std::size_t number = 0;  // Among the lanes that blocking calls borrow, from 1.
};

// One thread at a time drives it.
class Lane {
 public:
  static Result<std::unique_ptr<Lane>> Create(const LaneRecipe& recipe);
  Lane(std::unique_ptr<HostRuntime> runtime, const LaneRecipe& recipe);
  Lane(const Lane&) = delete;
  Lane& operator=(const Lane&) = delete;
  ~Lane();

  HostRuntime& runtime() { return *runtime_; }
  Client& client() { return *client_; }
  std::size_t number() const { return number_; }

 private:
  std::unique_ptr<HostRuntime> runtime_;
  std::unique_ptr<Client> client_;
  const std::size_t number_;
};

// Thread-safe. Destroying it, which its own tasks may do, ends the thread without waiting for it.
class IoThread {
 public:
  static Result<std::shared_ptr<IoThread>> Start(const LaneRecipe& recipe);
  explicit IoThread(std::shared_ptr<Lane> lane) : lane_(std::move(lane)) {}
  IoThread(const IoThread&) = delete;
  IoThread& operator=(const IoThread&) = delete;
  ~IoThread() { lane_->runtime().Stop(); }

  // `work` runs on the thread, and may spawn tasks on the client.
  void Post(std::function<void(Client&)> work);

 private:
  std::shared_ptr<Lane> lane_;
};

}  // namespace upwell
