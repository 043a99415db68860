#include "forecast/reader_model.h"

#include <fmt/format.h>

#include "base/limits.h"
#include "forecast/declaration.h"
#include "forecast/envelope.h"
#include "forecast/owners_ahead.h"
#include "forecast/pattern_learner.h"

namespace upwell {
namespace {

// A reader that wanders may follow its pattern for fewer reads than this by luck.
constexpr std::int64_t kReadsToTrustPattern = 4;

}  // namespace

struct ReaderModel::State {
  explicit State(std::shared_ptr<const Layout> array_layout) : layout(std::move(array_layout)) {}

  const Forecast* Best() const {
    return declaration.open() ? &declaration.forecast() : learner.forecast();
  }

  // Gives the forecast that the read belongs to.
  const Forecast* Observe(const Box& box, std::span<const std::int64_t> shape, MonotonicTime now) {
    if (last_began) pace.Add(now - *last_began - stalled);
    last_began = now;
    stalled = {};
    promised_last = declaration.OnReadBegan(box);
    if (promised_last) return &declaration.forecast();
    learner.Observe(box, shape);
    return Best();
  }

  Hint Tell(const Forecast* best, const Box* reading, const FetchProgress& progress,
            std::span<const std::int64_t> shape) {
    if (best == nullptr) return {};
    Forecast forecast = *best;
    forecast.next += progress.ahead;
    forecast.evidence += progress.ahead;
    forecast.batch = progress.batch;
    forecast.pace = progress.pace;
    return {EncodeHint(forecast), ahead.ShardsToTell(forecast, reading, shape)};
  }

  std::shared_ptr<const Layout> layout;
  PatternLearner learner{*layout};
  Declaration declaration{*layout};
  OwnersAhead ahead{*layout};
  PaceMeter pace;
  std::optional<MonotonicTime> last_began;
  Duration stalled{};  // Since then.
  bool promised_last = false;
};

ReaderModel::ReaderModel(std::shared_ptr<const Layout> layout)
    : state_(std::make_unique<State>(std::move(layout))) {}
ReaderModel::~ReaderModel() = default;

void ReaderModel::SetOwners(const Layout& layout) { state_->ahead.SetLayout(layout); }

Hint ReaderModel::BeforeRead(const Box& box, std::span<const std::int64_t> shape,
                             MonotonicTime now) {
  if (box.cell_count() == 0) return {};
  State& s = *state_;
  return s.Tell(s.Observe(box, shape, now), &box, {.pace = s.pace.pace()}, shape);
}

void ReaderModel::NoteRead(const Box& box, std::span<const std::int64_t> shape, MonotonicTime now) {
  if (box.cell_count() == 0) return;
  state_->Observe(box, shape, now);
  state_->declaration.OnReadEnded();
}

Hint ReaderModel::BeforeFetch(const Box& last, const FetchProgress& progress,
                              std::span<const std::int64_t> shape) {
  State& s = *state_;
  return s.Tell(s.promised_last ? &s.declaration.forecast() : s.Best(), &last, progress, shape);
}

void ReaderModel::AfterRead(Tier slowest, Duration waited, MonotonicTime now) {
  State& s = *state_;
  s.declaration.OnReadEnded();
  // Only a read that began last can have held up the next. Earlier ones ran beside others.
  const bool began_last = s.last_began && waited <= (now - *s.last_began) * 5 / 4;
  if (slowest != Tier::kMemory && began_last) s.stalled = waited;
}

Hint ReaderModel::Declare(std::span<const Box> boxes, MonotonicTime /*now*/) {
  State& s = *state_;
  if (boxes.empty()) s.declaration.Withdraw();
  s.promised_last = false;
  s.declaration.Add(boxes);
  Coords unbounded;
  unbounded.fill(kMaxExtent);
  return s.Tell(s.declaration.open() ? &s.declaration.forecast() : nullptr, nullptr,
                {.pace = s.pace.pace()}, unbounded);
}

std::vector<Box> ReaderModel::Upcoming(std::size_t count, std::span<const std::int64_t> shape,
                                       bool may_enclose) const {
  const State& s = *state_;
  std::vector<Box> wanted;
  if (may_enclose && !s.declaration.open() && s.learner.exact_reads() < kReadsToTrustPattern)
    wanted = Envelopes(s.learner.reads(), *s.layout, s.pace.pace().interval);
  if (const Forecast* forecast = s.Best(); wanted.empty() && forecast != nullptr) {
    for (std::int64_t i = forecast->next; i < forecast->end && wanted.size() < count; ++i)
      wanted.push_back(forecast->pattern.At(i));
  }
  std::vector<Box> boxes;
  const int order_dim = s.layout->order_dim;
  for (const Box& whole : std::span(wanted).first(std::min(count, wanted.size()))) {
    Coords limits{};
    std::ranges::copy(shape, limits.begin());
    if (whole[order_dim].start >= limits[order_dim]) limits[order_dim] = kMaxExtent;
    const Box box = ClipTo(whole, limits);
    if (box.cell_count() == 0) break;
    boxes.push_back(box);
  }
  return boxes;
}

std::string ReaderModel::Describe(std::span<const std::string> dims) const {
  const Forecast* forecast = state_->Best();
  if (forecast == nullptr || forecast->basis == Basis::kOpening) return "no pattern yet";
  return fmt::format(
      "{}{}, every {:.3g} ms", forecast->basis == Basis::kDeclared ? "declared: " : "",
      upwell::Describe(forecast->pattern, dims), 1000 * Seconds(state_->pace.pace().interval));
}

}  // namespace upwell
