// What every use of AWS's C libraries needs.
#pragma once

#include <aws/common/byte_buf.h>
#include <aws/io/channel_bootstrap.h>
#include <aws/io/tls_channel_handler.h>

#include <string>
#include <string_view>

#include "host/owned.h"
#include "upwell/result.h"

namespace upwell {

// Initialises the libraries at its first call.
aws_allocator* AwsAllocator();

// The threads that carry this process's connections. They start at the first call, take no
// signals, and never end.
aws_client_bootstrap* AwsThreads();

// Trusts the certificates in the file `ca_bundle`, or the system's if that is empty.
using AwsTls = Owned<aws_tls_ctx, aws_tls_ctx_release>;
Result<AwsTls> MakeAwsTls(const std::string& ca_bundle);

inline aws_byte_cursor ToCursor(std::string_view text) {
  return aws_byte_cursor_from_array(text.data(), text.size());
}

inline std::string_view FromCursor(aws_byte_cursor cursor) {
  return {reinterpret_cast<const char*>(cursor.ptr), cursor.len};
}

// For a value in a query or a form.
std::string UrlEscape(std::string_view text);

}  // namespace upwell
