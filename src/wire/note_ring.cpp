#include "wire/note_ring.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <utility>

namespace upwell {
namespace {

constexpr std::uint64_t kPlaces = 1024;
constexpr std::size_t kMaxNoteBytes = 304;

}  // namespace

// The layout is part of the wire version.
struct NoteRing::Shared {
  struct alignas(64) Place {
    std::atomic<std::uint64_t> written;  // One more than the number of its note.
    std::atomic<std::uint64_t> size;
    std::array<char, kMaxNoteBytes> text;
  };

  alignas(64) std::atomic<std::uint64_t> claimed;
  alignas(64) std::atomic<std::uint64_t> received;
  std::atomic<std::uint64_t> listening;
  std::array<Place, kPlaces> places;
};

std::size_t NoteRing::Bytes() { return sizeof(Shared); }

NoteRing::NoteRing(std::span<std::byte> pages)
    : shared_(*reinterpret_cast<Shared*>(pages.data())) {}

bool NoteRing::Send(std::string_view note) const {
  if (note.size() > kMaxNoteBytes || shared_.listening == 0) return false;
  std::uint64_t number = shared_.claimed;
  do {
    if (number >= shared_.received + kPlaces) return false;
  } while (!shared_.claimed.compare_exchange_weak(number, number + 1));
  Shared::Place& place = shared_.places[number % kPlaces];
  place.size.store(note.size(), std::memory_order_relaxed);
  std::ranges::copy(note, place.text.begin());
  place.written.store(number + 1, std::memory_order_release);
  return true;
}

void NoteRing::SetListening(bool listening) { shared_.listening = listening ? 1 : 0; }

void NoteRing::Receive(const std::function<void(std::string_view)>& take) {
  for (const std::uint64_t end = std::min(shared_.claimed.load(), next_ + kPlaces); next_ < end;) {
    const Shared::Place& place = shared_.places[next_ % kPlaces];
    if (place.written == next_ + 1) {
      const std::array<char, kMaxNoteBytes> copy = place.text;
      take({copy.data(), std::min<std::size_t>(place.size, copy.size())});
    } else if (!std::exchange(waited_for_next_, true)) {
      break;  // Its sender has until the next call.
    }
    waited_for_next_ = false;
    shared_.received = ++next_;
  }
}

}  // namespace upwell
