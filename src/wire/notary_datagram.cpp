#include "wire/notary_datagram.h"

#include <array>
#include <cstring>

#include "base/crypto.h"

namespace upwell {
namespace {

// Every input has one length, so a digest of the key and the text is a sound seal.
std::string KeyedDigest(std::string_view key, const void* text, std::size_t size) {
  std::array<char, kSha256Bytes + offsetof(NotaryDatagram, seal)> input{};
  key.copy(input.data(), kSha256Bytes);
  std::memcpy(input.data() + kSha256Bytes, text, size);
  return Sha256({input.data(), input.size()});
}

std::uint64_t SealOf(const NotaryDatagram& datagram, std::string_view key) {
  std::uint64_t seal = 0;
  std::memcpy(&seal, KeyedDigest(key, &datagram, offsetof(NotaryDatagram, seal)).data(),
              sizeof seal);
  return seal;
}

}  // namespace

void NotaryDatagram::Seal(std::string_view key) { seal = SealOf(*this, key); }

bool NotaryDatagram::IsSealed(std::string_view key) const { return seal == SealOf(*this, key); }

NotaryKeys::NotaryKeys(std::string_view secret)
    : root_(Sha256("notaries " + std::string(secret))) {}

std::string NotaryKeys::KeyOf(std::uint64_t key_id) const {
  return KeyedDigest(root_, &key_id, sizeof key_id);
}

}  // namespace upwell
