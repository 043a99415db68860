// What names used to stand for, as far as some snapshot still sees it.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/persistent_map.h"
#include "log/records/history.pb.h"
#include "log/state/history_ledger.h"
#include "upwell/array_spec.h"

namespace upwell {

struct ArrayEntry;

// What a name stood for just before an edit: an array, a group, or neither.
struct FormerEntry {
  std::string name;
  Version until{};  // The edit.
  std::shared_ptr<const ArrayEntry> array;
  std::shared_ptr<const Attributes> group;
  // From level 4 on: what it was called when it was deleted, if it had been renamed before.
  std::string last_name = {};

  std::uint64_t id() const;  // Of the array or group. Zero for neither.
};

// Whether the name is, or lies in, one that the moment does not keep.
bool LeavesOut(const pb::Moment& moment, const std::string& name);

// A snapshot copies nothing. It is a version and a subject, the name of an array or a group. The
// first edit of a name that some snapshot sees leaves the name's former entry here, and that goes
// when no snapshot sees it any more. So snapshots cost what has changed since, however many they
// are.
//
// A copy takes constant time.
class CatalogHistory {
 public:
  using Entry = std::shared_ptr<const FormerEntry>;
  using ByName = PersistentMap<std::pair<std::string, Version>, Entry>;
  using ById = PersistentMap<std::pair<ArrayId, Version>, Entry>;

  // A snapshot sees the edits of its own version. A subject may have one moment and one other
  // snapshot of each version. Adding a moment again replaces it.
  void AddSnapshot(const std::string& subject, Version version,
                   std::shared_ptr<const pb::Moment> moment);
  void RemoveSnapshot(const std::string& subject, Version version, bool is_moment);
  // Removes the entries at and below the name that no snapshot sees. It looks only at those which
  // one up to that version may have seen.
  void ForgetUnseen(const std::string& name, Version through);
  // How many entries lie at and below the name.
  std::int64_t CountWithin(const std::string& name) const;
  // How many the edit of that version has left.
  std::int64_t CountEndedAt(Version until) const;

  // Whether some snapshot sees what the name stands for now. If so, `Add` that before an edit.
  bool IsSeen(const std::string& name) const { return NewestViewer(name, kLatest).has_value(); }
  void Add(FormerEntry former);

  // Call when the array or group of that id is deleted.
  void NoteDeleted(std::uint64_t id, const std::string& name);
  // Null unless it was renamed and then deleted.
  const std::string* LastNameOf(std::uint64_t id) const;

  // What a snapshot of that version sees under a name within its subject. Null: what is there now.
  const FormerEntry* At(const std::string& name, Version version) const;
  // The array's first former entry after that version, under any name. Null if it has none.
  const FormerEntry* At(ArrayId id, Version version) const;
  // Its last that ended before `until`.
  const FormerEntry* Before(ArrayId id, Version until) const;
  // The array's last entry before `former` that is not `alike`. Requires that all entries after one
  // that is, up to `former`, are too. Takes logarithmic time.
  const FormerEntry* LastUnlike(const FormerEntry& former,
                                const std::function<bool(const ArrayEntry&)>& alike) const;
  // No snapshot from `version` on, and before the result, has the name within its subject.
  Version NextSnapshotOver(const std::string& name, Version version) const;
  // The version of the newest snapshot that sees what the name stood for just before `until`.
  std::optional<Version> NewestViewer(const std::string& name, Version until) const;

  const ByName& by_name() const { return by_name_; }
  const ById& by_id() const { return by_id_; }
  const HistoryLedger& ledger() const { return ledger_; }
  std::int64_t charge_bytes() const { return charge_bytes_; }
  std::uint64_t digest() const { return digest_; }

 private:
  struct Viewers {
    bool has_snapshot = false;
    std::shared_ptr<const pb::Moment> moment;
  };

  struct Ended {
    Entry entry;
    bool is_in_ledger = false;
  };

  void Remove(const FormerEntry& former);
  // The entries at and below the subject that edits from `first` to `last` have left.
  std::vector<Entry> EndedWithin(const std::string& subject, Version first, Version last) const;
  // Like `NextSnapshotOver`, for those that users took of exactly that subject.
  Version NextTakenOf(const std::string& subject, Version version) const;
  bool IsSeenByUser(const FormerEntry& former) const;
  void SetInLedger(const FormerEntry& former, bool is_in);
  // Call when a user's snapshot of that version may have begun or ceased to see the name's entry.
  void Recount(const std::string& name, Version version);
  void RecountNamesIn(const std::string& subject, Version version);
  void RecountEndedSince(const std::string& subject, Version version);
  std::optional<Version> NewestViewerIn(const std::string& subject, const std::string& name,
                                        Version until) const;

  PersistentMap<std::pair<std::string, Version>, Viewers> snapshots_;  // By subject.
  // The same by subject, a digest of what they leave out, and version. Null unless it is a moment.
  PersistentMap<std::tuple<std::string, std::uint64_t, Version>, std::shared_ptr<const pb::Moment>>
      by_left_out_;
  ByName by_name_;
  ById by_id_;
  ById groups_by_id_;  // Groups take their ids from the same counter as arrays.
  PersistentMap<std::pair<Version, std::string>, Ended> by_until_;
  HistoryLedger ledger_;
  std::int64_t charge_bytes_ = 0;
  std::uint64_t digest_ = 0;
};

}  // namespace upwell
