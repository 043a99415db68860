#include "node/writeback/upload_window.h"

namespace upwell {
namespace {

// The window multiplies by this in each round trip until the archive is busy.
constexpr int kRoundTripsPerWindow = 4;
constexpr int kStretchForFillingDisk = 4;
// With no reader to spare, a queue costs nothing. Writers wait about this long for its end.
constexpr Duration kHurriedLength = 1s;
// An object store may take a second for a large pack, however short its queue.
constexpr Duration kBilledHurriedLength = 4s;
constexpr Duration kIdleAfter = 5s;
// Too high a guess would make writers wait, and one too low costs a round trip.
constexpr double kFirstRateBytesPerS = 512 * kKiB;
// One slow request says little about the others.
constexpr double kMostRateDecay = 0.5;

}  // namespace

// One pack may go past the window, so that the next is filled while the last is sent.
UploadWindow::UploadWindow(const GuardedArchive& archive, const PieceStore& pieces,
                           TierManager& tiers, std::function<void()> on_stored)
    : archive_(archive),
      pieces_(pieces),
      tiers_(tiers),
      on_stored_(std::move(on_stored)),
      window_(
          0,
          [this](const Requester&, std::int64_t, bool) {
            return window_.held() <= window_.capacity();
          },
          0),
      rate_bytes_per_s_(kFirstRateBytesPerS) {}

Task<std::shared_ptr<UploadWindow::Turn>> UploadWindow::Take(Version older, std::int64_t pack_bytes,
                                                             std::int64_t memory_bytes) {
  Resize();
  Semaphore::Permit place =
      co_await window_.Acquire(pack_bytes, MonotonicTime(Duration(Raw(older))));
  Semaphore::Permit memory = co_await tiers_.memory().Reserve(MemoryUse::kWriteBack, memory_bytes);
  // Packs that start together share the rate and end together, and the archive then idles for a
  // round trip. So the starts are spread, at the most that memory could sustain.
  const std::int64_t share = tiers_.memory().share_bytes(MemoryUse::kWriteBack);
  const MonotonicTime start = std::max(Now(), next_start_);
  next_start_ =
      start + std::chrono::duration_cast<Duration>(
                  archive_.round_trip() * std::min(1.0, static_cast<double>(pack_bytes) / share));
  co_await SleepUntil(start);
  co_return std::make_shared<Turn>(*this, std::move(place), std::move(memory));
}

void UploadWindow::Resize() {
  length_ = kRoundTripsPerWindow * archive_.round_trip();
  const Duration hurried =
      std::max(length_, archive_.is_billed() ? kBilledHurriedLength : kHurriedLength);
  if (tiers_.last_load() + kIdleAfter < Now() || !pieces_.Backpressure().ok()) {
    length_ = hurried;
  } else if (pieces_.WantsCheckpoint()) {
    length_ = std::min(kStretchForFillingDisk * length_, hurried);
  }
  window_.SetCapacity(std::min(static_cast<std::int64_t>(rate_bytes_per_s_ * Seconds(length_)),
                               tiers_.memory().share_bytes(MemoryUse::kWriteBack)));
}

void UploadWindow::Turn::Filled(std::int64_t chunk_bytes, std::int64_t spare_bytes) {
  chunk_bytes_ = chunk_bytes;
  memory_.GiveBack(spare_bytes);
}

// A pack that was on time may only have had little company, so it never lowers the rate.
void UploadWindow::Turn::OnStored() {
  window_.sent_bytes_ += chunk_bytes_;
  const Duration took = Now() - began_ + 1us;
  double& rate = window_.rate_bytes_per_s_;
  rate = std::max(static_cast<double>(window_.sent_bytes_ - sent_before_bytes_) / Seconds(took),
                  took > window_.length_ ? kMostRateDecay * rate : rate);
  window_.Resize();
  window_.on_stored_();
}

}  // namespace upwell
