// Writes four monthly times, in hours, to the array that is named, without blocking.
#include <upwell/upwell.h>

#include <array>
#include <cstdlib>
#include <future>

int main(int, char** words) {
  const auto cluster = upwell::Cluster::Connect(std::getenv("UPWELL_CLUSTER"));
  const auto times = cluster->OpenArray(words[1]);
  const std::array<std::int64_t, 4> hours{0, 720, 1440, 2160};
  std::promise<bool> written;
  times->WriteAsync(upwell::Box{{0, 4}}, std::as_bytes(std::span(hours)),
                    [&written](const upwell::Status& status) { written.set_value(status.ok()); });
  return written.get_future().get() ? 0 : 1;
}
