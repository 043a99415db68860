#include "sim/runtime/network.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <deque>
#include <numeric>

#include "base/limits.h"
#include "base/status.h"
#include "sim/runtime/world.h"

namespace upwell::sim {
namespace {

constexpr DurationRange kTimeToNoticePowerLoss{1s, 15s};
constexpr DurationRange kRetransmissionDelay{0s, 400ms};
constexpr DurationRange kRetransmissionTimeout{200ms, 400ms};
// Connections share a link packet by packet, so a message of one packet waits only for the switch's
// buffer, and not for the whole of the large messages before it.
constexpr std::int64_t kPacketBytes = 1500;
constexpr Duration kSwitchBuffer = 50ms;

struct Queued {
  std::string head;
  std::vector<Bytes> cells;
  std::shared_ptr<void> keep;
};

struct InFlight {
  std::string head;
  Bytes cells;
  Duration arrives{};
  bool ends_stream = false;
  bool in_order = false;  // The end is no reset.

  std::int64_t size_bytes() const { return static_cast<std::int64_t>(head.size() + cells.size()); }
};

Status Broken() { return Error(Code::kUnavailable, "the connection was lost"); }

}  // namespace

// One direction of a connection.
struct SimNetwork::Stream {
  Process* sender = nullptr;
  std::deque<Queued> queued;
  std::deque<InFlight> in_flight;
  std::int64_t unread_bytes = 0;
  bool ended = false;    // The sender has closed, or knows that the connection failed.
  bool unheard = false;  // The receiver has closed, and the sender's machine knows.
  Signal changed;

  void Launch(InFlight message) {
    unread_bytes += message.size_bytes();
    in_flight.push_back(std::move(message));
    changed.NotifyAll();
  }
};

// Side 0 connected, and side 1 accepted. Each sends on the stream of its number.
struct SimNetwork::Link : std::enable_shared_from_this<Link> {
  explicit Link(World& owner) : world(owner) {}

  // Moves queued messages into the window.
  void Pump(int side) {
    const Conditions& now = world.network().conditions;
    Stream& stream = streams.at(side);
    const Scheduler::Enter enter(*stream.sender);
    while (!stream.queued.empty() && (stream.unread_bytes < now.window_bytes || stream.unheard)) {
      Queued next = std::move(stream.queued.front());
      stream.queued.pop_front();
      InFlight message{std::move(next.head), Bytes::Copy(Bytes::Join(next.cells).span()),
                       world.now() + world.dice().Between(now.latency)};
      if (world.dice().Chance(now.delay_chance)) message.arrives += world.dice().Between(now.delay);
      message.arrives +=
          world.network().Cross(stream.sender->host(), true, message.size_bytes()) +
          world.network().Cross(streams.at(1 - side).sender->host(), false, message.size_bytes());
      if (side == 0 && world.dice().Chance(now.repeat_chance)) {
        world.After(world.dice().Between(now.delay), [link = shared_from_this(), message] {
          if (!link->streams[0].ended) link->streams[0].Launch(message);
        });
      }
      world.network().sent_bytes += message.size_bytes();
      stream.Launch(std::move(message));
    }
  }

  // What is already in flight still arrives, and then the end.
  void End(int side, bool in_order = false) {
    Stream& stream = streams.at(side);
    if (std::exchange(stream.ended, true)) return;
    const bool silent = stream.sender->state() == Process::State::kPoweredOff;
    const DurationRange wait = silent ? kTimeToNoticePowerLoss : world.network().conditions.latency;
    const Duration delay = world.dice().Between(wait);
    stream.Launch(
        {.arrives = world.now() + delay, .ends_stream = true, .in_order = in_order && !silent});
    // From then on, the other side's sends fail instead of backing up, even if it never receives.
    world.After(delay, [weak = weak_from_this(), other = 1 - side] {
      const std::shared_ptr<Link> link = weak.lock();
      if (!link) return;
      link->streams.at(other).unheard = true;
      link->Pump(other);
    });
    const Scheduler::Enter enter(*stream.sender);
    std::exchange(stream.queued, {});
  }

  // A host that is back from a power loss answers the next packet of an old connection with a
  // reset.
  void NoteReturnOf(const std::string& host) {
    for (Stream& stream : streams) {
      if (!stream.ended || stream.sender->host() != host) continue;
      Duration& end = stream.in_flight.back().arrives;
      end = std::min(end, world.now() + world.dice().Between(kRetransmissionDelay));
      stream.changed.NotifyAll();
    }
  }

  // Requires a message in flight from that side.
  bool IsHeldUp(int side) const {
    const SimNetwork& network = world.network();
    const Process& from = *streams.at(side).sender;
    const Process& to = *streams.at(1 - side).sender;
    const InFlight& next = streams.at(side).in_flight.front();
    return network.IsCut(from.host(), to.host()) ||
           network.FirewallOf(streams[1].sender->host()) == Firewall::kDrops ||
           (network.hold && !next.ends_stream &&
            network.hold({from, to, next.head, next.cells.size()}));
  }

