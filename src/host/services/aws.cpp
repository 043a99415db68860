#include "host/services/aws.h"

#include <absl/cleanup/cleanup.h>
#include <aws/common/uri.h>
#include <aws/io/event_loop.h>
#include <aws/io/host_resolver.h>
#include <aws/s3/s3.h>

#include <algorithm>
#include <csignal>

#include "base/check.h"
#include "base/status.h"
#include "host/cores.h"

namespace upwell {
namespace {

// Each moves about half a gigabyte a second through TLS.
constexpr std::size_t kMaxEventThreads = 4;
constexpr std::size_t kMaxHostsRemembered = 8;

aws_client_bootstrap* StartThreads() {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  const absl::Cleanup restore = [&] { pthread_sigmask(SIG_SETMASK, &before, nullptr); };

  aws_event_loop_group* loops = aws_event_loop_group_new_default(
      AwsAllocator(), std::min(UsableCores(), kMaxEventThreads), nullptr);
  UPWELL_CHECK(loops != nullptr, "{}", aws_error_str(aws_last_error()));
  const aws_host_resolver_default_options resolver{.max_entries = kMaxHostsRemembered,
                                                   .el_group = loops};
  const aws_client_bootstrap_options options{
      .event_loop_group = loops,
      .host_resolver = aws_host_resolver_new_default(AwsAllocator(), &resolver)};
  return aws_client_bootstrap_new(AwsAllocator(), &options);
}

}  // namespace

aws_allocator* AwsAllocator() {
  static aws_allocator* const allocator = [] {
    aws_s3_library_init(aws_default_allocator());
    return aws_default_allocator();
  }();
  return allocator;
}

aws_client_bootstrap* AwsThreads() {
  static aws_client_bootstrap* const threads = StartThreads();
  return threads;
}

Result<AwsTls> MakeAwsTls(const std::string& ca_bundle) {
  aws_tls_ctx_options options;
  aws_tls_ctx_options_init_default_client(&options, AwsAllocator());
  const absl::Cleanup clean_up = [&] { aws_tls_ctx_options_clean_up(&options); };
  if (ca_bundle.empty() || aws_tls_ctx_options_override_default_trust_store_from_path(
                               &options, nullptr, ca_bundle.c_str()) == AWS_OP_SUCCESS) {
    if (AwsTls tls(aws_tls_client_ctx_new(AwsAllocator(), &options)); tls) return tls;
  }
  return Error(Code::kIoError, "cannot load the certificates of {}: {}; check AWS_CA_BUNDLE",
               ca_bundle.empty() ? "this system" : ca_bundle, aws_error_str(aws_last_error()));
}

std::string UrlEscape(std::string_view text) {
  aws_byte_buf escaped;
  aws_byte_buf_init(&escaped, AwsAllocator(), text.size());
  const absl::Cleanup clean_up = [&] { aws_byte_buf_clean_up(&escaped); };
  const aws_byte_cursor cursor = ToCursor(text);
  aws_byte_buf_append_encoding_uri_param(&escaped, &cursor);
  return std::string(FromCursor(aws_byte_cursor_from_buf(&escaped)));
}

}  // namespace upwell
