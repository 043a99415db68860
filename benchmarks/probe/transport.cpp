// The cost of a remote call, beside that of the socket under it.
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <list>
#include <thread>

#include "base/units.h"
#include "host/credentials.h"
#include "host/host_runtime.h"
#include "probe.h"
#include "rpc/caller.h"
#include "rpc/server.h"

namespace upwell::probe {
namespace {

constexpr int kRounds = 10;
constexpr int kCallsPerRound = 2000;
constexpr int kFanOut = 4;
constexpr std::int64_t kSmallBytes = 64;
constexpr std::int64_t kBulkBytes = 4 * kMiB;
constexpr int kBulkCalls = 1000;

// Stands in for a protobuf message.
struct Size {
  std::string SerializeAsString() const { return std::to_string(bytes); }
  bool ParseFromString(const std::string& text) { return (bytes = std::stoll(text)) >= 0; }
  std::int64_t bytes = 0;
};
using Fetch = Method<1, Size, Size, Access::kRead, Channel::kRead>;

Fd BoundSocket(sockaddr_in& address) {
  Fd fd(socket(AF_INET, SOCK_STREAM, 0));
  const int yes = 1;
  address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  UPWELL_CHECK(setsockopt(fd.get(), IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes) == 0 &&
               bind(fd.get(), reinterpret_cast<sockaddr*>(&address), size) == 0 &&
               getsockname(fd.get(), reinterpret_cast<sockaddr*>(&address), &size) == 0);
  return fd;
}

// Two threads that block in recv.
class BarePair {
 public:
  BarePair() {
    sockaddr_in address{};
    near_ = BoundSocket(address);
    const Fd listener = BoundSocket(address);
    UPWELL_CHECK(listen(listener.get(), 1) == 0 &&
                 connect(near_.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) == 0);
    echo_ = std::jthread([far = Fd(accept(listener.get(), nullptr, nullptr))] {
      std::array<char, kSmallBytes> data{};
      while (recv(far.get(), data.data(), data.size(), MSG_WAITALL) > 0) {
        send(far.get(), data.data(), data.size(), 0);
      }
    });
  }

  void Exchange() {
    std::array<char, kSmallBytes> data{};
    send(near_.get(), data.data(), data.size(), 0);
    UPWELL_CHECK(recv(near_.get(), data.data(), data.size(), MSG_WAITALL) == kSmallBytes);
  }

 private:
  std::jthread echo_;
  Fd near_;
};

class ServerThread {
 public:
  explicit ServerThread(const NetworkOptions& options)
      : runtime_(Must(HostRuntime::Create(options))), server_(*runtime_, {}, counters_) {
    std::ranges::fill(std::span(cells_.mutable_data(), cells_.size()), std::byte{1});
    server_.Handle<Fetch>(
        [this](const Size& size, Bytes, const Call&) -> Task<Result<Answer<Size>>> {
          co_return Answer<Size>{size, {cells_.Slice(0, size.bytes)}};
        });
    sockaddr_in free_port{};
    BoundSocket(free_port);
    address = fmt::format("127.0.0.1:{}", ntohs(free_port.sin_port));
    const Scheduler::Enter enter(*runtime_);
    UPWELL_CHECK(server_.Listen(address).ok());
    thread_ = std::jthread([this] { runtime_->RunForever(); });
  }
  ~ServerThread() { runtime_->Stop(); }

  std::string address;

 private:
  std::unique_ptr<HostRuntime> runtime_;
  Counters counters_;
  Bytes cells_ = Bytes::Allocate(kBulkBytes);
  Server server_;
  std::jthread thread_;
};

// Reuses memory, as the client's allocator and iperf3 do. Nothing reads these cells.
Bytes Recycle(std::size_t size) {
  static const Bytes buffer = Bytes::Allocate(kBulkBytes);
  return buffer.Slice(0, size);
}

void Measure(const std::string& label, const NetworkOptions& options) {
  std::list<ServerThread> servers;
  for (int i = 0; i < kFanOut; ++i) servers.emplace_back(options);
  const auto runtime = Must(HostRuntime::Create(options));
  const Scheduler::Enter enter(*runtime);
  Caller caller(*runtime, {});
  auto fetch = [&](std::size_t server, std::int64_t bytes) -> Task<Status> {
    const std::string& address = std::next(servers.begin(), server)->address;
    const auto reply = Must(co_await caller.Call<Fetch>(address, {bytes}, Now() + 30s));
    UPWELL_CHECK(std::ssize(reply.cells) == bytes);
    co_return Status();
  };
  auto fan_out = [&](std::size_t server) { return fetch(server, 128 * kKiB / kFanOut); };

  // The cases take turns, so that a busy machine burdens them alike.
  BarePair bare;
  std::map<std::string, std::vector<Duration>> samples;
  auto time = [&](const std::string& what, auto call) {
    std::vector<Duration>& times = samples[what];
    for (int i = 0; i < kCallsPerRound; ++i) {
      const MonotonicTime began = Now();
      call();
      times.push_back(Now() - began);
    }
  };
  for (int round = 0; round < kRounds; ++round) {
    time("bare TCP, 64 B", [&] { bare.Exchange(); });
    time(label + " call, 64 B", [&] { std::ignore = runtime->Run(fetch(0, kSmallBytes)); });
    time(label + " calls, 4 x 32 KiB",
         [&] { std::ignore = runtime->Run(ForEach(kFanOut, kFanOut, fan_out)); });
  }
  time(label + " first call", [&] {
    Caller fresh(*runtime, {});
    Must(runtime->Run(fresh.Call<Fetch>(servers.front().address, {}, Now() + 30s)));
  });
  for (const auto& [what, times] : samples) PrintLatencies(what, times);

  const MonotonicTime began = Now();
  std::ignore =
      runtime->Run(ForEach(kBulkCalls, 2, [&](std::size_t) { return fetch(0, kBulkBytes); }));
  fmt::print("{:<32} {:.2f} GB/s\n", label + " one stream of 4 MiB",
             kBulkCalls * kBulkBytes / Seconds(Now() - began) / 1e9);
}

}  // namespace

void Transport(const std::string& credentials) {
  Measure("plain", {.allocate_cells = Recycle});
  if (!credentials.empty())
    Measure("TLS", {.tls = Must(LoadCredentials(credentials)).tls, .allocate_cells = Recycle});
}

}  // namespace upwell::probe