  void Reset() {
    for (const int side : {0, 1}) {
      Stream& stream = streams.at(side);
      if (stream.ended) continue;
      stream.in_flight.resize(world.dice().Below(stream.in_flight.size() + 1));
      End(side);
    }
  }

  World& world;
  std::array<Stream, 2> streams;
};

class SimNetwork::Endpoint final : public Connection {
 public:
  Endpoint(std::shared_ptr<Link> link, int side) : link_(std::move(link)), side_(side) {}
  Endpoint(const Endpoint&) = delete;
  Endpoint& operator=(const Endpoint&) = delete;
  ~Endpoint() override { link_->End(side_, /*in_order=*/true); }

  // A message of many packets is arriving for as long as it is on its way.
  PathState Path() const override {
    PathState path;
    for (const int side : {0, 1}) {
      const Stream& stream = link_->streams.at(side);
      if (stream.in_flight.empty()) continue;
      const InFlight& next = stream.in_flight.front();
      if (stream.ended || link_->IsHeldUp(side)) {
        path.resending = true;
      } else if (side != side_ &&
                 (next.arrives <= link_->world.now() || next.size_bytes() > kPacketBytes)) {
        path.silent_for = {};
      }
    }
    const std::string& here = link_->streams.at(side_).sender->host();
    path.resending |= link_->world.network().IsCut(PeerAddress(), here);
    return path;
  }

  std::string PeerAddress() const override { return link_->streams.at(1 - side_).sender->host(); }

  void Send(std::string head, std::vector<Bytes> cells, std::shared_ptr<void> keep) override {
    UPWELL_CHECK(std::ssize(head) <= kMaxMessageHeadBytes &&
                 TotalSize(cells) <= std::size_t{kMaxMessageCellBytes});
    Stream& out = link_->streams.at(side_);
    if (out.ended || !out.sender->alive()) return;
    World& world = link_->world;
    out.sender->Spend(world.network().conditions.cpu_cost);
    out.queued.push_back({std::move(head), std::move(cells), std::move(keep)});
    link_->Pump(side_);
    if (world.dice().Chance(world.network().conditions.reset_chance)) link_->Reset();
  }

  Task<Result<MessageHead>> ReceiveHead() override {
    UPWELL_CHECK(cells_.empty(), "the last message's cells were not received");
    if (std::exchange(failed_, true)) co_return Broken();
    absl::Cleanup fail = [link = link_, side = side_] { link->End(side, /*in_order=*/true); };
    World& world = link_->world;
    SimNetwork& network = world.network();
    Stream& in = link_->streams.at(1 - side_);
    Process& self = *link_->streams.at(side_).sender;
    for (;;) {
      if (in.in_flight.empty()) {
        co_await in.changed.Wait();
        continue;
      }
      const InFlight& next = in.in_flight.front();
      if (next.arrives > world.now()) {
        co_await in.changed.Wait(self.ClockAt(next.arrives) + 1ns);
      } else if (link_->IsHeldUp(1 - side_)) {
        co_await network.changed_.Wait();
      } else {
        break;
      }
    }
    if (in.in_flight.front().in_order)
      co_return Status(Code::kUnavailable, "the other side closed it", Cause::kClosedInOrder);
    if (in.in_flight.front().ends_stream) co_return Broken();
    std::move(fail).Cancel();
    failed_ = false;
    self.Spend(network.conditions.cpu_cost);

    InFlight message = std::move(in.in_flight.front());
    in.in_flight.pop_front();
    in.unread_bytes -= message.size_bytes();
    link_->Pump(1 - side_);
    // Not the head's bytes in order, since Protocol Buffers shuffles the entries of a map.
    world.Fingerprint(
        std::accumulate(message.head.begin(), message.head.end(), message.cells.size()));
    cells_ = std::move(message.cells);
    co_return MessageHead{std::move(message.head), cells_.size()};
  }

  Task<Result<Bytes>> ReceiveCells() override { co_return std::exchange(cells_, {}); }

 private:
  std::shared_ptr<Link> link_;
  int side_;
  Bytes cells_;
  bool failed_ = false;  // Also while a receive is under way, which may be cancelled.
};

class SimNetwork::Port final : public Listener {
 public:
  Port(SimNetwork& network, Process& process, std::string address)
      : network_(network), process_(process), address_(std::move(address)) {
    network_.ports_[address_] = this;
  }
  Port(const Port&) = delete;
  Port& operator=(const Port&) = delete;
  ~Port() override { network_.ports_.erase(address_); }

  Task<Result<std::unique_ptr<Connection>>> Accept() override {
    while (backlog_.empty()) co_await arrived_.Wait();
    std::unique_ptr<Connection> connection = std::move(backlog_.front());
    backlog_.pop_front();
    co_return connection;
  }

