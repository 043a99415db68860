// A trial's trace of loads, evictions and writes.
#pragma once

#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <string>

#include "grid/layout.h"

namespace upwell {

inline bool Trying(int bit) {
  static const int bits = getenv("UPX") ? atoi(getenv("UPX")) : 0;
  return (bits & bit) != 0;
}

inline void Probe(const char* what, const ChunkKey& chunk, long a = 0, long b = 0, long c = 0,
                  long d = 0) {
  static FILE* const file = getenv("UPTRACE") ? fopen((getenv("UPTRACE") + ("/" + std::to_string(getpid()))).c_str(), "w") : nullptr;
  if (file == nullptr) return;
  fprintf(file, "%s %.4f %u %u %ld %ld %ld %ld\n", what,
          std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count(),
          chunk.step, chunk.tile[0] * 8 + chunk.tile[2] * 4 + chunk.tile[3], a, b, c, d);
  if (what[0] == 'M') fflush(file);
}

}  // namespace upwell
