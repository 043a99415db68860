#include "node/operator/backup_service.h"

namespace upwell {
namespace {

// The name becomes a path, which must stay inside the archive.
Status CheckName(const std::string& name) {
  if (name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789./-") == std::string::npos &&
      !name.starts_with('/') && name.find("..") == std::string::npos) {
    return {};
  }
  return Error(Code::kInvalidArgument, "{:?} is not a name in the archive", name);
}

}  // namespace

Answered<ListObjectsMethod> BackupService::List(const pb::ListObjectsRequest& request) {
  UPWELL_CO_TRY(CheckName(request.folder()));
  UPWELL_CO_LET(entries, co_await archive_.ListToRead(request.folder()));
  Answer<pb::ListObjectsResponse> answer;
  for (const ObjectEntry& entry : entries) {
    if (!CheckName(entry.name).ok()) continue;
    answer.message.add_names(entry.name);
    answer.message.add_sizes(entry.size_bytes);
  }
  co_return answer;
}

Answered<ReadObjectMethod> BackupService::Read(const pb::ReadObjectRequest& request) {
  UPWELL_CO_TRY(CheckName(request.name()));
  if (request.offset() < 0 || request.offset() > UINT32_MAX || request.size() <= 0 ||
      request.size() > kMaxObjectReadBytes) {
    co_return Error(Code::kInvalidArgument, "cannot read {} bytes of an object at {}",
                    request.size(), request.offset());
  }
  const auto permit = co_await reading_.Acquire(request.size());
  const Result<Bytes> data = co_await archive_.Get(request.name(), request.offset(), request.size());
  // The backup then turns to a twin or the parity at once. It has no time to wait for the verdict.
  if (!data.ok() && archive_.KeepsFailing(request.name()))
    co_return Status(Code::kDataLoss, data.status().message());
  UPWELL_CO_TRY(data);
  Answer<pb::ReadObjectResponse> answer;
  answer.message.set_data(std::string(data->text()));
  co_return answer;
}

Answered<SpareMethod> BackupService::Spare(const pb::SpareRequest& request) {
  collector_.Spare(request.backup(), Version{request.revision()}, Now() + kSpareTime);
  co_return Answer<pb::SpareResponse>{};
}

}  // namespace upwell
