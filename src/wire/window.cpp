#include "wire/window.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/sabotage.h"

namespace upwell {

// All accesses are sequentially consistent. The layout is part of the wire version.
using Word = std::atomic<std::uint64_t>;
using KeyWords = std::array<std::uint64_t, sizeof(ChunkKey) / sizeof(std::uint64_t)>;
static_assert(Word::is_always_lock_free && std::has_unique_object_representations_v<ChunkKey>);

struct alignas(64) WindowHeader {
  Word slots;
  Word version;
  std::atomic<Duration::rep> lease_expiry;
  // Slots with a lower serial are hidden.
  Word first_image_serial;
  Word first_array_serial;
};

// A sequence lock whose count never repeats: the serial is zero while the rest changes.
struct alignas(64) WindowSlot {
  Word serial;
  std::array<Word, std::tuple_size_v<KeyWords>> key;
  Word version;
  Word value;

  bool Has(const KeyWords& words) const { return std::ranges::equal(key, words, std::equal_to()); }
};

namespace {

// A key may lie in any slot of one bucket.
constexpr std::size_t kBucketSlots = 4;

// No chunk has this step.
ChunkKey KeyOfArray(ArrayId id) { return {.array = id, .step = UINT32_MAX}; }

KeyWords WordsOf(const ChunkKey& key) { return std::bit_cast<KeyWords>(key); }

template <typename Slot>
std::span<Slot> BucketOf(std::span<Slot> slots, const KeyWords& words) {
  const std::uint64_t hash = Checksum(std::as_bytes(std::span(words)));
  return slots.subspan((hash * kBucketSlots) & (slots.size() - 1), kBucketSlots);
}

}  // namespace

std::size_t WindowWriter::BytesFor(std::size_t slots) {
  return sizeof(WindowHeader) + slots * sizeof(WindowSlot);
}

WindowWriter::WindowWriter(std::span<std::byte> board, std::size_t slots)
    : header_(*reinterpret_cast<WindowHeader*>(board.data())),
      slots_(reinterpret_cast<WindowSlot*>(&header_ + 1), slots),
      cells_(slots) {
  header_.slots = slots;
  HideAll();
}

WindowWriter::~WindowWriter() { HideAll(); }

void WindowWriter::Vouch(Version version, MonotonicTime lease_expiry) {
  header_.version = Raw(version);
  header_.lease_expiry = lease_expiry.time_since_epoch().count();
}

void WindowWriter::ShowImage(const ChunkKey& chunk, Version version, Bytes cells) {
  const std::uint64_t address = cells.empty() ? 0 : reinterpret_cast<std::uintptr_t>(cells.data());
  Show(chunk, version, address, std::move(cells));
}

void WindowWriter::ShowArray(ArrayId id, const ShownArray& array) {
  Show(KeyOfArray(id), array.shape_version, array.dropped_below, {});
}

void WindowWriter::Show(const ChunkKey& key, Version version, std::uint64_t value, Bytes cells) {
  const KeyWords words = WordsOf(key);
  const std::span<WindowSlot> bucket = BucketOf(slots_, words);
  auto slot = std::ranges::find_if(bucket, [&](const WindowSlot& one) { return one.Has(words); });
  if (slot == bucket.end()) {
    slot = std::ranges::min_element(bucket, {}, [](const auto& one) { return one.serial.load(); });
  } else if (const Word& first = key == KeyOfArray(key.array) ? header_.first_array_serial
                                                              : header_.first_image_serial;
             slot->serial >= first && slot->version == Raw(version) && slot->value == value) {
    return;  // A new serial would spoil the reads that are under way.
  }
  const std::size_t index = &*slot - slots_.data();
  Clear(index);
  std::ranges::copy(words, slot->key.begin());
  slot->version = Raw(version);
  slot->value = value;
  cells_[index] = std::move(cells);
  slot->serial = next_serial_++;
}

void WindowWriter::HideImage(const ChunkKey& chunk) {
  const KeyWords words = WordsOf(chunk);
  for (const WindowSlot& slot : BucketOf(slots_, words)) {
    if (slot.Has(words)) Clear(&slot - slots_.data());
  }
}

void WindowWriter::Clear(std::size_t slot) {
  slots_[slot].serial = 0;
  std::atomic_thread_fence(std::memory_order_seq_cst);  // Before the cells' memory is used again.
  cells_[slot] = {};
}

void WindowWriter::HideArrays() { header_.first_array_serial = next_serial_; }

void WindowWriter::HideAll() {
  HideArrays();
  header_.first_image_serial = next_serial_;
}

WindowReader::WindowReader(std::span<const std::byte> board)
    : header_(*reinterpret_cast<const WindowHeader*>(board.data())),
      slots_(reinterpret_cast<const WindowSlot*>(&header_ + 1), header_.slots) {}

std::optional<WindowReader::Sighting> WindowReader::FindImage(const ChunkKey& chunk) const {
  return Find(chunk, header_.first_image_serial);
}

std::optional<WindowReader::Sighting> WindowReader::FindArray(ArrayId id) const {
  return Find(KeyOfArray(id), header_.first_array_serial);
}

std::optional<WindowReader::Sighting> WindowReader::Find(const ChunkKey& key,
                                                         std::uint64_t first_serial) const {
  const KeyWords words = WordsOf(key);
  for (const WindowSlot& slot : BucketOf(slots_, words)) {
    const std::uint64_t serial = slot.serial;
    if (serial < first_serial || !slot.Has(words)) continue;
    return Sighting{&slot, serial, Version{slot.version.load()}, slot.value};
  }
  return std::nullopt;
}

// The node hides what a record spoils before it vouches for anything after that record. So the
// lease and the version are read first, and then whether anything was hidden.
std::optional<Version> WindowReader::Confirm(const Sighting& array,
                                             std::span<const Sighting> images,
                                             MonotonicTime now) const {
  std::atomic_thread_fence(std::memory_order_seq_cst);  // After the cells were copied.
  const MonotonicTime lease_expiry{Duration(header_.lease_expiry)};
  if (now >= lease_expiry && !Sabotaged("window-ignores-lease")) return std::nullopt;
  Version newest_at{header_.version.load()};
  const auto stayed = [](const Sighting& seen, const Word& first_serial) {
    return seen.slot->serial == seen.serial && seen.serial >= first_serial;
  };
  if (!stayed(array, header_.first_array_serial)) return std::nullopt;
  for (const Sighting& image : images) {
    if (!stayed(image, header_.first_image_serial)) return std::nullopt;
    newest_at = std::max(newest_at, image.version);
  }
  return newest_at;
}

}  // namespace upwell
