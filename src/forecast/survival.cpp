#include "forecast/survival.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace upwell {
namespace {

constexpr double kPriorPatterns = 2;         // The weight of the belief before any score.
constexpr double kRememberedPatterns = 256;  // Past this many in a band, its scores are halved.

std::int64_t StartOf(int band) { return (std::int64_t{1} << band) / 2; }
std::int64_t EndOf(int band) { return std::int64_t{1} << band; }

}  // namespace

Survival::Survival() {
  for (int band = 0; band < kBands; ++band) Update(band);
}

int Survival::BandOf(std::int64_t evidence) {
  return std::min<int>(std::bit_width(static_cast<std::uint64_t>(evidence)), kBands - 1);
}

void Survival::Miss(std::int64_t evidence, int guesses) {
  double& wrong = bands_[BandOf(evidence)].wrong;
  wrong = std::max(wrong + guesses, 0.0);
  Update(BandOf(evidence));
}

void Survival::Hit(std::int64_t evidence, std::int64_t evidence_now) {
  for (int band = BandOf(evidence); band <= BandOf(evidence_now); ++band) {
    const std::int64_t right =
        std::min(evidence_now, EndOf(band)) - std::max(evidence, StartOf(band));
    bands_[band].right += static_cast<double>(std::max<std::int64_t>(right, 0));
    Update(band);
  }
}

double Survival::Chance(std::int64_t evidence) const {
  return std::exp(-bands_[BandOf(evidence)].risk);
}

std::int64_t Survival::Reach(std::int64_t evidence, double probability) const {
  double allowed = -std::log(probability);
  double reach = 0;
  for (int band = BandOf(evidence); band < kBands; ++band) {
    const double guesses =
        band + 1 < kBands ? EndOf(band) - std::max(evidence, StartOf(band)) : EndOf(band);
    const double risk = bands_[band].risk;
    if (guesses * risk >= allowed) return static_cast<std::int64_t>(reach + allowed / risk);
    allowed -= guesses * risk;
    reach += guesses;
  }
  return static_cast<std::int64_t>(reach);
}

void Survival::Update(int index) {
  Band& band = bands_[index];
  if (band.wrong + band.right / (EndOf(index) - StartOf(index)) > kRememberedPatterns) {
    band.wrong /= 2;
    band.right /= 2;
  }
  const double wrong = band.wrong + kPriorPatterns;
  const double right = band.right + kPriorPatterns * (StartOf(index) + 2);
  band.risk = std::log1p(wrong / right);
}

}  // namespace upwell