  std::unique_ptr<Connection> Admit(Process& caller) {
    auto link = std::make_shared<Link>(network_.world_);
    link->streams[0].sender = &caller;
    link->streams[1].sender = &process_;
    if (network_.links_.size() == network_.links_.capacity())
      std::erase_if(network_.links_, [](const auto& old) { return old.expired(); });
    network_.links_.push_back(link);
    backlog_.push_back(std::make_unique<Endpoint>(link, 1));
    arrived_.NotifyAll();
    return std::make_unique<Endpoint>(link, 0);
  }

  const std::string& host() const { return process_.host(); }

 private:
  SimNetwork& network_;
  Process& process_;
  std::string address_;
  std::deque<std::unique_ptr<Connection>> backlog_;
  Signal arrived_;
};

Task<Result<std::unique_ptr<Connection>>> SimNetwork::Connect(Process& process,
                                                              std::string address) {
  co_await Sleep(2 * world_.dice().Between(conditions.latency));
  for (;;) {
    const auto port = ports_.find(address);
    if (port == ports_.end() || (FirewallOf(port->second->host()) >= Firewall::kRejects &&
                                 port->second->host() != process.host())) {
      co_return Status(Code::kUnavailable,
                       fmt::format("cannot connect to {}: Connection refused", address),
                       Cause::kRefused);
    }
    const std::string& host = port->second->host();
    if (FirewallOf(host) != Firewall::kDrops && !IsCut(process.host(), host) &&
        !IsCut(host, process.host())) {
      co_return port->second->Admit(process);
    }
    co_await changed_.Wait();
  }
}

Result<std::unique_ptr<Listener>> SimNetwork::Listen(Process& process, const std::string& address) {
  if (ports_.contains(address)) return Error(Code::kUnavailable, "{} is in use", address);
  for (const std::weak_ptr<Link>& weak : links_) {
    if (const std::shared_ptr<Link> link = weak.lock()) link->NoteReturnOf(process.host());
  }
  return std::unique_ptr<Listener>(std::make_unique<Port>(*this, process, address));
}

Duration SimNetwork::Cross(const std::string& host, bool outward, std::int64_t bytes) {
  const auto found = host_links.find(host);
  if (found == host_links.end()) return {};
  const HostLink& link = found->second;
  Duration lost = link.latency;
  if (world_.dice().Chance(link.loss_chance)) lost += world_.dice().Between(kRetransmissionTimeout);
  if (link.bytes_per_s == 0) return lost;
  Duration& busy_until = link_busy_until_[{host, outward}];
  const std::chrono::duration<double> sending(static_cast<double>(bytes) / link.bytes_per_s);
  busy_until = std::max(busy_until, world_.now()) + std::chrono::duration_cast<Duration>(sending);
  const Duration queued = busy_until - world_.now();
  return lost + (bytes <= kPacketBytes ? std::min(queued, kSwitchBuffer) : queued);
}

void SimNetwork::NoteClockChangeOf(const Process& process) {
  for (const std::weak_ptr<Link>& weak : links_) {
    const std::shared_ptr<Link> link = weak.lock();
    for (const int side : {0, 1}) {
      if (link && link->streams.at(side).sender == &process) {
        link->streams.at(1 - side).changed.NotifyAll();
      }
    }
  }
}

void SimNetwork::Cut(const std::string& from, const std::string& to) { ++cuts_[{from, to}]; }

void SimNetwork::Heal(const std::string& from, const std::string& to) {
  const auto cut = cuts_.find({from, to});
  if (cut != cuts_.end() && --cut->second == 0) cuts_.erase(cut);
  changed_.NotifyAll();
}

void SimNetwork::HealAll() {
  cuts_.clear();
  changed_.NotifyAll();
}

bool SimNetwork::IsCut(const std::string& from, const std::string& to) const {
  return !cuts_.empty() && cuts_.contains({from, to});
}

SimNetwork::Firewall SimNetwork::FirewallOf(const std::string& host) const {
  const auto found = firewalls_.find(host);
  return found == firewalls_.end() ? Firewall::kOpen : found->second;
}

void SimNetwork::SetFirewall(const std::string& host, Firewall firewall) {
  firewalls_[host] = firewall;
  changed_.NotifyAll();
  for (const std::weak_ptr<Link>& weak : std::vector(links_)) {
    const std::shared_ptr<Link> link = weak.lock();
    if (!link || link->streams[1].sender->host() != host || link->streams[0].sender->host() == host)
      continue;
    if (firewall == Firewall::kRejects) link->Reset();
    if (firewall != Firewall::kDeadProxy) continue;
    for (const int side : {0, 1}) link->End(side, /*in_order=*/true);
  }
}

void SimNetwork::Reset(const std::string& host) {
  for (const std::weak_ptr<Link>& weak : std::vector(links_)) {
    const std::shared_ptr<Link> link = weak.lock();
    const auto is_hosts = [&host](const Stream& stream) { return stream.sender->host() == host; };
    if (link && std::ranges::any_of(link->streams, is_hosts)) link->Reset();
  }
}

}  // namespace upwell::sim
