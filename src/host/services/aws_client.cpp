#include "host/services/aws_client.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <aws/auth/credentials.h>
#include <aws/common/uri.h>
#include <aws/http/connection.h>
#include <aws/http/request_response.h>
#include <aws/io/retry_strategy.h>
#include <aws/s3/s3_client.h>
#include <spdlog/spdlog.h>

#include <atomic>

#include "base/status.h"
#include "base/units.h"
#include "host/poller.h"
#include "host/services/aws.h"

namespace upwell {
namespace {

constexpr std::uint32_t kConnectTimeoutMs = 5000;
// A request that moves less than a KiB a second for this long is given up.
constexpr std::uint32_t kStallSeconds = 15;
constexpr std::size_t kMaxRetries = 5;
constexpr std::uint32_t kFirstRetryDelayMs = 50;
// The library sizes its queues by this, and asks EC2 what to assume if it is not given.
constexpr double kTargetGbitPerSecond = 100;
constexpr Duration kCloseTimeout = 2s;

using Outcome = Future<Result<AwsResponse>>;

// What the library's threads fill in. It is theirs from the request's start to its shutdown.
struct Exchange {
  Bytes sent;
  std::shared_ptr<Mailbox> mailbox;
  Outcome outcome;
  AwsResponse response;
  std::vector<Bytes> received;
};

Bytes CopyOf(aws_byte_cursor cursor) { return Bytes::Copy(FromCursor(cursor)); }

int TakeHeaders(aws_s3_meta_request*, const aws_http_headers* headers, int, void* exchange) {
  AwsResponse& response = static_cast<Exchange*>(exchange)->response;
  const auto take = [headers](const char* name, std::string& field) {
    if (aws_byte_cursor value; aws_http_headers_get(headers, ToCursor(name), &value) == 0)
      field = FromCursor(value);
  };
  take("ETag", response.etag);
  take("Last-Modified", response.last_modified);
  take("Content-Range", response.content_range);
  take("Content-Type", response.content_type);
  take("Date", response.date);
  take("x-amz-expiration", response.expiration);
  take("x-amz-bucket-region", response.bucket_region);
  return AWS_OP_SUCCESS;
}

int TakeBody(aws_s3_meta_request*, const aws_byte_cursor* body, std::uint64_t, void* exchange) {
  static_cast<Exchange*>(exchange)->received.push_back(CopyOf(*body));
  return AWS_OP_SUCCESS;
}

void CountTry(aws_s3_meta_request*, aws_s3_request_metrics*, void* exchange) {
  ++static_cast<Exchange*>(exchange)->response.tries;
}

void Finish(aws_s3_meta_request*, const aws_s3_meta_request_result* result, void* pointer) {
  Exchange& exchange = *static_cast<Exchange*>(pointer);
  if (result->error_response_headers != nullptr)
    TakeHeaders(nullptr, result->error_response_headers, 0, pointer);
  exchange.response.status = result->response_status;
  exchange.response.body = result->error_response_body == nullptr
                               ? Bytes::Join(std::exchange(exchange.received, {}))
                               : CopyOf(aws_byte_cursor_from_buf(result->error_response_body));
  Result<AwsResponse> answer = std::move(exchange.response);
  if (result->response_status == 0) {
    answer = Status(Code::kUnavailable, aws_error_str(result->error_code));
  }
  exchange.mailbox->Post(
      [outcome = std::move(exchange.outcome), answer = std::move(answer)] { outcome.Set(answer); });
}

void Forget(void* exchange) { delete static_cast<Exchange*>(exchange); }

void ReportClosed(void* promise) {
  std::unique_ptr<std::promise<void>>(static_cast<std::promise<void>*>(promise))->set_value();
}

// The request itself fails only minutes later, since s2n holds each failed connection for up to 30
// s.
void ReportHandshake(aws_channel_handler*, aws_channel_slot*, int error, void*) {
  static std::atomic<bool> failing = false;
  if (failing.exchange(error != 0) || error == 0) return;
  spdlog::warn("no TLS handshake with S3: {}; check the endpoint and AWS_CA_BUNDLE",
               aws_error_str(error));
}

Status CannotUseEndpoint() {
  return Error(Code::kIoError, "cannot use the endpoint: {}", aws_error_str(aws_last_error()));
}

}  // namespace

Result<std::unique_ptr<AwsClient>> AwsClient::Open(HostRuntime& runtime,
                                                   const AwsSettings& settings,
                                                   const std::string& url) {
  const bool secure = absl::StartsWithIgnoreCase(url, "https:");
  aws_tls_connection_options tls{};
  const absl::Cleanup clean_up = [&] { aws_tls_connection_options_clean_up(&tls); };
  if (secure) {
    UPWELL_LET(context, MakeAwsTls(settings.ca_bundle));
    aws_tls_connection_options_init_from_ctx(&tls, context.get());
    tls.on_negotiation_result = ReportHandshake;
  }
  const aws_exponential_backoff_retry_options backoff{
      .el_group = AwsThreads()->event_loop_group,
      .max_retries = kMaxRetries,
      .backoff_scale_factor_ms = kFirstRetryDelayMs};
  const Owned<aws_retry_strategy, aws_retry_strategy_release> retries(
      aws_retry_strategy_new_exponential_backoff(AwsAllocator(), &backoff));
  const Owned<aws_credentials, aws_credentials_release> nobody(
      aws_credentials_new_anonymous(AwsAllocator()));
  aws_signing_config_aws unsigned_requests{};
  unsigned_requests.credentials = nobody.get();
  const aws_http_connection_monitoring_options stalls{
      .minimum_throughput_bytes_per_second = kKiB,
      .allowable_throughput_failure_interval_seconds = kStallSeconds};

  std::unique_ptr<AwsClient> client(new AwsClient(runtime));
  auto closed = std::make_unique<std::promise<void>>();
  client->closed_ = closed->get_future();
  const aws_s3_client_config config{.max_active_connections_override = kMaxConnections,
                                    .region = ToCursor(settings.region),
                                    .client_bootstrap = AwsThreads(),
                                    .tls_mode = secure ? AWS_MR_TLS_ENABLED : AWS_MR_TLS_DISABLED,
                                    .tls_connection_options = secure ? &tls : nullptr,
                                    .signing_config = &unsigned_requests,
                                    .throughput_target_gbps = kTargetGbitPerSecond,
                                    .retry_strategy = retries.get(),
                                    .shutdown_callback = ReportClosed,
                                    .shutdown_callback_user_data = closed.get(),
                                    .connect_timeout_ms = kConnectTimeoutMs,
                                    .monitoring_options = &stalls};
  client->client_ = aws_s3_client_new(AwsAllocator(), &config);
  if (client->client_ == nullptr) return CannotUseEndpoint();
  std::ignore = closed.release();
  return client;
}

// The wait keeps the library's callbacks, which log, from outliving their owner.
AwsClient::~AwsClient() {
  if (client_ == nullptr) return;
  aws_s3_client_release(client_);
  closed_.wait_for(kCloseTimeout);
}

// Each request goes as it is. The library could also split and join objects, but it would buffer
// them outside the node's memory budget, and take any 200 for a receipt.
Task<Result<AwsResponse>> AwsClient::Send(AwsRequest request) {
  aws_uri url{};
  const absl::Cleanup clean_up = [&] { aws_uri_clean_up(&url); };
  const aws_byte_cursor url_text = ToCursor(request.url);
  if (aws_uri_init_parse(&url, AwsAllocator(), &url_text) != 0) co_return CannotUseEndpoint();

  Owned<aws_http_message, aws_http_message_release> message(
      aws_http_message_new_request(AwsAllocator()));
  const std::string_view method = request.method;
  aws_http_message_set_request_method(message.get(), ToCursor(method));
  aws_http_message_set_request_path(message.get(), *aws_uri_path_and_query(&url));
  if (method == "PUT" || method == "POST") {
    request.headers.emplace_back("Content-Length", std::to_string(request.body.size()));
  }
  for (const auto& [name, value] : request.headers) {
    aws_http_message_add_header(message.get(), {ToCursor(name), ToCursor(value)});
  }
  aws_signing_config_aws signing{};
  signing.credentials = request.key.get();
  signing.region = ToCursor(request.region);
  signing.signed_body_value = ToCursor(request.body_sha256);

  const Outcome outcome;
  auto exchange = std::make_unique<Exchange>(request.body, runtime_.poller().mailbox(), outcome);
  // The name only says whether the body of a 200 may be an error, which an object's never is.
  const aws_s3_meta_request_options options{
      .type = AWS_S3_META_REQUEST_TYPE_DEFAULT,
      .operation_name = ToCursor(method == "GET" ? "GetObject" : "Change"),
      .signing_config = request.key ? &signing : nullptr,
      .message = message.get(),
      .request_body = request.body.empty() ? aws_byte_cursor{} : ToCursor(request.body.text()),
      .user_data = exchange.get(),
      .headers_callback = TakeHeaders,
      .body_callback = TakeBody,
      .finish_callback = Finish,
      .shutdown_callback = Forget,
      .telemetry_callback = CountTry,
      .endpoint = &url};
  const Owned<aws_s3_meta_request, aws_s3_meta_request_release> running(
      aws_s3_client_make_meta_request(client_, &options));
  if (!running) co_return CannotUseEndpoint();
  std::ignore = exchange.release();
  const absl::Cleanup cancel = [&] {
    if (!outcome.ready()) aws_s3_meta_request_cancel(running.get());
  };
  co_await outcome.Wait();
  co_return std::move(outcome.value());
}

}  // namespace upwell
