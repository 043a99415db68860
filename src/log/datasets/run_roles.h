// The arrays of one run, whatever their order, with the part that each plays in a restart.
// log/datasets/cover.h says which arrays those are.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "log/state/catalog.h"

namespace upwell {

// An array with the axis along which its run's steps lie.
struct Series {
  std::shared_ptr<const ArrayEntry> array;
  int axis = 0;

  bool is_ordered() const { return axis == array->layout->order_dim; }
};

// The catalog must outlive it. Roles take all the run's attributes to find, so that waits until one
// is asked for. Each call that takes an array requires one of the run.
class RunRoles {
 public:
  enum class Role : std::uint8_t {
    kLeader,    // The model writes it.
    kFollower,  // It is late, beside a leader.
    kLabel,
  };

  // The holder and the dimension. An array that lies in no group stands for its own holder.
  using Key = std::pair<std::string, std::string>;
  static Key KeyOf(const Catalog& catalog, const Series& series);

  RunRoles(const Catalog& catalog, Key key);

  const std::vector<Series>& series() const { return series_; }

  Role RoleOf(ArrayId array) { return FactsOf(array).role; }
  // Members that share a run's steps go at their own pace. Whether the `other` lies in the same
  // member as `array`, or else around that member.
  bool IsBesideOrAbove(ArrayId other, ArrayId array);
  const std::string& PaceOf(ArrayId array) { return FactsOf(array).paces->front(); }
  // The steps that the array's member, or else its run, has published in `catalog`, which may be
  // an earlier one and must outlive it too. It agrees with log/datasets/publication.h.
  const RangeSet& PublishedAround(ArrayId array, const Catalog& catalog);

 private:
  struct Facts {
    Role role = Role::kLeader;
    Role rank = Role::kLeader;  // Those of the first that there is decide what is published.
    const std::vector<std::string>* paces = nullptr;  // As `Cover::PacesOf` gives them.
    bool may_decide = true;
  };

  const Facts& FactsOf(ArrayId array);
  void FindFacts();
  std::optional<RangeSet> PublishedIn(const std::string& pace, const Catalog& catalog);

  const Catalog& catalog_;
  Key key_;
  std::vector<std::string> groups_;
  std::vector<Series> series_;
  std::map<ArrayId, Facts> facts_;
  std::map<std::string, std::vector<std::string>> paces_;  // By group.
  std::map<std::pair<std::string, const Catalog*>, RangeSet> published_;
};

}  // namespace upwell
