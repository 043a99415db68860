#include "node/window_service.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "base/sabotage.h"
#include "node/selections.h"

namespace upwell {
namespace {

// A slot takes 96 bytes, so the table adds at most 0.3% to the memory cap.
constexpr std::int64_t kMemoryPerSlot = 32 * kKiB;
constexpr std::int64_t kFewestSlots = 64;
constexpr std::int64_t kMostSlots = 1 << 19;
// Waking this node would cost a reader more than its read does. So while notes come, it polls.
constexpr Duration kPollPeriod = 4ms;
constexpr Duration kListenTime = 500ms;
constexpr Duration kIdlePeriod = 100ms;

}  // namespace

WindowService::WindowService(NodeContext& node, Follower& follower, MemoryCache& memory,
                             PieceStore& pieces, Images& images, ImageService& service)
    : node_(node),
      follower_(follower),
      memory_(memory),
      pieces_(pieces),
      images_(images),
      service_(service),
      reads_(node.counters["reads"]),
      ready_reads_(node.counters["reads_ready"]),
      direct_reads_(node.counters["direct_reads"]) {
  if (!node.options.direct_reads) return;
  const std::size_t slots = std::bit_floor<std::size_t>(
      std::clamp(node.options.memory_bytes / kMemoryPerSlot, kFewestSlots, kMostSlots));
  auto offer =
      node.world.runtime.memory_sharing().Offer(WindowWriter::BytesFor(slots), NoteRing::Bytes());
  if (!offer.ok()) {
    spdlog::warn("clients on this machine will read over TCP: {}", offer.status().message());
    return;
  }
  open_ = std::make_unique<Open>(*std::move(offer), slots);
  follower.Observe([this](const AppliedRecord& /*applied*/) { FollowLog(); });
  follower.OnGivingUpLease([this] { Vouch(); });
  pieces.OnIntent([this](const ChunkKey& chunk) {
    if (!Sabotaged("window-ignores-intents")) Hide(chunk);
  });
  memory.OnChange([this](const ChunkKey& chunk, bool kept) {
    Hide(chunk);
    if (kept) Show(chunk);
  });
}

Task<> WindowService::Run() {
  while (open_ != nullptr) {
    const bool listening = Now() < listen_until_;
    open_->notes.SetListening(listening);
    co_await woken_.Wait(Now() + (listening ? kPollPeriod : kIdlePeriod));
    ReceiveNotes();
    Vouch();
    Age();
  }
}

const std::string* WindowService::TicketFor(const std::string& place) const {
  const bool here = !place.empty() && place == node_.world.runtime.memory_sharing().place();
  return open_ != nullptr && here ? &open_->offer->ticket : nullptr;
}

void WindowService::Show(const ChunkKey& chunk) {
  if (open_ == nullptr || pieces_.HasIntentOn(chunk)) return;
  const auto array = node_.state().catalog->Find(chunk.array);
  if (!array || !node_.Owns(array->layout->ShardOf(chunk))) return;
  const Image* image = images_.Peek(*array->layout, chunk, node_.state().version);
  if (image == nullptr) return;
  if (image->version > aged_through_ && node_.options.direct_after > 0ns) {
    young_.insert(chunk);
    return;
  }
  const auto& dropped = array->dropped.runs();
  open_->window.ShowArray(chunk.array,
                          {array->shape_version, dropped.empty() ? 0 : dropped.rbegin()->second});
  open_->window.ShowImage(chunk, image->version, image->cells);
}

void WindowService::Hide(const ChunkKey& chunk) {
  if (open_ != nullptr) open_->window.HideImage(chunk);
}

void WindowService::FollowLog() {
  const LogState& state = node_.state();
  if (catalog_ != state.catalog) {
    catalog_ = state.catalog;
    if (!Sabotaged("window-ignores-catalog")) open_->window.HideArrays();
  }
  if (std::exchange(map_version_, state.map_version) != state.map_version) {
    open_->window.HideAll();
    Vouch();
  }
}

void WindowService::Vouch() { open_->window.Vouch(node_.state().version, follower_.LeaseExpiry()); }

void WindowService::Age() {
  const Version newest = generations_.empty() ? aged_through_ : generations_.back().version;
  const MonotonicTime now = Now();
  if (newest != node_.state().version || !young_.empty()) {
    generations_.push_back(
        {now + node_.options.direct_after, node_.state().version, std::exchange(young_, {})});
  }
  for (; !generations_.empty() && generations_.front().of_age <= now; generations_.pop_front()) {
    aged_through_ = generations_.front().version;
    for (const ChunkKey& chunk : generations_.front().chunks) Show(chunk);
  }
}

void WindowService::ReceiveNotes() {
  if (open_ == nullptr) return;
  pb::HintRequest note;
  open_->notes.Receive([&](std::string_view text) {
    if (note.ParseFromArray(text.data(), static_cast<int>(text.size()))) Take(note);
  });
}

Answered<HintMethod> WindowService::Hint(const pb::HintRequest& note) {
  ReceiveNotes();
  Take(note);
  co_return Answer<pb::Empty>{};
}

void WindowService::Take(const pb::HintRequest& note) {
  const auto array = node_.state().catalog->Find(ArrayId{note.array()});
  if (!array) return;
  std::vector<ChunkKey> chunks;
  if (const auto read = SelectCuts(*array, note.read()); read.ok() && !read->cuts.empty()) {
    for (const Cut& cut : read->cuts) {
      if (!node_.Owns(array->layout->ShardOf(cut.chunk))) continue;
      memory_.NoteRead(cut.chunk);
      chunks.push_back(cut.chunk);
    }
    ++reads_;
    ++ready_reads_;
    ++direct_reads_;
    const MonotonicTime now = Now();
    if (std::exchange(listen_until_, now + kListenTime) <= now) woken_.NotifyAll();
  }
  service_.Learn(array->layout, std::move(chunks), ReaderId{note.reader()}, note.hint());
}

}  // namespace upwell
