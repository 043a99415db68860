// Gives an inquiry arbitrary datagrams, some of them sealed, and checks what it concludes.
#include <cstring>
#include <set>

#include "base/check.h"
#include "rpc/inquiry.h"

namespace {

class NoSocket final : public upwell::DatagramSocket {
  void Send(std::span<const upwell::Endpoint> /*to*/,
            std::span<const std::byte> /*datagram*/) override {}
  bool Receive(std::span<std::byte> /*datagram*/) override { return false; }
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace upwell;
  // The fuzzer sees comparisons, so it would learn a seal if the key did not depend on the input.
  const std::string key = NotaryKeys({reinterpret_cast<const char*>(data), size}).KeyOf(0);
  const auto panel = std::make_shared<Panel>();
  panel->card.set_id(1);
  panel->card.set_key(key);
  std::set<std::uint64_t> unheard{1, 2, 3};
  for (const std::uint64_t token : unheard) panel->card.add_seats()->set_token(token);
  const Question question{panel, ArrayId{1}, Sketch::Of({0, 1})};
  NoSocket socket;
  Inquiry inquiry(question, socket, /*nonce=*/0, {});
  inquiry.Send({});

  Version highest{};
  for (NotaryDatagram next; size >= sizeof next; data += sizeof next, size -= sizeof next) {
    std::memcpy(next.bytes().data(), data, sizeof next);
    const bool sealed = next.seal % 2 == 0;
    if (sealed) next.Seal(key);
    UPWELL_CHECK(next.IsSealed(key) == sealed);
    if (sealed && next.nonce == 0 && unheard.erase(next.token) > 0)
      highest = std::max(highest, next.mark);
    inquiry.Hear(next, {});
    UPWELL_CHECK(inquiry.done() == unheard.empty() && inquiry.testimony().mark == highest);
  }
  return 0;
}
