// XXH3, compiled once for each set of vector instructions. Only some builds of xxHash have that.
#define XXH_INLINE_ALL
#include <xxhash.h>

XXH64_hash_t UPWELL_XXH3_NAME(const void* data, size_t size, XXH64_hash_t seed) {
  return XXH3_64bits_withSeed(data, size, seed);
}
