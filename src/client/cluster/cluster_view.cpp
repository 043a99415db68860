#include "client/cluster/cluster_view.h"

#include <algorithm>
#include <iterator>

#include "base/status.h"
#include "log/state/eras.h"

namespace upwell {

std::shared_ptr<const ClusterView::Routes> ClusterView::routes() const {
  return state_.With([](State& state) { return state.routes; });
}

Status ClusterView::Offer(ClusterMap map, Version position) {
  auto offered = std::make_shared<const ClusterMap>(std::move(map));
  return state_.With([&](State& state) -> Status {
    const ClusterMap& known = *state.routes->map;
    UPWELL_TRY(CheckSameCluster(known.identity(), offered->identity()));
    const bool contradicts =
        Raw(position) >= known.version() &&
        (offered->version() < known.version() || !offered->HasSameRoles(known));
    if (offered->version() > known.version() || contradicts) {
      state.routes = std::make_shared<Routes>(Routes{offered, state.routes->suspects});
    }
    return {};
  });
}

Version ClusterView::catalog_position() const {
  return state_.With([](State& state) { return state.catalog_position; });
}

Status ClusterView::NoteCatalog(Version position, Version position_when_asked) {
  if (position < position_when_asked) {
    went_back_ = true;
    return {Code::kUnavailable, std::string(kClusterWentBack)};
  }
  NotePosition(position);
  return {};
}

void ClusterView::NotePosition(Version position) {
  state_.With(
      [&](State& state) { state.catalog_position = std::max(state.catalog_position, position); });
}

void ClusterView::NoteCommit(Version version) {
  state_.With([version](State& state) {
    Version& last = state.unflushed_commits[EraOf(version)];
    last = std::max(last, version);
  });
}

std::vector<Version> ClusterView::unflushed_commits() const {
  return state_.With([](const State& state) {
    std::vector<Version> commits;
    for (const auto& [era, commit] : state.unflushed_commits) commits.push_back(commit);
    return commits;
  });
}

void ClusterView::NoteAnsweredFor(Version commit) {
  state_.With([commit](State& state) {
    std::erase_if(state.unflushed_commits, [commit](auto own) { return own.second == commit; });
  });
}

void ClusterView::SetSuspect(NodeId node, bool suspect) {
  state_.With([&](State& state) {
    if (state.routes->suspects.contains(node) == suspect) return;
    auto changed = std::make_shared<Routes>(*state.routes);
    if (suspect) {
      changed->suspects.insert(node);
    } else {
      changed->suspects.erase(node);
    }
    state.routes = std::move(changed);
  });
}

std::shared_ptr<const Panel> ClusterView::NotePanel(std::shared_ptr<const Panel> panel) {
  return state_.With([&](State& state) {
    if (!state.panel || state.panel->card.id() != panel->card.id()) state.panel.swap(panel);
    return state.panel;
  });
}

std::shared_ptr<KnownArray> ClusterView::FindArray(ArrayId id) const {
  return state_.With([&](State& state) {
    const auto found = state.arrays.find(id);
    return found == state.arrays.end() ? nullptr : found->second.lock();
  });
}

std::shared_ptr<KnownArray> ClusterView::NoteArray(const ArrayEntry& entry, Version as_of) {
  const auto fresh = std::make_shared<KnownArray>(entry, as_of);
  auto known = state_.With([&](State& state) {
    if (state.arrays.size() >= state.sweep_arrays_at) {
      std::erase_if(state.arrays, [](const auto& array) { return array.second.expired(); });
      state.sweep_arrays_at = 2 * (state.arrays.size() + 1);
    }
    std::weak_ptr<KnownArray>& slot = state.arrays[entry.id()];
    if (auto held = slot.lock()) return held;
    slot = fresh;
    return fresh;
  });
  known->Update(fresh->facts());
  return known;
}

void ClusterView::Hold(const std::string& snapshot) {
  state_.With([&](State& state) { state.snapshots.insert(snapshot); });
}

bool ClusterView::Unhold(const std::string& snapshot) {
  return state_.With([&](State& state) {
    state.snapshots.erase(state.snapshots.find(snapshot));
    return !state.snapshots.contains(snapshot);
  });
}

std::vector<std::string> ClusterView::held_snapshots() const {
  std::vector<std::string> names;
  state_.With(
      [&](State& state) { std::ranges::unique_copy(state.snapshots, std::back_inserter(names)); });
  return names;
}

}  // namespace upwell
