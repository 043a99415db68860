#include "rpc/tokens.h"

#include <array>

namespace upwell {
namespace {

// Takes a time that depends only on the length of `secret`.
bool MatchesSecret(std::string_view shown, std::string_view secret) {
  std::size_t difference = shown.size() ^ secret.size();
  for (std::size_t i = 0; i < secret.size(); ++i) {
    difference |= static_cast<unsigned char>(secret[i] ^ (i < shown.size() ? shown[i] : 0));
  }
  return difference == 0;
}

}  // namespace

std::optional<Access> AccessOf(std::string_view shown,
                               const std::map<std::string, Access>& tokens) {
  if (tokens.empty()) return Access::kNode;
  std::optional<Access> granted;
  for (const auto& [token, access] : tokens) {
    if (MatchesSecret(shown, token)) granted = access;
  }
  return granted;
}

Account RoleAccount(Access access) {
  static constexpr std::array kNames = {"reader", "writer", "admin", "node"};
  return {.user = kNames.at(Raw(access)),
          .access = access,
          .priority = access >= Access::kAdmin ? Priority::kHigh : Priority::kNormal};
}

}  // namespace upwell
