#include "base/crypto.h"

#include <openssl/evp.h>

#include "base/check.h"
#include "base/openssl_use.h"

namespace upwell {
namespace {

unsigned char* Unsigned(void* data) { return static_cast<unsigned char*>(data); }

std::shared_ptr<EVP_CIPHER_CTX> Keyed(std::string key, bool encrypts) {
  std::shared_ptr<EVP_CIPHER_CTX> cipher(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  UPWELL_CHECK(cipher && EVP_CipherInit(cipher.get(), EVP_aes_256_ecb(), Unsigned(key.data()),
                                        nullptr, encrypts ? 1 : 0) == 1,
               "OpenSSL lacks AES");
  EVP_CIPHER_CTX_set_padding(cipher.get(), 0);
  return cipher;
}

void Permute(EVP_CIPHER_CTX& cipher, std::span<BlockCipher::Block> blocks) {
  const int size_bytes = static_cast<int>(blocks.size_bytes());
  int done_bytes = 0;
  EVP_CipherUpdate(&cipher, Unsigned(blocks.data()), &done_bytes, Unsigned(blocks.data()),
                   size_bytes);
  UPWELL_CHECK(done_bytes == size_bytes, "AES took {} of {} bytes", done_bytes, size_bytes);
}

}  // namespace

std::string Sha256(std::string_view text) {
  const OpenSslUse use;
  // Looking the method up takes longer than digesting a short text.
  static const EVP_MD* const method = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  std::string digest(kSha256Bytes, 0);
  UPWELL_CHECK(
      EVP_Digest(text.data(), text.size(), Unsigned(digest.data()), nullptr, method, nullptr) == 1,
      "OpenSSL lacks SHA-256");
  return digest;
}

BlockCipher::BlockCipher(std::string_view secret)
    : forwards_(Keyed(Sha256(secret), true)), backwards_(Keyed(Sha256(secret), false)) {}

void BlockCipher::Encrypt(std::span<Block> blocks) { Permute(*forwards_, blocks); }

void BlockCipher::Decrypt(std::span<Block> blocks) { Permute(*backwards_, blocks); }

}  // namespace upwell
