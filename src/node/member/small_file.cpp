#include "node/member/small_file.h"

#include "base/status.h"
#include "tiers/common/direct_io.h"
#include "tiers/common/stored.h"

namespace upwell {
namespace {

constexpr std::int64_t kMaxSmallFileBytes = kMiB;

struct SmallFileHeader {
  std::uint64_t checksum;  // Of the text that follows.
  std::uint64_t size_bytes;
};

}  // namespace

Task<std::string> ReadSmallFile(Disk& disk, std::string name) {
  const auto files = co_await disk.List();
  if (!files.ok()) co_return "";
  const auto entry = std::ranges::find(*files, name, &FileEntry::name);
  if (entry == files->end() || entry->size_bytes > kMaxSmallFileBytes ||
      std::cmp_less(entry->size_bytes, sizeof(SmallFileHeader)))
    co_return "";
  const auto file = co_await disk.Open(name);
  if (!file.ok()) co_return "";
  const auto bytes = co_await ReadExactly(*file, 0, entry->size_bytes);
  if (!bytes.ok()) co_return "";
  const auto header = RecordAt<SmallFileHeader>(bytes->span());
  const std::string_view text = bytes->text().substr(sizeof header, header.size_bytes);
  co_return Checksum(text) == header.checksum ? std::string(text) : "";
}

Task<Status> WriteSmallFile(Runtime& runtime, Disk& disk, std::string name, std::string text) {
  const std::string draft = name + ".new";
  const std::vector<Bytes> parts = {
      Bytes::Copy(BytesOf(SmallFileHeader{Checksum(text), text.size()})), Bytes::Copy(text)};
  UPWELL_CO_LET(file, co_await disk.Open(draft));
  UPWELL_CO_TRY(co_await WriteJoined(runtime, file, 0, parts));
  UPWELL_CO_TRY(co_await file->Sync());
  co_return co_await disk.Rename(draft, name);
}

}  // namespace upwell
