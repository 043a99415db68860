// What one reader is expected to read, and the hint that carries it to the owners.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "forecast/pace.h"
#include "forecast/pattern.h"

namespace upwell {

// Why a forecast is believed. Owners keep score of each kind. Hints carry these numbers.
enum class Basis : std::uint8_t {
  kOpening = 0,   // One read, and the guess that the following steps come next.
  kLearned = 1,   // The reader's own reads.
  kDeclared = 2,  // The reader's promise.
  kCrowd = 3,     // The reads of one tile, whoever asked. Made by an owner, never sent.
};

struct Forecast {
  Pattern pattern;
  std::int64_t next = 0;        // The index of the first read that has not been asked for.
  std::int64_t end = kEndless;  // No read is expected from this index on.
  Basis basis = Basis::kOpening;
  std::int64_t evidence = 0;  // Grows by one with each right guess.
  Pace pace;
  std::int64_t stragglers = 0;  // So many reads before `next` may still come. Crowds only.
  std::int64_t batch = 1;       // The reader asks for so many reads at once.
};

// Each hint is complete in itself, so any may be lost. A plain sweep takes about 30 bytes.
std::string EncodeHint(const Forecast& forecast);
// Empty if the hint is malformed, or in a format that this version does not know.
std::optional<Forecast> DecodeHint(std::string_view hint, int rank);

}  // namespace upwell
