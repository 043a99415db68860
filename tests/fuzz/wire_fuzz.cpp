// Cuts arbitrary bytes into messages as a node's socket would, and gives those to a server. It must
// go on answering others, and keep no permit.
#include "host/framed_connection.h"
#include "rpc/caller.h"
#include "rpc/server.h"
#include "sim/runtime/world.h"
#include "wire/envelope.h"
#include "wire/methods.h"

namespace upwell {
namespace {

constexpr const char* kAddress = "test:7400";

// Gives its bytes in reads of an uneven size, and then ends.
class Recording final : public ByteStream {
 public:
  explicit Recording(std::string_view bytes) : bytes_(bytes) {}

  Result<std::size_t> Read(std::span<std::byte> buffer) override {
    if (bytes_.empty()) return Error(Code::kUnavailable, "ended");
    const std::size_t size = bytes_.copy(reinterpret_cast<char*>(buffer.data()),
                                         std::min(buffer.size(), 1 + bytes_.size() % 37));
    bytes_.remove_prefix(size);
    return size;
  }
  Result<std::size_t> Write(std::span<const iovec>) override { return 0; }
  Signal& changed() override { return never_; }
  void Shutdown() override {}
  std::string PeerAddress() const override { return {}; }

 private:
  std::string_view bytes_;
  Signal never_;
};

Task<> Replay(Runtime& runtime, std::string_view bytes) {
  Semaphore head_room(kMiB);
  const auto recorded =
      MakeFramedConnection(std::make_unique<Recording>(bytes), {.head_room = &head_room});
  const auto connection = *co_await runtime.network().Connect(kAddress);
  if (bytes.size() % 8 != 0) connection->Send(EncodeEnvelope({}), {}, nullptr);
  while (true) {
    auto message = co_await recorded->ReceiveHead();
    if (!message.ok()) break;
    const auto cells = message->cell_bytes != 0 ? co_await recorded->ReceiveCells() : Bytes();
    if (!cells.ok()) break;
    const auto envelope = DecodeEnvelope(message->head);
    UPWELL_CHECK(!envelope.ok() || EncodeEnvelope(*envelope) == message->head);
    connection->Send(std::move(message->head), {*cells}, nullptr);
  }
  co_await Sleep(1s);
}

}  // namespace
}  // namespace upwell

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace upwell;
  sim::World world;
  Counters counters;
  Semaphore memory(kKiB);
  Server server(
      world.runtime(),
      {.admit_cells = [&](auto, auto&, std::int64_t bytes) { return memory.Acquire(bytes); }},
      counters);
  server.Handle<StageMethod>([](const pb::StageRequest&, Bytes cells,
                                const Call&) -> Task<Result<Answer<pb::StageResponse>>> {
    co_return Answer<pb::StageResponse>{{}, {cells}};
  });
  UPWELL_CHECK(server.Listen(kAddress).ok());

  world.Run(Replay(world.runtime(), {reinterpret_cast<const char*>(data), size}));
  Caller caller(world.runtime(), {});
  UPWELL_CHECK(world.Run(caller.Call<StageMethod>(kAddress, {}, Now() + 1s)).ok());
  UPWELL_CHECK(memory.held() == 0);
  return 0;
}
