// Finds how far a stopped etcd member's log reaches.
#include "etcd/wal.h"

#include <fstream>
#include <set>

#include "base/units.h"
#include "etcd/wal.pb.h"

namespace upwell {
namespace {

constexpr std::uint64_t kMaxRecordBytes = 64 * kMiB;

// A frame starts with eight bytes: the record's length, under a top byte that counts its padding.
// Zeros, or a torn record, end the file.
bool ReadRecord(std::ifstream& file, pb::EtcdWalRecord& record) {
  std::uint64_t header = 0;
  file.read(reinterpret_cast<char*>(&header), sizeof header);
  const std::uint64_t length = header & ((std::uint64_t{1} << 56) - 1);
  if (!file || length == 0 || length > kMaxRecordBytes) return false;
  std::string bytes(length, '\0');
  file.read(bytes.data(), static_cast<std::streamsize>(length));
  const bool whole = file && record.ParseFromString(bytes);
  file.ignore(static_cast<std::streamsize>((header >> 56) & 7));
  return whole;
}

}  // namespace

std::optional<RaftPosition> EndOfEtcdLog(const std::filesystem::path& data_dir) {
  std::set<std::filesystem::path> segments;
  std::error_code missing;
  for (const auto& entry : std::filesystem::directory_iterator(data_dir / "member/wal", missing)) {
    if (entry.path().extension() == ".wal") segments.insert(entry.path());
  }
  RaftPosition end;
  for (const std::filesystem::path& segment : segments) {
    std::ifstream file(segment, std::ios::binary);
    pb::EtcdWalEntry entry;
    pb::EtcdWalSnapshot snapshot;
    for (pb::EtcdWalRecord record; ReadRecord(file, record);) {
      if (record.type() == pb::EtcdWalRecord::ENTRY && entry.ParseFromString(record.data())) {
        end = {entry.term(), entry.index()};  // A later entry overrules those from its index on.
      } else if (record.type() == pb::EtcdWalRecord::SNAPSHOT &&
                 snapshot.ParseFromString(record.data())) {
        end = std::max(end, RaftPosition{snapshot.term(), snapshot.index()});
      }
    }
  }
  if (end.index == 0) return {};
  return end;
}

}  // namespace upwell
