#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "host/turn_meter.h"
#include "unit/host/support.h"

namespace upwell {
namespace {

Task<bool> SleepFor(Duration duration) { co_return !co_await Sleep(duration); }

TEST(HostRuntime, AnEarlierTimerOvertakesALaterOne) {
  const TestLoop loop;
  const MonotonicTime began = Now();
  EXPECT_TRUE(loop->Run(Within(began + 1h, SleepFor(5ms))).has_value());
  EXPECT_FALSE(loop->Run(Within(Now() + 5ms, SleepFor(1h))).has_value());
  EXPECT_GE(Now() - began, 10ms);
}

TEST(TurnMeter, CountsWorkAndNotWaiting) {
  const TestLoop loop;
  TurnMeter meter(loop->poller());
  Duration waited{};
  const auto work_and_wait = [&]() -> Task<> {
    co_await Yield();
    co_await Yield();
    std::this_thread::sleep_for(30ms);
    co_await Yield();
    co_await Yield();
    const MonotonicTime began = Now();
    co_await Sleep(300ms);
    waited = Now() - began;
    co_await Yield();
  };
  const MonotonicTime began = Now();
  loop->Run(work_and_wait());
  const Counters& counters = meter.counters();
  EXPECT_GE(counters.at("longest_turn_ns_now") * 1ns, 30ms);
  EXPECT_GE(counters.at("turn_ns"), counters.at("longest_turn_ns_now"));
  EXPECT_LT(counters.at("turn_ns") * 1ns, Now() - began - waited / 10);
}

// A listener whose queue is full drops the first packet of a connection.
TEST(HostRuntime, ALostFirstPacketCostsFarLessThanASecond) {
  sockaddr_in place{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* address = reinterpret_cast<sockaddr*>(&place);
  socklen_t size = sizeof place;
  const Fd listener(socket(AF_INET, SOCK_STREAM, 0));
  const Fd queued(socket(AF_INET, SOCK_STREAM, 0));
  ASSERT_EQ(bind(listener.get(), address, size), 0);
  ASSERT_EQ(listen(listener.get(), 0), 0);
  ASSERT_EQ(getsockname(listener.get(), address, &size), 0);
  ASSERT_EQ(connect(queued.get(), address, size), 0);
  const auto make_room = [&]() -> Task<> {
    co_await Sleep(50ms);
    const Fd accepted(accept(listener.get(), nullptr, nullptr));
  };
  const auto runtime = *HostRuntime::Create();
  const auto time_connect = [&]() -> Task<Duration> {
    Scope scope;
    scope.Spawn(make_room());
    const MonotonicTime began = Now();
    const std::string name = fmt::format("127.0.0.1:{}", ntohs(place.sin_port));
    EXPECT_TRUE((co_await runtime->network().Connect(name)).ok());
    co_return Now() - began;
  };
  const Duration took = runtime->Run(time_connect());
  EXPECT_GT(took, 50ms);
  EXPECT_LT(took, 950ms);
}

TEST(HostRuntime, AnInterruptCancelsTheTask) {
  const TestLoop loop;
  int polls = 0;
  EXPECT_FALSE(loop->Run(SleepFor(1h), [&] { return ++polls == 2; }).has_value());
  EXPECT_EQ(loop->NextWake(), kNever);
}

TEST(HostRuntime, RunsWhatOtherThreadsPostInOrder) {
  const TestLoop loop;
  std::vector<int> counts(4);
  const std::jthread stopper([&] {
    std::vector<std::jthread> posters;
    for (int& count : counts) {
      posters.emplace_back([&] {
        for (int i = 0; i < 5000; ++i) loop->Post([&count, i] { EXPECT_EQ(count++, i); });
      });
    }
    posters.clear();
    loop->Stop();
  });
  loop->RunForever();
  EXPECT_EQ(counts, std::vector(4, 5000));
}

TEST(HostRuntime, ThreadsMayTakeTurnsToDriveIt) {
  const auto runtime = Must(HostRuntime::Create());
  for (int i = 0; i < 3; ++i) {
    std::thread([&] { EXPECT_EQ(runtime->Run(runtime->Offload([i] { return i; })), i); }).join();
  }
}

TEST(HostRuntime, CancelledWorkMayOutliveIt) {
  const auto stage = std::make_shared<std::atomic<int>>(0);
  {
    const TestLoop loop;
    auto work = loop->Offload([stage] {
      stage->wait(0);
      return ++*stage;
    });
    EXPECT_FALSE(loop->Run(Within(Now() + 1ms, std::move(work))).has_value());
  }
  *stage = 1;
  stage->notify_all();
  while (stage.use_count() > 1) std::this_thread::yield();
  EXPECT_EQ(*stage, 2);
}

TEST(HostRuntime, AForkedChildStartsAfresh) {
#if __has_feature(thread_sanitizer)
  GTEST_SKIP() << "ThreadSanitizer does not follow threads that start after a fork";
#endif
  const TestLoop loop;
  auto offloads = [](HostRuntime& runtime) { return runtime.Run(runtime.Offload(getpid)) != 0; };
  ASSERT_TRUE(offloads(*loop));
  const pid_t child = fork();
  if (child == 0) {
    const TestLoop fresh;
    _exit(loop->inherited() && !fresh->inherited() && offloads(*fresh) ? 0 : 1);
  }
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  EXPECT_FALSE(loop->inherited());
  EXPECT_TRUE(offloads(*loop));
}

}  // namespace
}  // namespace upwell
