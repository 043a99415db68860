#include "host/services/s3_bucket.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>
#include <openssl/evp.h>
#include <openssl/md5.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>

#include "base/status.h"
#include "base/units.h"
#include "host/services/aws.h"

namespace upwell {
namespace {

// A body is joined into one buffer for as long as it is in flight. This bounds those copies.
constexpr std::int64_t kMaxUploadBytes = 256 * kMiB;
// Small changes queue apart, or the completion of an upload would wait for all later ones' parts.
constexpr std::int64_t kSmallBodyBytes = 64 * kKiB;
// Each of the two queues has this many, which leaves half of the connections to reads.
constexpr std::int64_t kChangesAtOnce = AwsClient::kMaxConnections / 4;

constexpr std::array<std::string_view, 4> kKeyErrors = {
    "<Code>ExpiredToken<", "<Code>InvalidAccessKeyId<", "<Code>InvalidToken<",
    "<Code>SignatureDoesNotMatch<"};

bool RefusesKey(const AwsResponse& response) {
  return response.status / 100 == 4 && std::ranges::any_of(kKeyErrors, [&](std::string_view code) {
           return response.body.text().find(code) != std::string_view::npos;
         });
}

AwsRequest WithBody(const std::vector<Bytes>& parts) {
  const Bytes body = Bytes::Join(parts);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(body.data()), body.size(), digest.data());
  return {.body = body, .body_sha256 = fmt::format("{:02x}", fmt::join(digest, ""))};
}

// A bucket with Object Lock takes no upload without a checksum, and this is the one that every
// server knows. It guards no secret, so it is allowed where OpenSSL keeps to FIPS.
AwsRequest WithUpload(const std::vector<Bytes>& parts) {
  AwsRequest request = WithBody(parts);
  std::array<unsigned char, MD5_DIGEST_LENGTH> digest{};
  if (EVP_Q_digest(nullptr, "MD5", "-fips", request.body.data(), request.body.size(), digest.data(),
                   nullptr) == 1) {
    request.headers.emplace_back("Content-MD5",
                                 absl::Base64Escape(std::string(digest.begin(), digest.end())));
  }
  return request;
}

std::string EscapeKey(const std::string& key) {
  return absl::StrReplaceAll(UrlEscape(key), {{"%2F", "/"}});
}

}  // namespace

std::string S3Url(const AwsSettings& settings, const std::string& bucket,
                  const S3Request& request) {
  std::string url = settings.s3_url;
  // AWS's certificate would not cover a host name made of a bucket's with a dot.
  if (settings.s3_is_aws && bucket.find('.') == std::string::npos) {
    url.insert(url.find("//") + 2, bucket + ".");
  } else {
    url += "/" + bucket;
  }
  url += "/" + EscapeKey(request.key);
  char separator = '?';
  for (const auto& [name, value] : request.query) {
    url += fmt::format("{}{}={}", std::exchange(separator, '&'), name, UrlEscape(value));
  }
  return url;
}

Result<std::unique_ptr<S3Bucket>> S3Bucket::Open(HostRuntime& runtime, std::string name,
                                                 Duration patience) {
  UPWELL_LET(settings, ReadAwsSettings());
  UPWELL_TRY(ChooseKeySource(settings));
  UPWELL_LET(client, AwsClient::Open(runtime, settings, settings.s3_url));
  return std::make_unique<S3Bucket>(runtime, std::move(settings), std::move(name),
                                    std::move(client), patience);
}

S3Bucket::S3Bucket(HostRuntime& runtime, AwsSettings settings, std::string name,
                   std::unique_ptr<AwsClient> client, Duration patience)
    : runtime_(runtime),
      settings_(std::move(settings)),
      name_(std::move(name)),
      client_(std::move(client)),
      patience_(patience),
      keys_(runtime),
      upload_bytes_(kMaxUploadBytes),
      small_changes_(kChangesAtOnce) {}

Task<Result<AwsResponse>> S3Bucket::Send(S3Request request) {
  Semaphore::Permit permit;
  if (request.method != std::string_view("GET")) {
    const auto size = static_cast<std::int64_t>(TotalSize(request.body));
    permit =
        co_await (size < kSmallBodyBytes
                      ? small_changes_.Acquire()
                      : upload_bytes_.Acquire(std::max(size, kMaxUploadBytes / kChangesAtOnce)));
  }
  AwsRequest http;
  if (request.body.empty()) {
    http = request.method == std::string_view("PUT") && request.copy_of.empty() ? WithUpload({})
                                                                                : WithBody({});
  } else {
    http = co_await runtime_.Offload([parts = request.body] { return WithUpload(parts); });
  }
  http.method = request.method;
  if (!request.range.empty()) http.headers.emplace_back("Range", "bytes=" + request.range);
  if (!request.copy_of.empty()) {
    http.headers.emplace_back("x-amz-copy-source", EscapeKey(name_ + "/" + request.copy_of));
  }

  for (bool moved = false, rotated = false;;) {
    UPWELL_CO_LET(key, co_await keys_.Get());
    http.key = key;
    http.url = S3Url(settings_, name_, request);
    http.region = settings_.region;
    auto response = co_await client_->Send(http);
    if (!response.ok() || response->status / 100 == 2) co_return response;
    if (!moved) settings_.MoveToRegion(response->bucket_region);
    if (settings_.region != http.region && !std::exchange(moved, true)) continue;
    if (!RefusesKey(*response) || std::exchange(rotated, true) || !co_await keys_.Replace(key))
      co_return response;
  }
}

}  // namespace upwell
