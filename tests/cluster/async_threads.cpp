// Writes the first cells of the array that is named, many times without blocking, and prints on how
// many threads the callbacks ran.
#include <unistd.h>
#include <upwell/upwell.h>

#include <array>
#include <cstdlib>
#include <future>
#include <iostream>
#include <set>
#include <vector>

int main(int, char** words) {
  const auto cluster = upwell::Cluster::Connect(std::getenv("UPWELL_CLUSTER"));
  const auto array = cluster->OpenArray(words[1]);
  const std::array<std::int64_t, 4> cells{1, 2, 3, 4};
  std::vector<std::future<pid_t>> outcomes;
  for (int i = 0; i < 100; ++i) {
    const auto thread = std::make_shared<std::promise<pid_t>>();
    outcomes.push_back(thread->get_future());
    array->WriteAsync(
        upwell::Box{{0, 4}}, std::as_bytes(std::span(cells)),
        [thread](const upwell::Status& status) { thread->set_value(status.ok() ? gettid() : 0); });
  }
  std::set<pid_t> threads;
  for (auto& outcome : outcomes) threads.insert(outcome.get());
  std::cout << threads.size() << '\n';
  return threads.contains(0) ? 1 : 0;
}
