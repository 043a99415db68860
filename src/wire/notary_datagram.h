// The one datagram that readers and notaries exchange. See docs/internals/wire.md.
#pragma once

#include <span>
#include <string>

#include "base/ids.h"
#include "log/records/sketch.h"

namespace upwell {

// An answer is its question with `token` and `mark` filled in, so a notary amplifies nothing.
struct NotaryDatagram {
  bool is_answer() const { return token != 0; }
  void Seal(std::string_view key);
  bool IsSealed(std::string_view key) const;
  std::span<std::byte> bytes() { return std::as_writable_bytes(std::span(this, 1)); }

  std::uint64_t key_id = 0;
  std::uint64_t nonce = 0;  // Never used twice, so that no answer is older than its question.
  ArrayId array{};
  Sketch chunks = {};
  std::uint64_t token = 0;
  Version mark{};
  std::uint64_t seal = 0;
};
static_assert(sizeof(NotaryDatagram) == 96);

// Derives readers' keys from the nodes' secret, so that notaries keep nothing for a reader.
class NotaryKeys {
 public:
  explicit NotaryKeys(std::string_view secret);
  std::string KeyOf(std::uint64_t key_id) const;

 private:
  std::string root_;
};

}  // namespace upwell
