#include "node/archive/archive_names.h"

#include <boost/endian/conversion.hpp>
#include <charconv>

#include "base/scope.h"
#include "base/status.h"
#include "log/state/catalog_writer.h"
#include "node/archive/catalog_patch.pb.h"
#include "tiers/common/remove_each.h"

namespace upwell {
namespace {

constexpr std::size_t kChecksumBytes = 8;

// The version that the name would have if it were a point's or a base's.
Version VersionIn(const std::string& name) {
  std::uint64_t number = 0;
  const char* end = name.data() + name.size();
  std::from_chars(std::find_if(name.data(), end, [](char c) { return c >= '0' && c <= '9'; }), end,
                  number);
  return Version{number};
}

bool ParseSealed(const Bytes& object, google::protobuf::MessageLite& message) {
  return message.ParseFromArray(object.data(), static_cast<int>(object.size() - kChecksumBytes));
}

}  // namespace

std::string RecoveryPointName(Version taken_at) {
  return fmt::format("{}{:020}", kRecoveryFolder, Raw(taken_at));
}

Copies RecoveryPointCopies(Version taken_at) {
  return {RecoveryPointName(taken_at), RecoveryPointName(taken_at) + ".copy"};
}

Copies CatalogBaseCopies(Version taken_at) {
  const std::string name = fmt::format("{}catalog-{:020}", kRecoveryFolder, Raw(taken_at));
  return {name, name + ".copy"};
}

std::optional<Version> ParseRecoveryPointName(const std::string& name) {
  if (std::ranges::count(RecoveryPointCopies(VersionIn(name)), name) == 0) return std::nullopt;
  return VersionIn(name);
}

Task<Status> PutCopies(Archive& archive, Copies names, Bytes object) {
  co_return co_await ForEach(names.size(), names.size(),
                             [&](std::size_t i) { return archive.Put(names[i], {object}); });
}

Task<Status> RemoveRecoveryPoints(Archive& archive, Version first, Version stop,
                                  Version kept_base) {
  UPWELL_CO_LET(objects, co_await archive.List(std::string(kRecoveryFolder)));
  std::vector<std::string> names;
  for (const ObjectEntry& object : objects) {
    const Version taken_at = VersionIn(object.name);
    const bool old_base =
        taken_at != kept_base && std::ranges::count(CatalogBaseCopies(taken_at), object.name) > 0;
    if (first <= taken_at && taken_at < stop && (old_base || ParseRecoveryPointName(object.name)))
      names.push_back(object.name);
  }
  co_return co_await RemoveEach(names.size(), [&](std::size_t i) { return archive.Remove(names[i]); });
}

Bytes EncodeRecoveryPoint(const LogState& state, CatalogBase* base) {
  const bool whole = base == nullptr || base->taken_at == Version{};
  LogState rest = state;
  if (!whole) rest.catalog = std::make_shared<const Catalog>();
  pb::State encoded = Encode(rest);
  pb::CatalogPatch patch;
  if (!whole) {
    const auto gone = EncodeChanges(*base->catalog, *state.catalog, encoded.mutable_catalog());
    patch.mutable_gone()->Assign(gone.begin(), gone.end());
    base->credit_bytes -=
        static_cast<std::int64_t>(encoded.catalog().ByteSizeLong() + patch.ByteSizeLong());
    patch.set_base(Raw(base->taken_at));
    patch.set_digest(state.catalog->digest());
  }
  std::string text = encoded.SerializeAsString() + patch.SerializeAsString();
  std::array<unsigned char, kChecksumBytes> checksum{};
  boost::endian::store_little_u64(checksum.data(), Checksum(text));
  text.append(checksum.begin(), checksum.end());
  return Bytes::Copy(text);
}

bool IsSoundRecoveryPoint(const Bytes& object) {
  if (object.size() < kChecksumBytes) return false;
  const std::string_view text = object.text().substr(0, object.size() - kChecksumBytes);
  const auto* checksum = reinterpret_cast<const unsigned char*>(text.data() + text.size());
  return boost::endian::load_little_u64(checksum) == Checksum(text);
}

Version BaseOfRecoveryPoint(const Bytes& object) {
  pb::CatalogPatch patch;
  return ParseSealed(object, patch) ? Version{patch.base()} : Version{};
}

Result<LogState> DecodeRecoveryPoint(const Bytes& object, const Catalog& base) {
  const Status damaged(Code::kDataLoss, "the recovery point is damaged");
  pb::State encoded;
  pb::CatalogPatch patch;
  if (!ParseSealed(object, encoded) || !ParseSealed(object, patch)) return damaged;
  Result<LogState> state = Decode(encoded);
  if (!state.ok() || patch.base() == 0) return state;
  Catalog catalog = *state->catalog;
  AddUnchanged(base, {patch.gone().data(), static_cast<std::size_t>(patch.gone_size())}, catalog);
  if (catalog.digest() != patch.digest()) return damaged;
  state->catalog = std::make_shared<const Catalog>(std::move(catalog));
  return state;
}

}  // namespace upwell
