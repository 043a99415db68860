// A queue of short notes from any number of processes to one, in shared pages.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string_view>

namespace upwell {

// Nobody ever waits for anybody. In return, a sender that stalls or dies in the middle may have its
// note lost, or garble a later one, so notes are for advice only.
class NoteRing {
 public:
  static std::size_t Bytes();

  // `pages` must start as zeros, and outlive this.
  explicit NoteRing(std::span<std::byte> pages);

  // Thread-safe. Gives false if the note is too long, the ring is full, or nobody is listening.
  bool Send(std::string_view note) const;

  // These two are the one receiver's. It trusts nothing in the pages.
  void SetListening(bool listening);
  void Receive(const std::function<void(std::string_view)>& take);

 private:
  struct Shared;

  Shared& shared_;
  std::uint64_t next_ = 0;
  bool waited_for_next_ = false;
};

}  // namespace upwell
