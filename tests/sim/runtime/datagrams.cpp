#include "sim/runtime/datagrams.h"

#include <deque>

#include "base/status.h"
#include "sim/runtime/world.h"

namespace upwell::sim {
namespace {

constexpr std::size_t kQueuedDatagrams = 256;

}  // namespace

// What a socket holds, also while its process is paused.
struct SimDatagrams::Inbox {
  struct Arrival {
    std::vector<std::byte> bytes;
    std::weak_ptr<Inbox> sender;
  };

  Process& process;
  Signal& arrived;
  std::deque<Arrival> queue = {};
};

class SimDatagrams::Socket final : public DatagramSocket {
 public:
  Socket(SimDatagrams& network, Process& process, Signal& arrived)
      : network_(network), inbox_(std::make_shared<Inbox>(Inbox{process, arrived})) {}

  void Send(std::span<const Endpoint> to, std::span<const std::byte> datagram) override {
    for (const Endpoint& address : to) {
      const std::shared_ptr<Inbox> server = network_.served_[address].lock();
      if (server && network_.world_.network().FirewallOf(server->process.host()) ==
                        SimNetwork::Firewall::kOpen) {
        network_.Carry(inbox_, server, datagram);
      }
    }
  }

  bool Receive(std::span<std::byte> datagram) override {
    auto& queue = inbox_->queue;
    while (!queue.empty() && queue.front().bytes.size() != datagram.size()) queue.pop_front();
    if (queue.empty()) return false;
    std::ranges::copy(queue.front().bytes, datagram.begin());
    queue.pop_front();
    return true;
  }

 private:
  SimDatagrams& network_;
  const std::shared_ptr<Inbox> inbox_;
};

class SimDatagrams::Server {
 public:
  Server(SimDatagrams& network, Process& process, std::size_t size, Datagrams::Responder respond)
      : inbox_(std::make_shared<Inbox>(Inbox{process, arrived_})) {
    running_.Spawn(Run(network, size, std::move(respond)));
  }

  const std::shared_ptr<Inbox>& inbox() const { return inbox_; }

 private:
  Task<> Run(SimDatagrams& network, std::size_t size, Datagrams::Responder respond) {
    for (auto& queue = inbox_->queue;; queue.pop_front()) {
      while (queue.empty()) co_await arrived_.Wait();
      auto& [bytes, sender] = queue.front();
      if (bytes.size() == size && respond(bytes, Now()) && !sender.expired())
        network.Carry(inbox_, sender.lock(), bytes);
    }
  }

  Signal arrived_;
  const std::shared_ptr<Inbox> inbox_;
  Scope running_;
};

std::unique_ptr<DatagramSocket> SimDatagrams::Open(Process& process, Signal& arrived) {
  return std::make_unique<Socket>(*this, process, arrived);
}

Result<std::shared_ptr<void>> SimDatagrams::Serve(Process& process, const std::string& address,
                                                  std::size_t size, Datagrams::Responder respond) {
  if (!served_[address].expired()) return Error(Code::kUnavailable, "{} is in use", address);
  const auto server = std::make_shared<Server>(*this, process, size, std::move(respond));
  served_[address] = server->inbox();
  return {server};
}

void SimDatagrams::Carry(const std::shared_ptr<Inbox>& from, const std::shared_ptr<Inbox>& to,
                         std::span<const std::byte> datagram) {
  SimNetwork& streams = world_.network();
  const SimNetwork::Conditions& conditions = streams.conditions;
  Dice& dice = world_.dice();
  const std::string& here = from->process.host();
  const std::string& there = to->process.host();
  Duration takes = detain ? detain(from->process, to->process) : Duration{};
  if (takes == Duration::max() || streams.IsCut(here, there) || dice.Chance(loss_chance)) return;

  takes += dice.Between(conditions.latency) + streams.Cross(here, true, std::ssize(datagram));
  takes += streams.Cross(there, false, std::ssize(datagram));
  if (dice.Chance(conditions.delay_chance)) takes += dice.Between(conditions.delay);
  const auto arrive = [arrival = Inbox::Arrival{{datagram.begin(), datagram.end()}, from},
                       weak = std::weak_ptr(to)] {
    const std::shared_ptr<Inbox> inbox = weak.lock();
    if (!inbox || inbox->queue.size() == kQueuedDatagrams) return;
    inbox->queue.push_back(arrival);
    inbox->arrived.NotifyAll();
  };
  world_.After(takes, arrive);
  if (dice.Chance(conditions.repeat_chance))
    world_.After(takes + dice.Between(conditions.delay), arrive);
}

}  // namespace upwell::sim
