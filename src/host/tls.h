// TLS among clients and nodes.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>

#include "base/task.h"
#include "host/socket.h"

namespace upwell {

// Every node's certificate carries this name, and callers check it instead of a host name. So one
// certificate serves all nodes, and those of etcd, from the same authority, pass for none.
inline constexpr const char* kNodeCertificateName = "node.upwell.invalid";

// Paths of PEM files.
struct TlsFiles {
  std::filesystem::path authority;
  std::filesystem::path certificate;
  std::filesystem::path key;
};

class TlsContext;

// One key of AES-GCM may seal 2^24.5 records (RFC 8446, section 5.5), and OpenSSL does not count.
inline constexpr std::int64_t kRecordsPerKey = std::int64_t{1} << 22;

// Trusts `files.authority` alone. Those who only connect leave the other two empty. A connection
// renews the keys of both its ends once `records_per_key` have gone either way.
Result<std::shared_ptr<const TlsContext>> LoadTlsContext(
    const TlsFiles& files, std::int64_t records_per_key = kRecordsPerKey);
// The same, but those who connect must show a certificate too.
Result<std::shared_ptr<const TlsContext>> LoadMutualTlsContext(const TlsFiles& files);

// The handshake runs within the first reads. A peer that does not speak TLS is sent `refusal`, in
// the clear, which must outlive the stream.
std::unique_ptr<ByteStream> AcceptTls(const TlsContext& context, std::unique_ptr<ByteStream> plain,
                                      std::string_view refusal);

struct TlsPeer {
  enum class Kind : std::uint8_t { kNode, kEtcdGrpc, kEtcdHttp };

  std::string address;                      // For messages.
  std::string name = kNodeCertificateName;  // A host name or IP address in its certificate.
  Kind kind = Kind::kNode;
};

// Fails with kPermissionDenied if the peer cannot prove its name.
Task<Result<std::unique_ptr<ByteStream>>> ConnectTls(const TlsContext& context,
                                                     std::unique_ptr<ByteStream> plain,
                                                     TlsPeer peer);

}  // namespace upwell
