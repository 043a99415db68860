// How long large writes wait for their turn on a node's link.
#include <gtest/gtest.h>

#include "base/units.h"
#include "scenarios/scenario.h"
#include "wire/room_methods.h"

namespace upwell::sim {
namespace {

TEST(Grants, SendersThatHaveStoppedDoNotHoldTheCreditInTurn) {
  Scenario scenario(Scenario::Nodes(2));
  Caller caller(scenario.world.runtime(), {});
  const auto is_queued = [&, node = scenario.Committer().address](std::uint64_t message,
                                                                  Duration wait) {
    pb::GrantRequest request;
    request.set_message(message);
    request.set_bytes(2 * kMiB);
    request.set_wait_ms(wait / 1ms);
    return scenario.world.Run(caller.Call<GrantMethod>(node, request, kNever))->message.queued();
  };
  constexpr std::uint64_t kStopped = 200;
  for (std::uint64_t message = 0; message < kStopped; ++message) is_queued(message, 0ms);
  const Duration began = scenario.world.now();
  while (is_queued(kStopped, kLongestGrantWait)) {
  }
  EXPECT_LT(scenario.world.now() - began, 2s);
}

}  // namespace
}  // namespace upwell::sim
