#include "log/state/catalog_writer.h"

#include <blosc.h>

#include "base/check.h"
#include "base/status.h"
#include "base/units.h"
#include "log/state/catalog_rules.h"
#include "log/state/encoding.h"

namespace upwell {
namespace {

constexpr std::int64_t kPageBytes = kMiB;
constexpr int kCompressionLevel = 1;

// A page ends with the entry that fills it, however large that is.
Result<pb::Catalog> ReadPage(const std::string& page) {
  std::size_t size_bytes = 0;
  if (blosc_cbuffer_validate(page.data(), page.size(), &size_bytes) == 0) {
    std::string text(size_bytes, 0);
    pb::Catalog entries;
    if (blosc_decompress_ctx(page.data(), text.data(), text.size(), 1) == std::ssize(text) &&
        entries.ParseFromString(text)) {
      return entries;
    }
  }
  return Status(Code::kDataLoss, "a page of the catalog is damaged");
}

Result<std::shared_ptr<const ArrayEntry>> Share(const pb::ArrayEntry& array) {
  UPWELL_LET(entry, Decode(array));
  return std::make_shared<const ArrayEntry>(std::move(entry));
}

std::shared_ptr<const Attributes> Share(const pb::Group& group) {
  return std::make_shared<const Attributes>(Decode(group.attributes()));
}

// NOLINTBEGIN(misc-no-recursion): a snapshot from level 1 holds a catalog, which holds no snapshot.
Status AddEntries(const pb::Catalog& entries, Catalog& catalog) {
  for (const pb::ArrayEntry& array : entries.arrays()) {
    UPWELL_LET(entry, Share(array));
    catalog.Put(std::move(entry));
  }
  for (const pb::Group& group : entries.groups()) catalog.PutGroup(group.name(), Share(group));
  for (const pb::Snapshot& snapshot : entries.snapshots()) {
    SnapshotEntry entry{.version = Version{snapshot.version()},
                        .lasting = snapshot.lasting(),
                        .subject = snapshot.subject(),
                        .owner = snapshot.owner(),
                        .release_key = snapshot.release_key(),
                        .time_us = snapshot.time_us()};
    if (snapshot.has_moment()) entry.moment = std::make_shared<const pb::Moment>(snapshot.moment());
    if (snapshot.has_copy()) {
      UPWELL_LET(copy, Decode(snapshot.copy()));
      entry.copy = std::make_shared<const Catalog>(std::move(copy));
    }
    catalog.PutSnapshot(snapshot.name(), std::make_shared<const SnapshotEntry>(std::move(entry)));
  }
  for (const pb::FormerEntry& former : entries.history()) {
    FormerEntry entry{former.name(), Version{former.until()}};
    entry.last_name = former.last_name();
    if (former.has_group()) entry.group = Share(former.group());
    if (former.has_array()) {
      UPWELL_LET(array, Share(former.array()));
      entry.array = std::move(array);
    }
    catalog.PutFormer(std::move(entry));
  }
  for (int i = 1; i < entries.ended_names_size(); i += 2)
    catalog.ended_names.Put(entries.ended_names(i - 1), Version{entries.ended_names(i)});
  return {};
}

}  // namespace

Result<Catalog> Decode(const pb::Catalog& catalog) {
  Catalog decoded;
  UPWELL_TRY(AddEntries(catalog, decoded));
  for (const std::string& page : catalog.pages()) {
    UPWELL_LET(entries, ReadPage(page));
    UPWELL_TRY(AddEntries(entries, decoded));
  }
  return decoded;
}

void Encode(const Catalog& catalog, pb::Catalog* out) { EncodeChanges({}, catalog, out); }

// An edit makes a new entry, so one that is shared is the same.
std::vector<std::uint64_t> EncodeChanges(const Catalog& base, const Catalog& catalog,
                                         pb::Catalog* out) {
  CatalogWriter writer(out);
  std::vector<std::uint64_t> gone;
  std::uint64_t place = 0;
  const auto compare = [&](const auto& before, const auto& now, const auto& add) {
    const auto has = [](const auto& map, const auto& entry) {
      const auto* found = map.Get(entry.first);
      return found != nullptr && *found == entry.second;
    };
    for (const auto& entry : before) {
      if (!has(now, entry)) gone.push_back(place);
      ++place;
    }
    for (const auto& entry : now) {
      if (!has(before, entry)) add(entry.first, *entry.second);
    }
  };
  const auto add_named = [&](const std::string& name, const auto& entry) {
    writer.Add(name, entry);
  };
  const auto add = [&](const auto& /*key*/, const auto& entry) { writer.Add(entry); };
  compare(base.arrays, catalog.arrays, add);
  compare(base.groups, catalog.groups, add_named);
  compare(base.snapshots, catalog.snapshots, add_named);
  compare(base.history().by_name(), catalog.history().by_name(), add);
  for (const auto& [key, version] : catalog.ended_names.places()) {
    const Version* before = base.ended_names.places().Get(key);
    if (before == nullptr || *before != version) writer.AddEndedName(key, version);
  }
  return gone;
}

void AddUnchanged(const Catalog& base, std::span<const std::uint64_t> gone, Catalog& changes) {
  std::uint64_t place = 0;
  const auto stays = [&] { return !std::ranges::binary_search(gone, place++); };
  for (const auto& [id, array] : base.arrays) {
    if (stays()) changes.Put(array);
  }
  for (const auto& [name, attributes] : base.groups) {
    if (stays()) changes.PutGroup(name, attributes);
  }
  for (const auto& [name, snapshot] : base.snapshots) {
    if (stays()) changes.PutSnapshot(name, snapshot);
  }
  for (const auto& [key, former] : base.history().by_name()) {
    if (stays()) changes.PutFormer(*former);
  }
  for (const auto& [key, version] : base.ended_names.places()) {
    if (!changes.ended_names.places().contains(key)) changes.ended_names.Put(key, version);
  }
}

void CatalogWriter::Add(const std::string& name, const SnapshotEntry& snapshot) {
  pb::Snapshot* encoded = page_.add_snapshots();
  EncodeWithoutCopy(name, snapshot, encoded);
  if (snapshot.copy) Encode(*snapshot.copy, encoded->mutable_copy());
  Count(ChargeFor(name, snapshot));
}
// NOLINTEND(misc-no-recursion)

void CatalogWriter::Add(const ArrayEntry& array) {
  Encode(array, page_.add_arrays());
  Count(ChargeFor(array));
}

void CatalogWriter::Add(const std::string& group, const Attributes& attributes) {
  pb::Group* encoded = page_.add_groups();
  encoded->set_name(group);
  Encode(attributes, encoded->mutable_attributes());
  Count(ChargeFor(group, attributes));
}

void CatalogWriter::Add(const FormerEntry& former) {
  pb::FormerEntry* encoded = page_.add_history();
  encoded->set_name(former.name);
  encoded->set_until(Raw(former.until));
  encoded->set_last_name(former.last_name);
  if (former.array) Encode(*former.array, encoded->mutable_array());
  if (former.group) Encode(*former.group, encoded->mutable_group()->mutable_attributes());
  Count(ChargeFor(former));
}

void CatalogWriter::AddEndedName(std::uint64_t place, Version version) {
  page_.add_ended_names(place);
  page_.add_ended_names(Raw(version));
  Count(sizeof(place) + sizeof(version));
}

CatalogWriter::~CatalogWriter() {
  if (out_.pages().empty()) {
    out_ = std::move(page_);
  } else if (page_bytes_ != 0) {
    EndPage();
  }
}

void CatalogWriter::Count(std::int64_t charge_bytes) {
  page_bytes_ += charge_bytes;
  if (page_bytes_ >= kPageBytes) EndPage();
}

void CatalogWriter::EndPage() {
  const std::string text = page_.SerializeAsString();
  std::string page(text.size() + BLOSC_MAX_OVERHEAD, 0);
  const int size_bytes =
      blosc_compress_ctx(kCompressionLevel, BLOSC_NOSHUFFLE, 1, text.size(), text.data(),
                         page.data(), page.size(), "zstd", kPageBytes, 1);
  UPWELL_CHECK(size_bytes > 0, "Blosc failed with {}", size_bytes);
  out_.add_pages(page.data(), size_bytes);
  page_.Clear();
  page_bytes_ = 0;
}

}  // namespace upwell
