// Encodes the arrays and groups below a name, as far as the caller may see them, or the snapshots.
#pragma once

#include <list>
#include <memory>
#include <optional>

#include "base/time.h"
#include "log/state/state.h"
#include "wire/messages.pb.h"

namespace upwell {

struct ListingPage {
  pb::Catalog entries;
  google::protobuf::RepeatedPtrField<pb::WriteMarks> write_marks;
  std::optional<std::uint64_t> next;  // The next page's `entries_before`, if there is one.
  bool lacks_moved = false;           // As in `Listing`.
};

// It owns all that it reads, so another thread may run it.
struct ListingJob {
  std::shared_ptr<const Catalog> catalog;
  std::shared_ptr<const SnapshotEntry> snapshot;   // Null: the present.
  Version snapshot_reused_at{};                    // When its name last meant another.
  std::optional<WriteMarksById> write_marks = {};  // If they are to be listed.
  std::string name;
  std::optional<int> levels;
  Users users;  // Keeps `rights` valid.
  Rights rights;
  bool of_snapshots = false;
  std::uint64_t entries_before = 0;  // Of those that the caller may see.
  std::int64_t page_bytes = INT64_MAX;

  // Gives nothing if the entries that it passes are charged more than `max_bytes`.
  std::optional<ListingPage> Run(std::int64_t max_bytes = INT64_MAX) const;
};

// Whether any array or group within `top` differs. Its cost goes by the edits between the two.
bool ListingsDiffer(const Catalog& one, const Catalog& other, const std::string& top,
                    std::optional<std::uint32_t> levels);

// The catalogs whose listings have pages left, so that all pages show one version.
class ListedCatalogs {
 public:
  void Keep(std::shared_ptr<const Catalog> catalog, MonotonicTime now);
  // Null if it is not kept.
  std::shared_ptr<const Catalog> Find(std::uint64_t digest) const;
  void Expire(MonotonicTime now);

 private:
  struct Kept {
    std::shared_ptr<const Catalog> catalog;
    MonotonicTime used_at;
  };
  std::list<Kept> kept_;  // The last used is last.
};

}  // namespace upwell
