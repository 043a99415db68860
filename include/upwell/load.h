// What one user or client has asked of a node in the last few seconds.
#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "upwell/user.h"

namespace upwell {

// It counts reads and the cells of writes, and leaves out small requests such as commits.
struct ClientLoad {
  std::string user;
  std::string client;  // Empty for all of the user's clients of this priority together.
  Priority priority = Priority::kNormal;
  std::int64_t running = 0;  // Requests that the node has yet to answer.
  double requests_per_s = 0;
  double read_bytes_per_s = 0;
  double written_bytes_per_s = 0;
  double archive_bytes_per_s = 0;  // Loaded for it, prefetches included.
  double waited_s_per_s = 0;       // From each request's arrival to its answer, summed.

  static constexpr std::array kRates = {
      &ClientLoad::requests_per_s, &ClientLoad::read_bytes_per_s, &ClientLoad::written_bytes_per_s,
      &ClientLoad::archive_bytes_per_s, &ClientLoad::waited_s_per_s};

  double bytes_per_s() const {
    return read_bytes_per_s + written_bytes_per_s + archive_bytes_per_s;
  }
  ClientLoad& operator+=(const ClientLoad& other) {
    running += other.running;
    for (const auto rate : kRates) this->*rate += other.*rate;
    return *this;
  }
};

}  // namespace upwell
