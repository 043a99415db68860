#include "rpc/caller.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_map.h>

#include <algorithm>
#include <array>
#include <utility>

#include "rpc/link.h"

namespace upwell {
namespace {

constexpr std::size_t kMaxStreamsPerChannel = 8;

// A link that is replaced lives on until its last call ends.
struct Stream {
  Stream(Runtime& runtime, const std::string& address, const CallerOptions& options)
      : link(runtime, address, options) {}

  Link link;
  int large_calls = 0;
};

using Streams = std::vector<std::shared_ptr<Stream>>;

}  // namespace

struct Caller::State {
  // Never empty. The first carries the small calls.
  Streams& StreamsTo(const std::string& address, Channel channel) {
    Streams& streams = channels[address].at(static_cast<std::size_t>(channel));
    // What broke one has probably broken the rest, and each would cost a call to find that out.
    if (!std::ranges::all_of(streams, [](const auto& stream) { return stream->link.Usable(); })) {
      streams.clear();
    }
    if (streams.empty()) streams.push_back(std::make_shared<Stream>(runtime, address, options));
    return streams;
  }

  std::shared_ptr<Stream> ChooseForLargeCall(const std::string& address, Streams& streams) {
    const auto idlest = std::ranges::min_element(streams, {}, &Stream::large_calls);
    if ((*idlest)->large_calls == 0 || busy_streams >= options.max_streams ||
        streams.size() == kMaxStreamsPerChannel) {
      return *idlest;
    }
    return streams.emplace_back(std::make_shared<Stream>(runtime, address, options));
  }

  template <typename Visit>
  void ForEachLink(const std::string& address, Visit visit) const {
    const auto found = channels.find(address);
    if (found == channels.end()) return;
    for (const Channel channel : {Channel::kControl, Channel::kRead, Channel::kBulk}) {
      for (const auto& stream : found->second.at(static_cast<std::size_t>(channel)))
        visit(channel, stream->link);
    }
  }

  Runtime& runtime;
  CallerOptions options;
  absl::btree_map<std::string, std::array<Streams, kChannelCount>> channels;
  int busy_streams = 0;  // Those with large calls.
};

Caller::Caller(Runtime& runtime, CallerOptions options)
    : state_(std::make_unique<State>(runtime, std::move(options))) {}

Caller::~Caller() = default;

Task<Result<Reply<std::string>>> Caller::CallRaw(std::string address, std::uint16_t method,
                                                 Channel channel, std::string request,
                                                 std::vector<Bytes> cells, MonotonicTime deadline,
                                                 bool* sent, std::int64_t answer_bytes) {
  Streams& streams = state_->StreamsTo(address, channel);
  const bool large =
      std::cmp_greater_equal(TotalSize(cells) + answer_bytes, state_->options.large_call_bytes);
  const std::shared_ptr<Stream> stream =
      large ? state_->ChooseForLargeCall(address, streams) : streams.front();
  if (large && stream->large_calls++ == 0) ++state_->busy_streams;
  const absl::Cleanup ended = [&] {
    if (large && --stream->large_calls == 0) --state_->busy_streams;
  };
  co_return co_await stream->link.Call(method, std::move(request), std::move(cells), deadline,
                                       sent);
}

Task<> Caller::Connect(std::string address, Channel channel, MonotonicTime deadline) {
  const std::shared_ptr<Stream> stream = state_->StreamsTo(address, channel).front();
  co_await stream->link.AwaitOpen(deadline);
}

Caller::Standing Caller::StandingWith(const std::string& address) const {
  Standing standing;
  state_->ForEachLink(address, [&](Channel channel, const Link& link) {
    standing.reached |= link.reached();
    if (standing.open || !link.open()) return;
    standing.open = channel;
    standing.owes_answer = link.owes_answer();
  });
  return standing;
}

MonotonicTime Caller::HeardAt(const std::string& address) const {
  MonotonicTime heard = MonotonicTime::min();
  state_->ForEachLink(address, [&](Channel /*channel*/, const Link& link) {
    heard = std::max(heard, link.HeardAt());
  });
  return heard;
}

void Caller::HangUp(const std::string& address, Channel channel) {
  state_->channels[address].at(static_cast<std::size_t>(channel)).clear();
}

void Caller::TellRaw(const std::string& address, std::uint16_t method, Channel channel,
                     std::string request) {
  state_->StreamsTo(address, channel).front()->link.Tell(method, std::move(request));
}

}  // namespace upwell
