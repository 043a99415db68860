#include "node/access/audit.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <set>

#include "log/state/references.h"

namespace upwell {
namespace {

std::set<std::string_view> NamesMadeBy(const pb::Change& change) {
  std::set<std::string_view> names;
  for (const pb::Edit& edit : change.edits()) {
    if (edit.has_create_array()) names.insert(edit.create_array().spec().name());
    if (edit.has_create_group()) names.insert(edit.create_group().name());
    if (edit.has_rename()) names.insert(edit.rename().to());
  }
  return names;
}

std::string Dropping(const pb::Edit::Steps& steps, const Catalog& catalog) {
  const auto array = catalog.Find(ArrayId{steps.array()});
  return fmt::format("dropped steps {}:{} of {}", steps.start(), steps.stop(),
                     array ? fmt::format("{:?}", array->spec.name) : "an array that it deleted");
}

std::string EditingHistory(const pb::HistoryEdit& edit, const std::string& name) {
  if (edit.has_revert()) return fmt::format("reverted {:?}", name);
  if (!edit.has_keep_us()) return fmt::format("purged the history of {:?}", name);
  return fmt::format("set the history of {:?} to {} s", name, edit.keep_us() / (1s / 1us));
}

std::string Adding(const pb::User& user) {
  const User decoded = Decode(user);
  return fmt::format(
      "added user {:?}, who reads {} and writes {} at priority {}{}", decoded.name, decoded.read,
      decoded.write, PriorityName(decoded.priority),
      decoded.attach.empty() ? "" : fmt::format(", and attaches from {}", decoded.attach));
}

}  // namespace

std::vector<std::string> AuditedDeeds(const pb::Change& change, const Catalog& catalog) {
  const std::set<std::string_view> made = NamesMadeBy(change);
  std::vector<std::string> deeds;
  const auto name_of = [&catalog](const std::string& text) {
    const auto name = Resolve(catalog, Reference::Parse(text));
    return name.ok() ? *name : PlainName(text);
  };
  for (const pb::Edit& edit : change.edits()) {
    const std::string& moved = edit.has_rename() ? edit.rename().from() : edit.remove();
    if (IsStaged(PlainName(moved))) continue;
    if (edit.has_remove()) {
      const std::string name = name_of(edit.remove());
      const bool replaced = made.contains(name) || made.contains(edit.remove());
      deeds.push_back(fmt::format("{} {:?}", replaced ? "replaced" : "deleted", name));
    } else if (edit.has_rename()) {
      deeds.push_back(fmt::format("renamed {:?} to {:?}", name_of(edit.rename().from()),
                                  name_of(edit.rename().to())));
    } else if (edit.has_drop()) {
      deeds.push_back(Dropping(edit.drop(), catalog));
    } else if (edit.has_retain() && edit.retain().steps() > 0) {
      const auto array = catalog.Find(ArrayId{edit.retain().array()});
      deeds.push_back(fmt::format("limited {:?} to its newest {} steps",
                                  array ? array->spec.name : "", edit.retain().steps()));
    } else if (edit.has_release_snapshot()) {
      deeds.push_back(fmt::format("released snapshot {:?}", edit.release_snapshot().name()));
    } else if (edit.has_release_snapshot_by_name()) {
      deeds.push_back(fmt::format("released snapshot {:?}", edit.release_snapshot_by_name()));
    } else if (edit.has_history()) {
      deeds.push_back(EditingHistory(edit.history(), name_of(edit.history().name())));
    } else if (edit.has_set_quota()) {
      const pb::Quota& quota = edit.set_quota();
      deeds.push_back(
          fmt::format("set the quota of {:?} to {}", name_of(quota.name()),
                      quota.has_bytes() ? fmt::format("{} bytes", quota.bytes()) : "none"));
    } else if (edit.has_add_user()) {
      deeds.push_back(Adding(edit.add_user()));
    } else if (edit.has_revoke_user()) {
      deeds.push_back(fmt::format("revoked user {:?}", edit.revoke_user()));
    } else if (edit.has_resume_user()) {
      deeds.push_back(fmt::format("resumed user {:?}", edit.resume_user()));
    }
  }
  return deeds;
}

void Auditor::NoteWhatGaveWay(const char* again) {
  const LogState& state = log_.state();
  auto said = std::exchange(gave_way_until_us_, {});
  for (const auto& [name, setting] : state.history.settings) {
    if (setting.gave_way_for() < pb::HistorySetting::CATALOG) continue;
    gave_way_until_us_[name] = setting.whole_from_us();
    if (said[name] == setting.whole_from_us()) continue;
    spdlog::warn(
        "audit: the oldest history of {} gave way, since {} lacks its room (version {}{})",
        name.empty() ? "some names" : fmt::format("{:?}", name),
        setting.gave_way_for() == pb::HistorySetting::MEMORY ? "a node's memory" : "the catalog",
        Raw(state.version), again);
  }
}

void Auditor::OnRecord(const AppliedRecord& applied) {
  const pb::Change& change = applied.record.change();
  const pb::Author& author = change.author();
  if (!applied.outcome.status.ok()) return;
  // A record may have been logged just as every node went down, so a restart repeats the lines.
  const char* again = log_.self() == MemberId{} ? ", replayed at start" : "";
  if (log_.state().last_freed == applied.outcome.version) NoteWhatGaveWay(again);
  if (author.user().empty() && applied.deeds.empty()) {
    if (change.edits_size() != 1 || !change.edits(0).history().has_forget_through()) return;
    const pb::HistoryEdit& edit = change.edits(0).history();
    const bool of_all = edit.name().empty() || log_.state().level < Level::kRelease06;
    spdlog::warn(
        "audit: the history of {} up to version {} gave way, since the archive lacks its room "
        "(version {}{})",
        of_all ? "all names" : fmt::format("{:?}", edit.name()), edit.forget_through(),
        Raw(applied.outcome.version), again);
    return;
  }
  // A job that closes its own unnamed snapshot is routine, and one line of it is enough.
  const bool routine = change.edits_size() == 1 && change.edits(0).release_snapshot().key() != 0;
  if (routine && !log_.IsCommitter()) return;
  const LogState& state = log_.state();
  std::vector<std::string> deeds = AuditedDeeds(change, *state.catalog);
  const std::int64_t second = state.history.now_us / (1s / 1us);
  if (std::exchange(second_, second) != second) overwriting_.clear();
  for (const pb::Deed& deed : applied.deeds) {
    if (IsStaged(deed.name())) continue;
    if (deed.kind() == pb::Deed::OVERWROTE
            ? overwriting_.emplace(deed.user(), deed.name()).second
            : deed.kind() == pb::Deed::REPLACED && std::ranges::count(deeds, ToString(deed)) == 0) {
      deeds.push_back(ToString(deed));
    }
  }
  for (const std::string& deed : deeds) {
    spdlog::info("audit: user {:?} at {} {} (client {}, version {}{})", UserOf(state.users, change),
                 author.address(), deed, author.client(), Raw(applied.outcome.version), again);
  }
}

}  // namespace upwell
