// The stored form of a set's parity: its name, its header, and the sums that go into it.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/semaphore.h"
#include "base/units.h"
#include "runtime/runtime.h"
#include "tiers/archive/index_format.h"

namespace upwell {

// A set is some packs of one shard, and an object with their XOR. Its name lists them, and with
// more it would be too long for a file.
inline constexpr std::size_t kMaxSetPacks = 12;
// The parity then adds a seventh.
inline constexpr std::int64_t kUsualSetPacks = 7;

struct ParityOptions {
  bool enabled = true;
  // A smaller pack is not worth its request. See journal/parity.md.
  std::int64_t least_pack_bytes = 128 * kKiB;
};

// A listing thus shows every set, with no index and no read.
struct SetName {
  bool Has(ObjectId pack) const;

  Version revision{};  // Of its newest pack.
  std::vector<std::uint64_t> nonces;
  std::uint32_t generation = 0;  // Higher than that of the sets which it replaces.
};

std::string ParityName(ShardId shard, const SetName& set);
// Nothing unless `ParityName` gives that name.
std::optional<SetName> ParseParityName(ShardId shard, const std::string& name);

struct SetMember {
  ObjectId pack;
  std::uint32_t size_bytes = 0;
  std::uint32_t unused = 0;
  std::uint64_t checksum = 0;
};

// The XOR follows it, and is as long as the longest pack.
struct ParityHeader {
  SetName Name(std::uint32_t generation) const;
  std::int64_t sum_bytes() const;

  std::vector<SetMember> members;
  std::uint64_t sum_checksum = 0;
};

std::int64_t ParityHeaderBytes(std::size_t pack_count);
Bytes EncodeParityHeader(const ParityHeader& header);
// Fails with kDataLoss unless the bytes are the header of that set.
Result<ParityHeader> DecodeParityHeader(const SetName& set, std::span<const std::byte> bytes);

// The `Checksum` of bytes that come in parts. One call at a time.
class RunningChecksum {
 public:
  explicit RunningChecksum(Runtime& runtime);
  Task<> Add(std::vector<Bytes> parts);
  std::uint64_t value() const;

 private:
  struct State;
  Runtime& runtime_;
  std::shared_ptr<State> state_;
};
Task<std::uint64_t> ChecksumOfParts(Runtime& runtime, std::vector<Bytes> parts);

// The XOR of objects, each padded with zeros to the longest. Tasks may share it. After a cancelled
// call it means nothing.
class XorSum {
 public:
  explicit XorSum(Runtime& runtime) : runtime_(runtime) {}
  // One object, in parts, which it does not change.
  Task<> Add(std::vector<Bytes> parts);
  const std::vector<Bytes>& parts() const { return parts_; }

 private:
  Runtime& runtime_;
  std::vector<Bytes> parts_;  // The first object's own, until a second comes.
  bool owns_ = false;
  Semaphore turn_{1};
};

}  // namespace upwell
