// Shared byte buffers, so that cell data moves between layers without being copied.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

namespace upwell {

// A view that keeps its storage alive. Copies share the storage, across threads too. Whoever
// allocates a buffer may fill it; once it has been handed on, nobody changes it.
class Bytes {
 public:
  static constexpr std::size_t kDirectIoAlignment = 4096;

  Bytes() = default;
  // The contents start undefined.
  static Bytes Allocate(std::size_t size);
  // The same, at an address that suits direct I/O.
  static Bytes AllocateAligned(std::size_t size);
  // Takes over storage that came from elsewhere.
  static Bytes Adopt(std::shared_ptr<std::byte> storage, std::size_t size);
  static Bytes Copy(std::span<const std::byte> source);
  static Bytes Copy(std::string_view source) { return Copy(std::as_bytes(std::span(source))); }
  static Bytes Join(std::span<const Bytes> parts);

  const std::byte* data() const { return data_; }
  std::byte* mutable_data() const { return data_; }
  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::span<const std::byte> span() const { return {data_, size_}; }
  std::string_view text() const { return {reinterpret_cast<const char*>(data_), size_}; }

  // Shares the storage. Requires `offset + size <= this->size()`.
  Bytes Slice(std::size_t offset, std::size_t size) const;

 private:
  std::shared_ptr<void> owner_;
  std::byte* data_ = nullptr;
  std::size_t size_ = 0;
};

std::size_t TotalSize(std::span<const Bytes> parts);

// XXH3 in 16 bytes, which is enough to name the contents. The parts count as joined.
std::string Digest(std::span<const std::string_view> parts);

// XXH3. The value is part of the stored formats.
std::uint64_t Checksum(std::span<const std::byte> data, std::uint64_t seed = 0);
inline std::uint64_t Checksum(std::string_view data, std::uint64_t seed = 0) {
  return Checksum(std::as_bytes(std::span(data)), seed);
}

}  // namespace upwell
