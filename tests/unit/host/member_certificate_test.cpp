// The certificate that a member of etcd makes for a host which `init` did not know.
#include <gtest/gtest.h>

#include <array>
#include <fstream>

#include "host/certificates.h"
#include "host/credentials.h"
#include "host/tcp.h"
#include "unit/host/support.h"

namespace upwell {
namespace {

class MemberCertificate : public testing::Test {
 protected:
  MemberCertificate() {
    for (const char* name : {"ours", "theirs"}) Must(GenerateCredentials(scratch_ / name, {}));
  }

  // One made with the key of `owner`, followed by the certificate `behind`.
  TlsFiles Make(const TlsFiles& owner, const std::filesystem::path& behind) const {
    const Identity identity{Must(ReadWholeFile(owner.certificate)), Must(ReadWholeFile(owner.key))};
    const CertificateRequest request{"member", "serverAuth", {"new.example", kNodeCertificateName}};
    std::ofstream(scratch_ / "made.pem")
        << Must(CertifyOwnKey(identity, request)).certificate << Must(ReadWholeFile(behind));
    return {etcd_.authority, scratch_ / "made.pem", owner.key};
  }

  // Whether the server gets a byte from the client.
  static bool Reaches(const TlsFiles& client, const TlsFiles& server,
                      const TlsPeer& peer = {"", "new.example", TlsPeer::Kind::kEtcdHttp}) {
    const ReservedPort port;
    const TestLoop loop;
    const auto listener = Must(
        StreamListener::Open(loop->poller(), port.address(), Must(LoadMutualTlsContext(server))));
    const auto context = Must(LoadTlsContext(client));
    const auto send = [&]() -> Task<> {
      auto plain = co_await ConnectTcp(*loop, loop->poller(), port.address());
      const auto stream = co_await ConnectTls(*context, Must(std::move(plain)), peer);
      char byte = 0;
      const iovec one{&byte, 1};
      if (stream.ok() && (*stream)->Write({&one, 1}).ok()) co_await Sleep(1h);
    };
    const auto receive = [&]() -> Task<Status> {
      Scope sending;
      sending.Spawn(send());
      UPWELL_CO_LET(stream, co_await listener->Accept());
      for (std::array<std::byte, 1> byte;; co_await stream->changed().Wait()) {
        UPWELL_CO_LET(size, stream->Read(byte));
        if (size > 0) co_return Status();
      }
    };
    return loop->Run(receive()).ok();
  }

  ScratchDirectory scratch_;
  const TlsFiles etcd_ = EtcdServerFiles(scratch_ / "ours/etcd");
};

TEST_F(MemberCertificate, IsTrustedForTheKeyThatTheAuthorityGaveToEtcd) {
  const TlsFiles node = Must(LoadCredentials(scratch_ / "ours/node")).etcd.value();
  EXPECT_FALSE(Reaches(node, etcd_));
  EXPECT_TRUE(Reaches(node, Make(etcd_, etcd_.certificate)));
  EXPECT_FALSE(Reaches(node, Make(etcd_, etcd_.certificate), TlsPeer{"a node"}));
  for (const char* role : {"theirs/etcd", "ours/node"}) {
    const TlsFiles other = EtcdServerFiles(scratch_ / role);
    EXPECT_FALSE(Reaches(node, Make(other, etcd_.certificate))) << role;
    EXPECT_FALSE(Reaches(node, Make(other, other.certificate))) << role;
  }
}

TEST_F(MemberCertificate, AWaitingMemberHearsOnlyThoseOfItsCluster) {
  const TlsFiles member = Make(etcd_, etcd_.certificate);
  TlsFiles stranger = EtcdServerFiles(scratch_ / "theirs/etcd");
  stranger.authority = etcd_.authority;
  EXPECT_FALSE(Reaches(stranger, member));
  EXPECT_FALSE(Reaches({etcd_.authority}, member));
}

}  // namespace
}  // namespace upwell
