#include "client/ahead/load_ahead.h"

#include "client/read/routing.h"
#include "forecast/announcement.h"
#include "grid/cuts.h"
#include "wire/methods.h"

namespace upwell {
namespace {

// For all owners together. They have one round at a time, which keeps the list in order.
constexpr std::int64_t kChunksPerRound = 4096;
constexpr std::size_t kMaxRemembered = 250'000;
constexpr Duration kRoundPatience = 1s;

pb::HintRequest HintFor(const Layout& layout, ReaderId id, std::string hint) {
  pb::HintRequest request;
  request.set_array(Raw(layout.array));
  request.set_reader(Raw(id));
  request.set_hint(std::move(hint));
  return request;
}

Task<> Deliver(Client& client, std::string address, pb::HintRequest request) {
  std::ignore = co_await client.caller().Call<HintMethod>(address, request, Now() + kRoundPatience);
}

// A node that restarts is another member, and has forgotten what it was told.
std::vector<std::uint64_t> Owners(const ClusterView::Routes& routes) {
  std::vector<std::uint64_t> members;
  for (std::size_t shard = 0; shard < routes.map->shard_count(); ++shard) {
    const auto owner = ChooseNode(routes, static_cast<ShardId>(shard));
    members.push_back(owner ? routes.map->Find(*owner)->member() : 0);
  }
  return members;
}

}  // namespace

LoadAhead::LoadAhead(Client& client, std::shared_ptr<const Layout> layout)
    : client_(client), layout_(std::move(layout)), id_{client.runtime().Random()} {
  following_.Spawn(FollowOwners());
}

LoadAhead::~LoadAhead() { Withdraw(); }

void LoadAhead::Withdraw() {
  for (const std::string& address : std::exchange(told_, {}))
    client_.Spawn(Deliver(client_, address, HintFor(*layout_, id_, "")));
}

void LoadAhead::Add(std::span<const Box> boxes) {
  unsent_.insert(unsent_.end(), boxes.begin(), boxes.end());
  if (sending_.size() == 0) sending_.Spawn(Send());
}

void LoadAhead::Pass(std::size_t count) {
  for (; count > 0 && !sent_.empty(); --count) sent_.pop_front();
}

// The process that announces may read nothing, and so would not hear of a new map.
Task<> LoadAhead::FollowOwners() {
  for (auto known = client_.view().routes();;) {
    co_await Sleep(kRoundPatience);
    if (!sent_.empty()) std::ignore = co_await client_.RefreshMap();
    co_await sending_.Join();
    const auto old = std::exchange(known, client_.view().routes());
    if (old == known || Owners(*old) == Owners(*known)) continue;
    Withdraw();
    id_ = ReaderId{client_.runtime().Random()};
    const std::vector<Box> boxes(sent_.begin(), sent_.end());
    sent_.clear();
    Add(boxes);
  }
}

Task<> LoadAhead::Send() {
  co_await Yield();  // More boxes are likely to follow.
  for (std::int64_t cuts_sent = 0; !unsent_.empty();) {
    const auto routes = client_.view().routes();
    std::map<NodeId, std::string> hints;
    for (std::int64_t room = kChunksPerRound; room > 0 && !unsent_.empty();) {
      const Cuts cuts(*layout_, unsent_.front());
      for (; cuts_sent < cuts.size() && room > 0; ++cuts_sent, --room) {
        const ChunkKey chunk = cuts.ChunkAt(cuts_sent);
        if (const auto owner = ChooseNode(*routes, layout_->ShardOf(chunk)))
          AppendAnnounced(*layout_, chunk, hints[*owner]);
      }
      if (cuts_sent < cuts.size()) break;
      sent_.push_back(unsent_.front());
      if (sent_.size() > kMaxRemembered) sent_.pop_front();
      unsent_.pop_front();
      cuts_sent = 0;
    }
    Scope round;
    for (auto& [owner, hint] : hints) {
      const std::string& address = *told_.insert(routes->map->Find(owner)->address()).first;
      round.Spawn(Deliver(client_, address, HintFor(*layout_, id_, std::move(hint))));
    }
    co_await round.Join();
  }
}

}  // namespace upwell
