// Times one path through the C++ client, checks every cell, and prints one JSON object.
//
//   upwell_paths ADDRESS small ARRAY BOX               beside a bare TCP round trip
//   upwell_paths ADDRESS stream ARRAY PAUSE_US BOX...  each block's wait, live and in a snapshot
//   upwell_paths ADDRESS read ARRAY REPEATS BOX...     one thread for each box
//   upwell_paths ADDRESS flood ARRAY THREADS BOX...    random boxes, from the first line of
//                                                      standard input until its end
//   upwell_paths ADDRESS write ARRAY THREADS BOX...    threads take the boxes in turn
//
// A box is "start:stop:step,...". Arrays are uint32, and each cell holds a hash of its place.
#include <algorithm>
#include <atomic>
#include <barrier>
#include <chrono>
#include <cstring>
#include <iostream>
#include <mutex>
#include <nlohmann/json.hpp>
#include <random>
#include <sstream>
#include <thread>

#include "base/bytes.h"
#include "base/check.h"
#include "echo.h"
#include "upwell/upwell.h"

namespace upwell::paths {
namespace {

using Cells = std::vector<std::uint32_t>;
using Clock = std::chrono::steady_clock;
using Json = nlohmann::json;

// Reads and round trips take turns, so that both meet the same noise.
constexpr int kSmallTurns = 40;
constexpr int kSmallCallsPerTurn = 500;

void Check(const Status& status) { UPWELL_CHECK(status.ok(), "{}", status.message()); }

Box ParseBox(const std::string& text) {
  Box box;
  std::istringstream in(text);
  char separator = 0;
  for (Range range; in >> range.start >> separator >> range.stop >> separator >> range.step;) {
    box.push_back(range);
    in >> separator;
  }
  return box;
}

// Does not compress. measure.py has the same hash.
void AppendExpected(const Box& box, const std::vector<std::int64_t>& shape, int dim,
                    std::uint64_t place, Cells& cells) {
  for (std::int64_t i = box[dim].start; i < box[dim].stop; i += box[dim].step) {
    const std::uint64_t here = place * shape[dim] + i;
    if (dim + 1 < box.rank()) {
      AppendExpected(box, shape, dim + 1, here, cells);
    } else {
      const std::uint64_t mixed = here * 0x9e3779b97f4a7c15;
      cells.push_back(((mixed ^ mixed >> 32) * 0x9e3779b97f4a7c15) >> 32);
    }
  }
}

Cells Expected(const Array& array, const Box& box) {
  Cells cells;
  cells.reserve(box.cell_count());
  AppendExpected(box, array.info()->spec.shape, 0, 0, cells);
  return cells;
}

template <typename Call>
double Time(Call call) {
  const Clock::time_point began = Clock::now();
  call();
  return std::chrono::duration<double>(Clock::now() - began).count();
}

double TimeRead(const Array& array, const Box& box, Cells& out) {
  return Time([&] { Check(array.Read(box, std::as_writable_bytes(std::span(out))).status()); });
}

Json Percentiles(std::vector<double> seconds) {
  std::ranges::sort(seconds);
  return {{"p50", seconds[seconds.size() / 2]},
          {"p99", seconds[seconds.size() * 99 / 100]},
          {"max", seconds.back()}};
}

Json SmallReads(const Array& array, const Box& box, const Echo& echo) {
  const Cells expected = Expected(array, box);
  std::vector<double> reads;
  std::vector<double> trips;
  for (int turn = 0; turn < kSmallTurns; ++turn) {
    for (int i = 0; i < kSmallCallsPerTurn; ++i) trips.push_back(Time([&] { echo.RoundTrip(); }));
    for (int i = 0; i < kSmallCallsPerTurn; ++i) {
      Cells out(expected.size());
      reads.push_back(TimeRead(array, box, out));
      UPWELL_CHECK(out == expected);
    }
  }
  return {{"read", Percentiles(reads)}, {"tcp", Percentiles(trips)}};
}

// Threads start each repeat together. It lasts as long as its slowest read; checking is not timed.
Json Reads(const Array& array, int repeats, const std::vector<Box>& boxes) {
  std::vector<double> seconds(boxes.size());
  std::vector<double> slowest;
  std::barrier ready(std::ssize(boxes));
  std::barrier done(std::ssize(boxes),
                    [&]() noexcept { slowest.push_back(std::ranges::max(seconds)); });
  std::vector<std::thread> threads;
  for (std::size_t i = 0; i < boxes.size(); ++i) {
    threads.emplace_back([&, i] {
      const Cells expected = Expected(array, boxes[i]);
      Cells out(expected.size());
      for (int repeat = 0; repeat < repeats; ++repeat) {
        std::ranges::fill(out, 0);
        ready.arrive_and_wait();
        seconds[i] = TimeRead(array, boxes[i], out);
        done.arrive_and_wait();
        UPWELL_CHECK(out == expected);
      }
    });
  }
  for (std::thread& thread : threads) thread.join();
  return {{"seconds", Percentiles(slowest)["p50"]}};
}

// Says when it is ready, so that several processes can start together. Checking is timed too.
Json Flood(const Array& array, int thread_count, const std::vector<Box>& boxes) {
  const auto sum = [](const Cells& cells) { return Checksum(std::as_bytes(std::span(cells))); };
  std::vector<std::uint64_t> sums;
  for (const Box& box : boxes) sums.push_back(sum(Expected(array, box)));
  std::string line;
  std::cout << "ready" << std::endl;
  std::getline(std::cin, line);

  std::mutex mutex;
  std::vector<double> waits;
  std::int64_t bytes = 0;
  const auto read = [&](const std::stop_token& stop) {
    std::minstd_rand random(std::random_device{}());
    for (Cells out; !stop.stop_requested();) {
      const std::size_t i = random() % boxes.size();
      out.resize(boxes[i].cell_count());
      const double wait = TimeRead(array, boxes[i], out);
      UPWELL_CHECK(sum(out) == sums[i]);
      const std::scoped_lock lock(mutex);
      waits.push_back(wait);
      bytes += std::ssize(std::as_bytes(std::span(out)));
    }
  };
  const double seconds = Time([&] {
    std::vector<std::jthread> threads;
    for (int t = 0; t < thread_count; ++t) threads.emplace_back(read);
    std::getline(std::cin, line);
    for (std::jthread& thread : threads) thread.request_stop();
  });
  return {{"rate", static_cast<double>(bytes) / seconds}, {"read", Percentiles(waits)}};
}

Json Streamed(const Array& array, std::chrono::microseconds pause, const std::vector<Box>& boxes) {
  const Stream stream = array.OpenStream();
  Check(stream.Declare(boxes));
  std::vector<double> waits;
  for (const Box& box : boxes) {
    const Cells expected = Expected(array, box);
    std::this_thread::sleep_for(pause);
    Result<Stream::Block> block = Stream::Block{};
    waits.push_back(Time([&] { block = stream.Next(); }));
    Check(block.status());
    UPWELL_CHECK(std::memcmp(block->cells.get(), expected.data(), 4 * expected.size()) == 0);
  }
  return Percentiles(waits);
}

Json Streams(const Cluster& cluster, const Array& array, int pause_us,
             const std::vector<Box>& boxes) {
  const auto snapshot = cluster.TakeSnapshot(array.info()->id);
  Check(snapshot.status());
  const auto frozen = cluster.OpenArray(array.info()->id, &*snapshot);
  Check(frozen.status());
  const std::chrono::microseconds pause(pause_us);
  return {{"live", Streamed(array, pause, boxes)}, {"snapshot", Streamed(*frozen, pause, boxes)}};
}

Json Writes(const Array& array, int thread_count, const std::vector<Box>& boxes) {
  std::vector<Cells> cells;
  for (const Box& box : boxes) cells.push_back(Expected(array, box));
  std::atomic<std::size_t> next = 0;
  const double seconds = Time([&] {
    std::vector<std::jthread> threads;
    for (int t = 0; t < thread_count; ++t) {
      threads.emplace_back([&] {
        for (std::size_t i = next++; i < boxes.size(); i = next++) {
          Check(array.Write(boxes[i], std::as_bytes(std::span(cells[i]))));
        }
      });
    }
  });
  for (std::size_t i = 0; i < boxes.size(); ++i) {
    Cells out(cells[i].size());
    TimeRead(array, boxes[i], out);
    UPWELL_CHECK(out == cells[i]);
  }
  return {{"seconds", seconds}};
}

Json Run(const std::vector<std::string>& words) {
  UPWELL_CHECK(words.size() >= 5, "see the top of main.cpp for the arguments");
  const Echo echo;
  const auto cluster = Cluster::Connect(words[1]);
  Check(cluster.status());
  const auto array = cluster->OpenArray(words[3]);
  Check(array.status());
  if (words[2] == "small") return SmallReads(*array, ParseBox(words[4]), echo);
  std::vector<Box> boxes;
  std::transform(words.begin() + 5, words.end(), std::back_inserter(boxes), ParseBox);
  if (words[2] == "stream") return Streams(*cluster, *array, std::stoi(words[4]), boxes);
  if (words[2] == "flood") return Flood(*array, std::stoi(words[4]), boxes);
  return (words[2] == "read" ? Reads : Writes)(*array, std::stoi(words[4]), boxes);
}

}  // namespace
}  // namespace upwell::paths

int main(int argc, char** argv) { std::cout << upwell::paths::Run({argv, argv + argc}) << '\n'; }
