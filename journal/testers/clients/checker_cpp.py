"""C++'s asynchronous calls, streams and reductions, while nodes are killed and paused (B2, B4, L4).

A writer counts up through a ring of steps. Each read must be of one count, and no older than the
last that was confirmed before it began. The counts are the bits of denormal floats, in a program
built with -ffast-math. Arguments: SEED SECONDS, and `plant` to prove that a stale read is caught.
"""

import collections
import subprocess

from lib import NUMBERS, PLANT, build, cluster, faults, main

SOURCE = r"""
#include <upwell/upwell.h>
#include <algorithm>
#include <atomic>
#include <cstring>
#include <future>
#include <thread>
using namespace upwell;
constexpr int kSteps = 16, kCells = 100 * 100;
std::atomic<unsigned> confirmed[kSteps], reads, writes, wrong, failed, ended;
Box BoxOf(long i) { return {{i % kSteps, i % kSteps + 1}, {0, 100}, {0, 100}}; }
template <typename T> T Await(auto start) {
  auto done = std::make_shared<std::promise<T>>();
  start([done](T outcome) { done->set_value(std::move(outcome)); });
  return done->get_future().get();
}
void Read(const Cluster& c, int way, int plant) {
  const Array a = *c.OpenArray("a");
  const Stream stream = a.OpenStream();
  std::vector<unsigned> cells(kCells);
  const auto out = std::as_writable_bytes(std::span(cells));
  for (long i = 0, declared = 0; !ended; ++i) {
    std::this_thread::sleep_for(std::chrono::milliseconds(3));
    const unsigned least = confirmed[i % kSteps] + plant;
    bool ok;
    if (way == 0) {
      ok = a.Read(BoxOf(i), out).ok();
    } else if (way == 1) {
      ok = Await<Result<ReadInfo>>([&](auto f) { a.ReadAsync(BoxOf(i), out, {}, f); }).ok();
    } else if (way == 2) {
      const auto most = a.Reduce(BoxOf(i), {.statistic = Statistic::kMax, .over = {0},
                                            .decode = false, .dtype = "uint32"});
      if ((ok = most.ok())) std::ranges::copy(most->integers, cells.begin());
    } else {
      for (; declared < i + 20; ++declared) {
        const Box box = BoxOf(declared);
        if (!stream.Declare({&box, 1}).ok()) abort();
      }
      const auto block = way == 3 ? stream.Next()
          : Await<Result<Stream::Block>>([&](auto f) { stream.NextAsync(f); });
      if ((ok = block.ok())) std::memcpy(cells.data(), block->cells.get(), out.size());
    }
    ++(ok ? reads : failed);
    if (ok && (cells[0] < least || std::ranges::count(cells, cells[0]) != kCells)) ++wrong;
  }
}
int main(int, char** argv) {
  const Cluster c = *Cluster::Connect(getenv("UPWELL_CLUSTER"), {.io_threads = 2});
  const Array a = *c.OpenArray("a");
  std::vector<std::jthread> threads;
  for (int way = 0; way < 5; ++way) threads.emplace_back(Read, c, way, atoi(argv[2]));
  const auto end = time(nullptr) + atoi(argv[1]);
  for (unsigned count = 1; time(nullptr) < end; ++count) {
    const std::vector<unsigned> cells(kCells, count);
    const auto bytes = std::as_bytes(std::span(cells));
    const Status status = Await<Status>([&](auto f) { a.WriteAsync(BoxOf(count), bytes, f); });
    ++(status.ok() ? writes : failed);
    if (status.ok()) confirmed[count % kSteps] = count;
    if (status.code() == Code::kOutcomeUnknown) break;
  }
  ended = 1;
  threads.clear();
  printf("%u writes, %u reads, %u failed, %u wrong\n", +writes, +reads, +failed, +wrong);
  return wrong != 0;
}
"""


def check():
    counts, seconds = collections.Counter(), NUMBERS[1] if NUMBERS else 60
    with cluster(3) as (c, folder):
        c.create_array("a", (16, 100, 100), "f4", chunks=(2, 40, 40), fill_value=0)
        program = build(folder, "load.cpp", SOURCE, "-O1", "-ffast-math")
        with faults(folder, counts):
            status = subprocess.run([program, str(seconds), str(int(PLANT))]).returncode
    print(dict(counts))
    return status


main(check)
