#include "host/services/open_archive.h"

#include "base/status.h"
#include "host/services/directory_archive.h"
#include "host/services/s3_archive.h"
#include "host/services/throttled_archive.h"

namespace upwell {

Result<std::unique_ptr<Archive>> OpenArchive(HostRuntime& runtime, const std::string& location,
                                             std::int64_t rate_bytes_per_s, Duration latency,
                                             Duration patience) {
  constexpr std::string_view kS3 = "s3://";
  const bool s3 = location.starts_with(kS3);
  if (location.empty() || (!s3 && location.find("://") != std::string::npos)) {
    return Error(Code::kInvalidArgument, "the archive must be a directory or s3://BUCKET/PREFIX");
  }
  auto archive = s3 ? OpenS3Archive(runtime, location.substr(kS3.size()), patience)
                    : OpenDirectoryArchive(runtime, location);
  if (!archive.ok() || (rate_bytes_per_s == 0 && latency == 0ns)) return archive;
  std::error_code ignored;
  const std::string identity =
      s3 ? location
         : (std::filesystem::weakly_canonical(std::filesystem::absolute(location), ignored) / "")
               .native();
  return ThrottleArchive(std::move(*archive), identity, rate_bytes_per_s, latency);
}

Result<std::shared_ptr<Archive>> OpenPlace(HostRuntime& runtime, const std::string& location) {
  if (location.starts_with('/')) return {OpenUnseenDirectory(runtime, location)};
  if (!location.starts_with("s3://"))
    return Error(Code::kInvalidArgument, "a place must be a directory or s3://BUCKET/PREFIX");
  UPWELL_LET(bucket, OpenArchive(runtime, location, 0, 0ns, /*patience=*/0ns));
  return {std::move(bucket)};
}

std::string AbsolutePlace(const std::string& location) {
  if (location.empty() || location.find("://") != std::string::npos) return location;
  std::error_code ignored;
  return std::filesystem::absolute(location, ignored);
}

}  // namespace upwell
