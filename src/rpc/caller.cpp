#include "rpc/caller.h"

#include <absl/container/btree_map.h>

#include <array>

#include "rpc/link.h"

namespace upwell {

struct Caller::State {
  // A link that is replaced lives on until its last call ends.
  std::shared_ptr<Link> LinkTo(const std::string& address, Channel channel) {
    std::shared_ptr<Link>& link = links[address].at(static_cast<std::size_t>(channel));
    if (!link || !link->Usable()) link = std::make_shared<Link>(runtime, address, options);
    return link;
  }

  Runtime& runtime;
  CallerOptions options;
  absl::btree_map<std::string, std::array<std::shared_ptr<Link>, kChannelCount>> links;
};

Caller::Caller(Runtime& runtime, CallerOptions options)
    : state_(std::make_unique<State>(runtime, std::move(options))) {}

Caller::~Caller() = default;

Task<Result<Reply<std::string>>> Caller::CallRaw(std::string address, std::uint16_t method,
                                                 Channel channel, std::string request,
                                                 std::vector<Bytes> cells, MonotonicTime deadline,
                                                 bool* sent) {
  const std::shared_ptr<Link> link = state_->LinkTo(address, channel);
  co_return co_await link->Call(method, std::move(request), std::move(cells), deadline, sent);
}

void Caller::TellRaw(const std::string& address, std::uint16_t method, Channel channel,
                     std::string request) {
  state_->LinkTo(address, channel)->Tell(method, std::move(request));
}

}  // namespace upwell
