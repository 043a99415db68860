#include "base/bytes.h"

#include <xxhash.h>

#include <algorithm>

#include "base/check.h"
#include "base/page_pool.h"

// See xxh3.c.
extern "C" decltype(XXH3_64bits_withSeed) xxh3_avx2, xxh3_avx512f;

namespace upwell {
namespace {

static_assert(PagePool::kPageBytes % Bytes::kDirectIoAlignment == 0);

Bytes MustAllocate(std::size_t size, BufferStart start) {
  std::shared_ptr<std::byte> storage = TryAllocate(size, start);
  UPWELL_CHECK(storage != nullptr, "cannot allocate {} bytes", size);
  return Bytes::Adopt(std::move(storage), size);
}

}  // namespace

Bytes Bytes::Allocate(std::size_t size) { return MustAllocate(size, BufferStart::kAnywhere); }

Bytes Bytes::AllocateAligned(std::size_t size) { return MustAllocate(size, BufferStart::kOnPage); }

Bytes Bytes::Adopt(std::shared_ptr<std::byte> storage, std::size_t size) {
  Bytes bytes;
  bytes.data_ = storage.get();
  bytes.owner_ = std::move(storage);
  bytes.size_ = size;
  return bytes;
}

Bytes Bytes::Copy(std::span<const std::byte> source) {
  Bytes bytes = Allocate(source.size());
  std::copy_n(source.data(), source.size(), bytes.data_);
  return bytes;
}

Bytes Bytes::Join(std::span<const Bytes> parts) {
  if (parts.size() == 1) return parts.front();
  Bytes joined = Allocate(TotalSize(parts));
  std::byte* next = joined.data_;
  for (const Bytes& part : parts) next = std::copy_n(part.data(), part.size(), next);
  return joined;
}

Bytes Bytes::Slice(std::size_t offset, std::size_t size) const {
  UPWELL_CHECK(offset <= size_ && size <= size_ - offset, "{}+{} of {}", offset, size, size_);
  Bytes slice = *this;
  slice.data_ += offset;
  slice.size_ = size;
  return slice;
}

std::size_t TotalSize(std::span<const Bytes> parts) {
  std::size_t total = 0;
  for (const Bytes& part : parts) total += part.size();
  return total;
}

std::string Digest(std::span<const std::string_view> parts) {
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(),
                                                                       XXH3_freeState);
  XXH3_128bits_reset(state.get());
  for (const std::string_view part : parts)
    XXH3_128bits_update(state.get(), part.data(), part.size());
  XXH128_canonical_t digest;
  XXH128_canonicalFromHash(&digest, XXH3_128bits_digest(state.get()));
  return {std::begin(digest.digest), std::end(digest.digest)};
}

std::uint64_t Checksum(std::span<const std::byte> data, std::uint64_t seed) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512f")) return xxh3_avx512f(data.data(), data.size(), seed);
  if (__builtin_cpu_supports("avx2")) return xxh3_avx2(data.data(), data.size(), seed);
#endif
  return XXH3_64bits_withSeed(data.data(), data.size(), seed);
}

}  // namespace upwell
