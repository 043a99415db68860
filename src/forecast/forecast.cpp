// A hint is a list of zigzag varints: the format, the forecast's numbers, its lanes, its levels,
// and its batch if it has one. Boxes and shifts begin with a mask of the dimensions that they
// mention.
#include "forecast/forecast.h"

#include "base/limits.h"

namespace upwell {
namespace {

constexpr std::int64_t kFormat = 1;
constexpr std::int64_t kMaxBatch = 1 << 20;
constexpr std::int64_t kMaxCoordinate = 2 * kMaxExtent;
constexpr Range kUnmentioned{0, 1, 1};  // The first lane differs from this; others from the last.

using std::chrono::microseconds;

class HintWriter {
 public:
  HintWriter(std::string& out, int rank) : out_(out), rank_(rank) {}

  void Number(std::int64_t value) {
    auto bits = static_cast<std::uint64_t>(value) << 1 ^ static_cast<std::uint64_t>(value >> 63);
    for (; bits >= 0x80; bits >>= 7) out_.push_back(static_cast<char>(bits | 0x80));
    out_.push_back(static_cast<char>(bits));
  }

  void Shift(const Coords& shift) {
    Masked([&](int dim) { return shift[dim] != 0; }, [&](int dim) { Number(shift[dim]); });
  }

  void Cells(const Box& box, const Box* before) {
    Masked([&](int dim) { return box[dim] != (before ? (*before)[dim] : kUnmentioned); },
           [&](int dim) {
             Number(box[dim].start);
             Number(box[dim].stop - box[dim].start);
             Number(box[dim].step);
           });
  }

 private:
  void Masked(auto mentioned, auto write) {
    int mask = 0;
    for (int dim = 0; dim < rank_; ++dim) mask |= int{mentioned(dim)} << dim;
    Number(mask);
    for (int dim = 0; dim < rank_; ++dim) {
      if (mask >> dim & 1) write(dim);
    }
  }

  std::string& out_;
  int rank_;
};

// After a fault it goes on giving values within the bounds asked for, so callers check just once.
class HintReader {
 public:
  HintReader(std::string_view in, int rank) : in_(in), rank_(rank) {}

  bool finished_well() const { return ok_ && in_.empty(); }

  std::int64_t Number(std::int64_t least, std::int64_t most) {
    std::uint64_t bits = 0;
    for (int shift = 0; shift < 64 && !in_.empty(); shift += 7) {
      const auto byte = static_cast<std::uint8_t>(in_.front());
      in_.remove_prefix(1);
      bits |= std::uint64_t{byte & 0x7Fu} << shift;
      if (byte >= 0x80) continue;
      const auto value = static_cast<std::int64_t>(bits >> 1 ^ -(bits & 1));
      if (value >= least && value <= most) return value;
      break;
    }
    ok_ = false;
    return least;
  }

  Duration Interval() { return microseconds(Number(0, PaceMeter::kMaxInterval / 1us)); }

  Coords Shift() {
    Coords shift{};
    Masked([&](int dim) { shift[dim] = Number(-kMaxCoordinate, kMaxCoordinate); });
    return shift;
  }

  Box Cells(Box box) {
    Masked([&](int dim) {
      box[dim].start = Number(-kMaxCoordinate, kMaxCoordinate);
      box[dim].stop = box[dim].start + Number(0, kMaxCoordinate);
      box[dim].step = Number(1, kMaxExtent);
    });
    return box;
  }

 private:
  void Masked(auto read) {
    const std::int64_t mask = Number(0, (1 << rank_) - 1);
    for (int dim = 0; dim < rank_; ++dim) {
      if (mask >> dim & 1) read(dim);
    }
  }

  std::string_view in_;
  int rank_;
  bool ok_ = true;
};

}  // namespace

std::string EncodeHint(const Forecast& forecast) {
  const Pattern& pattern = forecast.pattern;
  std::string hint;
  hint.reserve(48);
  HintWriter out(hint, pattern.lanes.front().box.rank());
  out.Number(kFormat);
  out.Number(static_cast<int>(forecast.basis));
  out.Number(forecast.next);
  out.Number(forecast.end == kEndless ? -1 : forecast.end);
  out.Number(forecast.evidence);
  out.Number(forecast.pace.interval / 1us);
  out.Number(forecast.pace.burst / 1us);
  out.Number(std::ssize(pattern.lanes));
  const Box* before = nullptr;
  for (const Pattern::Lane& lane : pattern.lanes) {
    out.Cells(lane.box, before);
    out.Shift(lane.stride);
    before = &lane.box;
  }
  out.Number(std::ssize(pattern.levels));
  for (const Pattern::Level& level : pattern.levels) {
    out.Number(level.count);
    out.Shift(level.shift);
  }
  if (forecast.batch > 1) out.Number(forecast.batch);
  return hint;
}

std::optional<Forecast> DecodeHint(std::string_view hint, int rank) {
  HintReader in(hint, rank);
  in.Number(kFormat, kFormat);
  Forecast forecast;
  forecast.basis = static_cast<Basis>(in.Number(0, static_cast<int>(Basis::kDeclared)));
  forecast.next = in.Number(0, kEndless);
  if (const std::int64_t end = in.Number(-1, kEndless); end >= 0) forecast.end = end;
  forecast.evidence = in.Number(0, kEndless);
  forecast.pace = {.interval = in.Interval(), .burst = in.Interval()};
  Box box;
  for (int dim = 0; dim < rank; ++dim) box.push_back(kUnmentioned);
  for (std::int64_t lanes = in.Number(1, kMaxLanes); lanes > 0; --lanes) {
    box = in.Cells(box);
    forecast.pattern.lanes.push_back({box, in.Shift()});
  }
  for (std::int64_t levels = in.Number(0, kMaxLevels); levels > 0; --levels) {
    forecast.pattern.levels.push_back({in.Number(1, kEndless), in.Shift()});
  }
  if (!in.finished_well()) forecast.batch = in.Number(2, kMaxBatch);
  if (!in.finished_well()) return {};
  return forecast;
}

}  // namespace upwell
