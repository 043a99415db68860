// TLS over a wire in memory, on which the test sees every record.
#include "host/tls.h"

#include "base/scope.h"
#include "host/credentials.h"
#include "unit/host/support.h"

namespace upwell {
namespace {

// One direction.
struct RecordedWire {
  // A `KeyUpdate` takes 5 bytes, and its record a type and a tag of 16 more.
  int CountKeyUpdates() const {
    int updates = 0;
    for (std::size_t at = 0; at < bytes.size();) {
      const std::size_t size =
          static_cast<std::uint8_t>(bytes[at + 3]) * 256 + static_cast<std::uint8_t>(bytes[at + 4]);
      updates += size == 22 ? 1 : 0;
      at += 5 + size;
    }
    return updates;
  }

  std::string bytes;
  std::size_t read_bytes = 0;
  Signal grew;
};

class WireEnd final : public ByteStream {
 public:
  WireEnd(RecordedWire& in, RecordedWire& out) : in_(in), out_(out) {}

  Result<std::size_t> Read(std::span<std::byte> buffer) override {
    const std::size_t got =
        in_.bytes.copy(reinterpret_cast<char*>(buffer.data()), buffer.size(), in_.read_bytes);
    in_.read_bytes += got;
    return got;
  }
  Result<std::size_t> Write(std::span<const iovec> parts) override {
    out_.bytes.append(static_cast<const char*>(parts[0].iov_base), parts[0].iov_len);
    out_.grew.NotifyAll();
    return parts[0].iov_len;
  }
  Signal& changed() override { return in_.grew; }
  void Shutdown() override {}
  std::string PeerAddress() const override { return ""; }

 private:
  RecordedWire& in_;
  RecordedWire& out_;
};

void PassOn(ByteStream& from, ByteStream& to, std::string text) {
  const iovec part{text.data(), text.size()};
  ASSERT_EQ(Must(from.Write({&part, 1})), text.size());
  std::string got(text.size(), 0);
  for (auto rest = std::as_writable_bytes(std::span(got)); !rest.empty();) {
    const std::size_t size = Must(to.Read(rest));
    ASSERT_GT(size, 0) << "a reader would now wait for bytes that have come already";
    rest = rest.subspan(size);
  }
  ASSERT_TRUE(got == text);
}

TEST(TlsKeys, AreRenewedAtBothEndsThoughOnlyOneCounts) {
  const ScratchDirectory scratch;
  Must(GenerateCredentials(scratch / "all", {}));
  const auto folder = scratch / "all/node";
  const TlsFiles files{folder / "ca.pem", folder / "cert.pem", folder / "key.pem"};
  for (const bool client_counts : {false, true}) {
    const auto dialling = Must(LoadTlsContext(files, client_counts ? 10 : INT64_MAX));
    const auto accepting = Must(LoadTlsContext(files, client_counts ? INT64_MAX : 10));
    const TestLoop loop;
    RecordedWire up;
    RecordedWire down;
    const auto node = AcceptTls(*accepting, std::make_unique<WireEnd>(up, down), "");
    std::unique_ptr<ByteStream> client;
    const auto dial = [&]() -> Task<> {
      client = Must(co_await ConnectTls(*dialling, std::make_unique<WireEnd>(down, up), {}));
    };
    const auto connect = [&]() -> Task<> {
      Scope scope;
      scope.Spawn(dial());
      for (std::byte none{}; !client; co_await Yield()) Must(node->Read({&none, 1}));
    };
    loop->Run(connect());

    for (int i = 0; i < 40; ++i) {  // Each round takes five records.
      PassOn(*client, *node, "a request");
      PassOn(*node, *client, std::string(64 << 10, static_cast<char>(i)));
    }
    EXPECT_NEAR(up.CountKeyUpdates(), 19, 1);
    EXPECT_NEAR(down.CountKeyUpdates(), 19, 1);
  }
}

}  // namespace
}  // namespace upwell
