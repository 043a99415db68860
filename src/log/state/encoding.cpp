#include "log/state/encoding.h"

#include "base/bytes.h"
#include "base/crypto.h"
#include "base/limits.h"
#include "base/status.h"
#include "grid/spec.h"

namespace upwell {
namespace {

void EncodeRuns(const RangeSet& set, Numbers* out) {
  for (const auto& [start, stop] : set.runs()) {
    out->Add(start);
    out->Add(stop);
  }
}

RangeSet DecodeRuns(const Numbers& numbers) {
  RangeSet set;
  for (int i = 0; i + 1 < numbers.size(); i += 2) set.Add(numbers[i], numbers[i + 1]);
  return set;
}

void Encode(const SecondLayout& second, pb::SecondLayout* out) {
  const Layout& layout = *second.layout;
  out->set_id(Raw(layout.array));
  for (int dim = 0; dim < layout.rank; ++dim) {
    out->add_chunks(layout.chunk_shape[dim]);
    out->add_shard_strides(layout.shard_strides[dim]);
  }
  out->set_shard_offset(layout.shard_offset);
  EncodeRuns(second.covered, out->mutable_covered());
  EncodeRuns(second.unbuilt, out->mutable_unbuilt());
  out->set_trouble(second.trouble);
  for (const auto& [place, claim] : second.claims) {
    pb::SecondLayout::Claim* encoded = out->add_claims();
    encoded->set_key(claim.key);
    encoded->set_start(claim.steps.start);
    encoded->set_stop(claim.steps.stop);
    EncodeRuns(claim.unwritten, encoded->mutable_unwritten());
  }
}

Result<std::shared_ptr<const Layout>> DecodeLayout(const ArraySpec& spec, const auto& placement,
                                                   std::int64_t shard_count,
                                                   std::int64_t slice_steps = 0) {
  UPWELL_TRY(CheckForm(spec));
  Layout layout = LayoutOf(spec, ArrayId{placement.id()});
  std::int64_t& steps = layout.chunk_shape[layout.order_dim];
  if (slice_steps > 0 && slice_steps < steps) {
    layout.slices = Range{0, steps, slice_steps}.count();
    steps = slice_steps;
    UPWELL_TRY(CheckLength(spec, layout));
  }
  const auto is_shard = [shard_count](std::int64_t n) { return n >= 0 && n < shard_count; };
  if (placement.shard_strides_size() != layout.rank || shard_count > INT32_MAX ||
      !is_shard(placement.shard_offset()) ||
      !std::ranges::all_of(placement.shard_strides(), is_shard)) {
    return Error(Code::kInvalidArgument, "array '{}' has a malformed placement", spec.name);
  }
  std::ranges::copy(placement.shard_strides(), layout.shard_strides.begin());
  layout.shard_offset = placement.shard_offset();
  layout.shard_count = shard_count;
  return std::make_shared<const Layout>(std::move(layout));
}

void EncodeRerun(int axis, const RerunMarks& marks, pb::RerunMarks& out) {
  out.set_axis(axis);
  EncodeRuns(marks.superseded, out.mutable_superseded());
  EncodeRuns(marks.mixed, out.mutable_mixed());
  for (const auto& [step, fingerprint] : marks.tallies) {
    out.add_tallies(step);
    out.add_tallies(fingerprint);
  }
  if (marks.from) out.set_from(*marks.from);
  if (marks.asked) EncodeRuns(*marks.asked, out.mutable_asked()->mutable_bounds());
  EncodeRuns(marks.blank, out.mutable_blank());
  if (!marks.footprint) return;
  pb::RerunFootprint& footprint = *out.mutable_footprint();
  footprint.set_step(marks.footprint->step);
  footprint.set_caller(marks.footprint->caller);
  EncodeRuns(marks.footprint->rerun, footprint.mutable_rerun());
  for (const Box& tile : marks.footprint->tiles) Encode(tile, footprint.mutable_tiles());
}

RerunFootprint DecodeFootprint(const pb::RerunFootprint& encoded, int rank) {
  RerunFootprint footprint{.step = std::clamp<std::int64_t>(encoded.step(), 0, kMaxExtent),
                           .caller = encoded.caller(),
                           .rerun = DecodeRuns(encoded.rerun())};
  const Numbers& tiles = encoded.tiles();
  for (int at = 0; at + 3 * rank <= tiles.size();) {
    Box& tile = footprint.tiles.emplace_back();
    for (; tile.rank() < rank; at += 3) tile.push_back({tiles[at], tiles[at + 1], tiles[at + 2]});
  }
  return footprint;
}

RerunMarks DecodeRerun(const pb::RerunMarks& encoded, int rank) {
  RerunMarks marks;
  marks.superseded = DecodeRuns(encoded.superseded());
  marks.mixed = DecodeRuns(encoded.mixed());
  for (int i = 0; i + 1 < encoded.tallies_size(); i += 2)
    marks.tallies[static_cast<std::int64_t>(encoded.tallies(i))] = encoded.tallies(i + 1);
  if (encoded.has_from()) marks.from = encoded.from();
  if (encoded.has_asked()) marks.asked = DecodeRuns(encoded.asked().bounds());
  marks.blank = DecodeRuns(encoded.blank());
  if (encoded.has_footprint()) marks.footprint = DecodeFootprint(encoded.footprint(), rank);
  return marks;
}

Result<SecondLayout> Decode(const pb::SecondLayout& encoded, ArraySpec spec,
                            std::int64_t shard_count) {
  spec.chunks.assign(encoded.chunks().begin(), encoded.chunks().end());
  UPWELL_LET(layout, DecodeLayout(spec, encoded, shard_count));
  SecondLayout second{.layout = layout,
                      .covered = DecodeRuns(encoded.covered()),
                      .unbuilt = DecodeRuns(encoded.unbuilt()),
                      .trouble = encoded.trouble()};
  for (const pb::SecondLayout::Claim& claim : encoded.claims()) {
    second.claims[claim.start() / second.chunk_steps()] = {
        claim.key(), {claim.start(), claim.stop()}, DecodeRuns(claim.unwritten())};
  }
  return second;
}

void EncodeWithoutAttributes(const ArrayEntry& entry, pb::ArrayEntry* out) {
  const Layout& layout = *entry.layout;
  out->set_id(Raw(entry.id()));
  Encode(entry.spec, out->mutable_spec());
  for (int dim = 0; dim < layout.rank; ++dim) out->add_shard_strides(layout.shard_strides[dim]);
  out->set_shard_offset(layout.shard_offset);
  out->set_shard_count(layout.shard_count);
  out->set_shape_version(Raw(entry.shape_version));
  EncodeRuns(entry.dropped, out->mutable_dropped());
  EncodeRuns(entry.published, out->mutable_published());
  out->set_watch_key(entry.watch_key);
  out->set_retained_steps(entry.retained_steps);
  if (entry.withdrawn_from) out->set_withdrawn_from(*entry.withdrawn_from);
  EncodeRuns(entry.steps.unwritten, out->mutable_unwritten());
  EncodeRuns(entry.steps.passed_over, out->mutable_passed_over());
  EncodeRuns(entry.steps.rewritten, out->mutable_rewritten());
  out->set_restarts(entry.steps.restarts);
  out->set_window_group(entry.window_group);
  out->set_marked_at(Raw(entry.marked_at));
  out->set_reverted_at(Raw(entry.reverted_at));
  out->mutable_reached_shape()->Assign(entry.reached_shape.begin(), entry.reached_shape.end());
  out->set_own_window(entry.own_window);
  for (const auto& [axis, marks] : entry.steps.reruns) EncodeRerun(axis, marks, *out->add_reruns());
  EncodeRuns(entry.steps.redated, out->mutable_redated());
  for (const Turn& turn : entry.steps.turns) {
    pb::Turn& encoded = *out->add_turns();
    encoded.set_axis(turn.axis);
    encoded.set_start(turn.steps.start);
    encoded.set_stop(turn.steps.stop);
    encoded.set_version(Raw(turn.version));
  }
  out->set_late(entry.steps.late);
  EncodeRuns(entry.steps.unlabelled, out->mutable_unlabelled());
  for (const auto& [from, version] : entry.steps.withdrawals) {
    out->add_withdrawals(from);
    out->add_withdrawals(static_cast<std::int64_t>(Raw(version)));
  }
  out->set_first_grown(Raw(entry.first_grown));
  out->set_length_unleased(entry.length_unleased);
  if (entry.settled_steps) out->set_settled_steps(*entry.settled_steps);
  for (const SecondLayout& second : entry.layouts) Encode(second, out->add_layouts());
  out->set_original(Raw(entry.original));
  if (entry.source) *out->mutable_source() = *entry.source;
  if (entry.relabellings) *out->mutable_relabellings() = *entry.relabellings;
  if (layout.slices > 1) out->set_slice_steps(layout.chunk_shape[layout.order_dim]);
}

}  // namespace

void Encode(const Box& box, Numbers* out) {
  out->Reserve(3 * box.rank());
  for (const Range& range : box) {
    out->Add(range.start);
    out->Add(range.stop);
    out->Add(range.step);
  }
}

Result<Box> DecodeBox(const Numbers& numbers) {
  if (numbers.empty() || numbers.size() % 3 != 0 || numbers.size() > 3 * kMaxRank) {
    return Error(Code::kInvalidArgument, "a box needs 3 numbers for each of 1 to {} dimensions",
                 kMaxRank);
  }
  Box box;
  for (int i = 0; i < numbers.size(); i += 3) {
    box.push_back({numbers[i], numbers[i + 1], numbers[i + 2]});
  }
  return box;
}

void Encode(const Attributes& attributes, AttributeList* out) {
  for (const auto& [key, value] : attributes) {
    pb::Attribute* attribute = out->Add();
    attribute->set_key(key);
    attribute->set_value(value);
  }
}

Attributes Decode(const AttributeList& list) {
  Attributes attributes;
  for (const pb::Attribute& attribute : list) attributes[attribute.key()] = attribute.value();
  return attributes;
}

void Encode(const ArraySpec& spec, pb::Spec* out) {
  out->set_name(spec.name);
  out->mutable_shape()->Assign(spec.shape.begin(), spec.shape.end());
  out->set_dtype(spec.dtype);
  out->mutable_chunks()->Assign(spec.chunks.begin(), spec.chunks.end());
  out->mutable_dims()->Assign(spec.dims.begin(), spec.dims.end());
  out->set_order(spec.order);
  out->mutable_partition()->Assign(spec.partition.begin(), spec.partition.end());
  out->set_fill_value(spec.fill_value);
  out->set_packed(spec.codec == "packed");
  out->set_codec(out->packed() ? "zstd" : spec.codec);
  out->set_scalar(spec.scalar);
  if (spec.keep_bits) out->set_keep_bits(*spec.keep_bits);
  Encode(spec.attributes, out->mutable_attributes());
}

ArraySpec Decode(const pb::Spec& spec) {
  return {.name = spec.name(),
          .shape = {spec.shape().begin(), spec.shape().end()},
          .dtype = spec.dtype(),
          .chunks = {spec.chunks().begin(), spec.chunks().end()},
          .dims = {spec.dims().begin(), spec.dims().end()},
          .order = spec.order(),
          .partition = {spec.partition().begin(), spec.partition().end()},
          .fill_value = spec.fill_value(),
          .codec = spec.packed() ? "packed" : spec.codec(),
          .scalar = spec.scalar(),
          .attributes = Decode(spec.attributes()),
          .keep_bits = spec.has_keep_bits() ? std::optional(spec.keep_bits()) : std::nullopt};
}

Result<ArrayEntry> Decode(const pb::ArrayEntry& entry) {
  if (entry.spec().codec() == "packed")
    return Error(Code::kInvalidArgument, "the codec 'packed' has a field of its own");
  ArraySpec spec = Decode(entry.spec());
  UPWELL_LET(layout, DecodeLayout(spec, entry, entry.shard_count(), entry.slice_steps()));
  const PackedAttributes attributes(std::exchange(spec.attributes, {}));
  std::vector<SecondLayout> layouts;
  for (const pb::SecondLayout& encoded : entry.layouts()) {
    UPWELL_LET(second, Decode(encoded, spec, entry.shard_count()));
    layouts.push_back(std::move(second));
  }
  const pb::Source& source = entry.source();
  if (source.axis() < 0 || source.axis() >= layout->rank)
    return Error(Code::kInvalidArgument, "array '{}' has a malformed source", spec.name);
  std::map<int, RerunMarks> reruns;
  for (const pb::RerunMarks& marks : entry.reruns()) {
    if (marks.axis() < 0 || marks.axis() >= layout->rank)
      return Error(Code::kInvalidArgument, "array '{}' has malformed marks", spec.name);
    reruns[marks.axis()] = DecodeRerun(marks, layout->rank);
  }
  std::vector<Turn> turns;
  for (const pb::Turn& turn : entry.turns()) {
    if (turn.axis() < 0 || turn.axis() >= layout->rank)
      return Error(Code::kInvalidArgument, "array '{}' has malformed marks", spec.name);
    turns.push_back({turn.axis(), {turn.start(), turn.stop()}, Version{turn.version()}});
  }
  std::map<std::int64_t, Version> withdrawals;
  for (int i = 0; i + 1 < entry.withdrawals_size(); i += 2)
    withdrawals[entry.withdrawals(i)] = static_cast<Version>(entry.withdrawals(i + 1));
  return ArrayEntry{
      .spec = std::move(spec),
      .layout = layout,
      .shape_version = Version{entry.shape_version()},
      .dropped = DecodeRuns(entry.dropped()),
      .published = DecodeRuns(entry.published()),
      .retained_steps = entry.retained_steps(),
      .watch_key = entry.watch_key(),
      .attributes = attributes,
      .layouts = std::move(layouts),
      .original = ArrayId{entry.original()},
      .source = entry.has_source() ? std::make_shared<pb::Source>(source) : nullptr,
      .withdrawn_from =
          entry.has_withdrawn_from() ? std::optional(entry.withdrawn_from()) : std::nullopt,
      .settled_steps =
          entry.has_settled_steps() ? std::optional(entry.settled_steps()) : std::nullopt,
      .first_grown = Version{entry.first_grown()},
      .length_unleased = entry.length_unleased(),
      .steps = {.unwritten = DecodeRuns(entry.unwritten()),
                .passed_over = DecodeRuns(entry.passed_over()),
                .rewritten = DecodeRuns(entry.rewritten()),
                .restarts = entry.restarts(),
                .late = entry.late(),
                .unlabelled = DecodeRuns(entry.unlabelled()),
                .withdrawals = std::move(withdrawals),
                .reruns = std::move(reruns),
                .redated = DecodeRuns(entry.redated()),
                .turns = std::move(turns)},
      .window_group = entry.window_group(),
      .own_window = entry.own_window(),
      .marked_at = Version{entry.marked_at()},
      .reverted_at = Version{entry.reverted_at()},
      .reached_shape = {entry.reached_shape().begin(), entry.reached_shape().end()},
      .relabellings = entry.relabellings().writes().empty()
                          ? nullptr
                          : std::make_shared<pb::Relabellings>(entry.relabellings())};
}

void Encode(const ArrayEntry& entry, pb::ArrayEntry* out) {
  EncodeWithoutAttributes(entry, out);
  Encode(entry.attributes.Unpack(), out->mutable_spec()->mutable_attributes());
}

std::uint64_t SnapshotIdOf(std::uint64_t release_key) {
  return Checksum(Sha256(std::to_string(release_key))) | 1U;
}

void EncodeWithoutCopy(const std::string& name, const SnapshotEntry& snapshot, pb::Snapshot* out) {
  out->set_name(name);
  out->set_version(Raw(snapshot.version));
  out->set_lasting(snapshot.lasting);
  out->set_subject(snapshot.subject);
  out->set_owner(snapshot.owner);
  out->set_release_key(snapshot.release_key);
  out->set_time_us(snapshot.time_us);
  if (snapshot.moment) *out->mutable_moment() = *snapshot.moment;
}

std::uint64_t DigestOf(const ArrayEntry& entry) {
  pb::ArrayEntry encoded;
  EncodeWithoutAttributes(entry, &encoded);
  return Checksum(encoded.SerializeAsString(), entry.attributes.digest());
}

std::uint64_t DigestOf(const std::string& group, const Attributes& attributes) {
  std::uint64_t digest = Checksum(group);
  for (const auto& [key, value] : attributes) digest = Checksum(value, Checksum(key, digest));
  return digest;
}

std::uint64_t DigestOf(const std::string& name, const SnapshotEntry& snapshot) {
  pb::Snapshot encoded;
  EncodeWithoutCopy(name, snapshot, &encoded);
  return Checksum(encoded.SerializeAsString(), snapshot.copy ? snapshot.copy->digest() : 0);
}

std::uint64_t DigestOf(const FormerEntry& former) {
  std::uint64_t seed = Raw(former.until);
  if (former.array) seed += DigestOf(*former.array);
  if (former.group) seed += DigestOf(former.name, *former.group);
  if (!former.last_name.empty()) seed += Checksum(former.last_name);
  return Checksum(former.name, seed);
}

}  // namespace upwell
