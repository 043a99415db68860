// Calls to a simulated remote service, whose requests and replies can be lost or late.
#pragma once

#include <string>
#include <type_traits>

#include "base/status.h"
#include "sim/runtime/operations.h"

namespace upwell::sim {

// The service is a host on the network, so cuts to and from it count.
class Service {
 public:
  // May change at any time. Chances are for each call.
  struct Conditions {
    DurationRange latency{100us, 1ms};  // Each way.
    Duration cpu_cost{};  // Calls take it in turn, whether or not their callers still wait.
    bool away = false;
    double lost_request_chance = 0;
    double lost_reply_chance = 0;
    double late_chance = 0;  // That a lost request takes effect after all, after `lateness`.
    DurationRange lateness{1ms, 10s};
    DurationRange time_to_fail{1ms, 2s};
  };

  Service(World& world, std::string host)
      : world_(world), host_(std::move(host)), operations_(world) {}

  // Calls wait meanwhile, as they do for an election or a disk.
  void StallFor(Duration time) { busy_until_ = std::max(busy_until_, now() + time); }

  Conditions conditions;

 protected:
  // `request` gives a Status or Result.
  template <typename Effect>
  Task<std::invoke_result_t<Effect>> Call(Effect request) {
    auto effect = [this, request = std::move(request),
                   run = runs_]() -> std::invoke_result_t<Effect> {
      if (run != runs_) return Error(Code::kUnavailable, "the {} has restarted", host_);
      return request();
    };
    const std::string& caller = Process::Current().host();
    if (conditions.away || world_.network().IsCut(caller, host_) ||
        dice().Chance(conditions.lost_request_chance)) {
      if (dice().Chance(conditions.late_chance)) {
        operations_.Begin(dice().Between(conditions.lateness), [effect] { (void)effect(); });
      }
    } else {
      busy_until_ = std::max(busy_until_, now()) + conditions.cpu_cost;
      auto result = co_await operations_.Do(
          busy_until_ - now() + dice().Between(conditions.latency), std::move(effect));
      co_await Sleep(dice().Between(conditions.latency));
      if (!world_.network().IsCut(host_, caller) && !dice().Chance(conditions.lost_reply_chance)) {
        co_return result;
      }
    }
    co_await Sleep(dice().Between(conditions.time_to_fail));
    co_return Error(Code::kUnavailable, "the {} did not answer", host_);
  }

  // The calls that have yet to take effect fail.
  void Restart() { ++runs_; }
  Dice& dice() { return world_.dice(); }
  Duration now() const { return world_.now(); }

 private:
  World& world_;
  std::string host_;
  Operations operations_;
  std::int64_t runs_ = 0;
  Duration busy_until_{};
};

}  // namespace upwell::sim
