// How much longer a pattern holds, given how long it has held, as learned from all readers.
#pragma once

#include <array>
#include <cstdint>

namespace upwell {

// A life table: for each amount of evidence, the risk that the next guess is wrong. Guesses are
// scored whether or not anything was loaded for them, so it also learns when to start again.
// Before any score, a pattern has even odds of lasting as long again.
class Survival {
 public:
  Survival();

  // Counts so many guesses as wrong, or takes that back.
  void Miss(std::int64_t evidence, int guesses);
  // The pattern has held, and its evidence has grown.
  void Hit(std::int64_t evidence, std::int64_t evidence_now);

  // That the next guess is right.
  double Chance(std::int64_t evidence) const;
  // How many further guesses are all right with at least this probability.
  std::int64_t Reach(std::int64_t evidence, double probability) const;

 private:
  // Evidence from one power of two up to the next.
  struct Band {
    double right = 0;
    double wrong = 0;
    double risk = 0;  // Of one guess, as -ln P(right).
  };
  static constexpr int kBands = 24;

  static int BandOf(std::int64_t evidence);
  void Update(int band);

  std::array<Band, kBands> bands_;
};

}  // namespace upwell
