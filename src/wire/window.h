// A node's window: the table, in shared pages, of the images that may be read without asking it.
#pragma once

#include <atomic>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "grid/layout.h"

namespace upwell {

struct WindowHeader;
struct WindowSlot;

// What a read must know of an array's entry in the catalog.
struct ShownArray {
  Version shape_version{};
  std::int64_t dropped_below = 0;  // No index from here on, along the ordering dimension, is.
};

// The node's side. The table has a fixed size, so showing one thing may hide another. Each call is
// visible to all readers before anything that this thread does later. Not thread-safe.
class WindowWriter {
 public:
  // Requires a power of two, at least 4.
  static std::size_t BytesFor(std::size_t slots);

  // `board` must be zeros, and outlive this. It shows nothing until `Vouch`.
  WindowWriter(std::span<std::byte> board, std::size_t slots);
  WindowWriter(const WindowWriter&) = delete;
  WindowWriter& operator=(const WindowWriter&) = delete;
  ~WindowWriter();

  // What is shown is the newest at `version`, and is fresh until `lease_expiry`.
  void Vouch(Version version, MonotonicTime lease_expiry);

  // Keeps `cells` alive while they are shown. They are empty if every cell is fill.
  void ShowImage(const ChunkKey& chunk, Version version, Bytes cells);
  void HideImage(const ChunkKey& chunk);
  void ShowArray(ArrayId id, const ShownArray& array);

  // These take constant time, so hidden images stay alive until `HideImage`.
  void HideArrays();
  void HideAll();

 private:
  void Show(const ChunkKey& key, Version version, std::uint64_t value, Bytes cells);
  void Clear(std::size_t slot);

  WindowHeader& header_;
  std::span<WindowSlot> slots_;
  std::vector<Bytes> cells_;  // By slot.
  std::uint64_t next_serial_ = 1;
};

// A client's side. It takes no lock, and never waits for the node. Thread-safe.
//
// Find each thing, copy the images' cells, and then ask `Confirm` whether all that was valid.
class WindowReader {
 public:
  // What a slot held when it was found.
  struct Sighting {
    const WindowSlot* slot = nullptr;
    std::uint64_t serial = 0;
    Version version{};
    std::uint64_t value = 0;  // For an image, its address in the node, or zero if it is all fill.

    ShownArray AsArray() const { return {version, static_cast<std::int64_t>(value)}; }
  };

  explicit WindowReader(std::span<const std::byte> board);

  std::optional<Sighting> FindImage(const ChunkKey& chunk) const;
  std::optional<Sighting> FindArray(ArrayId id) const;

  // Gives a version at which the images were the newest, if all have stayed shown since they were
  // found, and were fresh at `now`. That is any time since the read began, by the node's clock.
  std::optional<Version> Confirm(const Sighting& array, std::span<const Sighting> images,
                                 MonotonicTime now) const;

 private:
  std::optional<Sighting> Find(const ChunkKey& key, std::uint64_t first_serial) const;

  const WindowHeader& header_;
  std::span<const WindowSlot> slots_;
};

}  // namespace upwell
