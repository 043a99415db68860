// The simulated datagrams: they are lost where a stream would be held up, and overtake each other.
#pragma once

#include <map>

#include "runtime/datagrams.h"

namespace upwell::sim {

class Process;
class World;

// Goes by the streams' conditions, cuts and firewalls. An endpoint is an address as it is written.
class SimDatagrams {
 public:
  explicit SimDatagrams(World& world) : world_(world) {}

  std::unique_ptr<DatagramSocket> Open(Process& process, Signal& arrived);
  Result<std::shared_ptr<void>> Serve(Process& process, const std::string& address,
                                      std::size_t size, Datagrams::Responder respond);

  // These two may change at any time.
  double loss_chance = 0;  // At 1, a firewall drops them all.
  // Asked as each sets out. Gives how much longer it takes, or `Duration::max()` to lose it.
  std::function<Duration(const Process& from, const Process& to)> detain;

 private:
  struct Inbox;
  class Socket;
  class Server;

  void Carry(const std::shared_ptr<Inbox>& from, const std::shared_ptr<Inbox>& to,
             std::span<const std::byte> datagram);

  World& world_;
  std::map<std::string, std::weak_ptr<Inbox>> served_;
};

}  // namespace upwell::sim
