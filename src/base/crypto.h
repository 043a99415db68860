// The cryptography that tokens and receipts need.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

struct evp_cipher_ctx_st;

namespace upwell {

inline constexpr std::size_t kSha256Bytes = 32;

std::string Sha256(std::string_view text);

// AES-256 on single blocks: a secret permutation. Not thread-safe.
class BlockCipher {
 public:
  struct Block {
    std::uint64_t high = 0;
    std::uint64_t low = 0;
  };

  // Any text will do. Its digest is the key.
  explicit BlockCipher(std::string_view secret);

  // In place, each block on its own.
  void Encrypt(std::span<Block> blocks);
  void Decrypt(std::span<Block> blocks);

 private:
  std::shared_ptr<evp_cipher_ctx_st> forwards_;
  std::shared_ptr<evp_cipher_ctx_st> backwards_;
};

}  // namespace upwell
