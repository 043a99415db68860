#include "log/datasets/group_calls.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/limits.h"
#include "log/datasets/cover.h"
#include "log/datasets/run_roles.h"
#include "log/state/catalog_draft.h"
#include "log/state/catalog_rules.h"

namespace upwell {
namespace {

const pb::Edit::Steps& StepsOf(const pb::Edit& edit) {
  return edit.has_publish() ? edit.publish() : edit.unpublish();
}

bool MayBeMoot(const pb::Edit& edit) {
  return edit.resize().if_there() || edit.publish().if_written() || edit.unpublish().follows();
}

class Extender {
 public:
  Extender(const Catalog& catalog, const Rights& rights, const pb::Change& change)
      : catalog_(catalog), rights_(rights), change_(change) {}

  std::optional<pb::Change> Run() {
    std::map<int, std::vector<pb::Edit>> replaced;  // By their places.
    for (int place = 0; place < change_.edits_size(); ++place) {
      const pb::Edit& edit = change_.edits(place);
      if (IsLeftOut(edit)) {
        replaced[place];
      } else if (std::vector<pb::Edit> more = EditsAfter(edit); !more.empty()) {
        more.insert(more.begin(), edit);
        replaced[place] = std::move(more);
      }
    }
    if (replaced.empty()) return std::nullopt;
    pb::Change extended = change_;
    extended.clear_edits();
    for (int place = 0; place < change_.edits_size(); ++place) {
      const auto own = replaced.try_emplace(place, 1, change_.edits(place)).first;
      for (pb::Edit& edit : own->second) *extended.add_edits() = std::move(edit);
    }
    return extended;
  }

 private:
  using ByRun = std::map<std::string, std::vector<Series>>;

  bool IsLeftOut(const pb::Edit& edit) const {
    return edit.unpublish().follows() || IsMoot(catalog_, rights_, edit);
  }

  bool IsNamed(const ArrayEntry& array, const pb::Edit& like) {
    if (named_.empty()) {
      for (const pb::Edit& edit : change_.edits()) {
        if (!IsLeftOut(edit)) named_.emplace(edit.kind_case(), StepsOf(edit).array());
      }
    }
    return named_.contains({like.kind_case(), Raw(array.id())});
  }

  // A member covers all that goes at its pace.
  const ByRun& CoveredBy(const std::string& group, const std::string& dim) {
    const auto [known, is_new] = covered_.try_emplace({group, dim});
    if (!is_new) return known->second;
    std::map<std::string, bool> parents;
    for (const auto& array : Below(catalog_, group).arrays) {
      const ArraySpec& spec = array->spec;
      const auto axis = std::ranges::find(spec.dims, dim);
      if (axis == spec.dims.end() || spec.scalar || array->original != ArrayId{}) continue;
      const std::string parent = ParentOf(spec.name);
      const auto covers = [&](const std::string& own) {
        return cover_.CoverersOf(own, dim).contains(group);
      };
      if (!parents.contains(parent))
        parents[parent] =
            covers(parent) || std::ranges::any_of(cover_.PacesOf(parent, dim), covers);
      if (!parents.at(parent)) continue;
      known->second[tree_.RunOf(parent, dim)].push_back(
          {array, static_cast<int>(axis - spec.dims.begin())});
    }
    return known->second;
  }

  // The first edit of a call in each run stands for those that are missing there.
  std::vector<pb::Edit> EditsAfter(const pb::Edit& edit) {
    const pb::Edit::Steps& steps = StepsOf(edit);
    const std::string* group = catalog_.group_names().Get(steps.group());
    const auto first = group != nullptr ? catalog_.Find(ArrayId{steps.array()}) : nullptr;
    if (!first || steps.has_rerun() || steps.if_written()) return {};
    const std::string& dim = first->spec.order;
    const std::string shared = tree_.RunOf(*group, dim);
    if (edit.has_publish() && shared == *group) return {};
    const std::string holder = tree_.RunOf(ParentOf(first->spec.name), dim);
    if (!seen_.emplace(edit.kind_case(), steps.group(), holder, dim, steps.start()).second)
      return {};
    const ByRun& runs = CoveredBy(*group, dim);
    if (!runs.contains(holder)) return {};
    const std::vector<Series>& run = runs.at(holder);
    const auto is_first = [&](const Series& one) { return one.array == first; };
    const auto is_anothers = [&](const Series& one) {
      return !one.array->steps.late && !rights_.MayWrite(one.array->spec.name);
    };
    if (std::ranges::none_of(run, is_first)) return {};
    // Whoever may write all of the model's variables withdraws what was derived from them.
    const bool is_model = !first->steps.late && std::ranges::none_of(run, is_anothers);
    const bool has_inner = holder == shared && shared != *group;
    std::vector<pb::Edit> edits;
    for (const Series& one : run) {
      const ArrayEntry& array = *one.array;
      const bool is_inner = has_inner && ParentOf(array.spec.name) != *group;
      const bool follows = array.steps.late && edit.has_unpublish();
      if ((!is_inner && !follows) || IsNamed(array, edit) ||
          (!one.is_ordered() && (edit.has_publish() || array.source)) ||
          !(rights_.MayWrite(array.spec.name) || (follows && is_model))) {
        continue;
      }
      edits.push_back(EditFor(one, edit));
    }
    return edits;
  }

  static pb::Edit EditFor(const Series& one, pb::Edit edit) {
    pb::Edit::Steps& steps =
        edit.has_publish() ? *edit.mutable_publish() : *edit.mutable_unpublish();
    steps.set_array(Raw(one.array->id()));
    if (edit.has_publish()) {
      steps.set_if_written(one.array->steps.late);
      return edit;
    }
    steps.set_follows(one.array->steps.late);
    if (one.is_ordered()) return edit;
    steps.mutable_rerun()->set_axis(one.axis);
    steps.set_marked_from(steps.start());
    steps.set_start(kMaxExtent);
    return edit;
  }

  const Catalog& catalog_;
  const Rights& rights_;
  const pb::Change& change_;
  const CatalogTree tree_{catalog_};
  Cover cover_{tree_};
  std::set<std::pair<pb::Edit::KindCase, std::uint64_t>> named_;
  std::map<std::pair<std::string, std::string>, ByRun> covered_;
  std::set<std::tuple<pb::Edit::KindCase, std::uint64_t, std::string, std::string, std::int64_t>>
      seen_;
};

}  // namespace

bool IsMoot(const Catalog& catalog, const Rights& rights, const pb::Edit& edit) {
  if (!MayBeMoot(edit)) return false;
  const auto array =
      catalog.Find(ArrayId{edit.has_resize() ? edit.resize().array() : StepsOf(edit).array()});
  return !array ||
         (!edit.has_unpublish() && array->steps.late && !rights.MayWrite(array->spec.name));
}

std::optional<pb::Change> ExtendGroupCalls(const LogState& state, const pb::Change& change) {
  const auto is_of_group = [](const pb::Edit& edit) {
    return MayBeMoot(edit) || StepsOf(edit).group() != 0;
  };
  if (state.level < Level::kRelease08 || std::ranges::none_of(change.edits(), is_of_group))
    return std::nullopt;
  const auto rights = Rights::OfAuthor(state.users, change);
  if (!rights.ok()) return std::nullopt;  // Which refuses it.
  return Extender(*state.catalog, *rights, change).Run();
}

}  // namespace upwell
