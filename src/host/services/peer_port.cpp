#include "host/services/peer_port.h"

#include <absl/strings/escaping.h>

#include <array>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include "base/status.h"
#include "host/address.h"
#include "host/tcp.h"

namespace upwell {
namespace {

constexpr Duration kPeerPortTimeout = 1s;
constexpr std::size_t kMaxPeerAnswerBytes = 16 * kKiB;
constexpr std::string_view kWordPrefix = "/upwell-word/";

// It does not read to the stream's end, since etcd takes seconds to close it.
Task<Result<PeerPortAnswer>> GetFromPeerPort(HostRuntime& runtime, const TlsContext& tls,
                                             std::string address, std::string path) {
  UPWELL_CO_LET(parsed, ParseAddress(address));
  UPWELL_CO_LET(plain, co_await ConnectTcp(runtime, runtime.poller(), address));
  const TlsPeer peer{address, parsed.host, TlsPeer::Kind::kEtcdHttp};
  UPWELL_CO_LET(stream, co_await ConnectTls(tls, std::move(plain), peer));
  for (std::string request = fmt::format("GET {} HTTP/1.0\r\n\r\n", path); !request.empty();) {
    const iovec rest = {request.data(), request.size()};
    UPWELL_CO_LET(size, stream->Write({&rest, 1}));
    if (size == 0) co_await stream->changed().Wait();
    request.erase(0, size);
  }
  boost::beast::http::response_parser<boost::beast::http::string_body> parser;
  parser.eager(true);
  parser.body_limit(kMaxPeerAnswerBytes);
  std::string pending;
  for (std::array<char, 4096> buffer; !parser.is_done();) {
    UPWELL_CO_LET(size, stream->Read(std::as_writable_bytes(std::span(buffer))));
    if (size == 0) {
      co_await stream->changed().Wait();
      continue;
    }
    pending.append(buffer.data(), size);
    boost::beast::error_code error;
    pending.erase(0, parser.put(boost::asio::buffer(pending), error));
    if (error && error != boost::beast::http::error::need_more)
      co_return Status(Code::kUnavailable, error.message());
  }
  co_return PeerPortAnswer{static_cast<int>(parser.get().result_int()), parser.get().body()};
}

}  // namespace

Task<PeerPortAnswer> CallPeerPort(HostRuntime& runtime, const TlsContext& tls, std::string address,
                                  std::string path) {
  const auto answer = co_await Within(
      Now() + kPeerPortTimeout, GetFromPeerPort(runtime, tls, std::move(address), std::move(path)));
  co_return answer && answer->ok() ? **answer : PeerPortAnswer();
}

std::string FormatWord(const pb::MemberWord& word) {
  return std::string(kWordPrefix) + absl::WebSafeBase64Escape(word.SerializeAsString());
}

std::optional<pb::MemberWord> ParseWord(std::string_view text) {
  std::string bytes;
  pb::MemberWord word;
  if (!text.starts_with(kWordPrefix) ||
      !absl::WebSafeBase64Unescape(std::string(text.substr(kWordPrefix.size())), &bytes) ||
      !word.ParseFromString(bytes))
    return {};
  return word;
}

Task<std::optional<pb::MemberWord>> TellMember(HostRuntime& runtime, const TlsContext& tls,
                                               std::string peer_address,
                                               const pb::MemberWord& word) {
  const PeerPortAnswer answer =
      co_await CallPeerPort(runtime, tls, std::move(peer_address), FormatWord(word));
  co_return ParseWord(answer.body);
}

}  // namespace upwell
