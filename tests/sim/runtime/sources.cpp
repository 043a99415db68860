#include "sim/runtime/sources.h"

#include <algorithm>

namespace upwell::sim {
namespace {

bool IsIn(const std::set<std::string>& parts, const std::string& path) {
  return std::ranges::any_of(
      parts, [&](const std::string& part) { return path == part || path.starts_with(part + "/"); });
}

}  // namespace

// A file system's stamps are odd, so that none passes for a whole second.
std::int64_t SimSources::Stamp(const std::string& path) const {
  return IsBucket(path) ? Duration(std::chrono::floor<std::chrono::seconds>(now())).count()
                        : now().count() | 1;
}

void SimSources::TouchFolderOf(const std::string& path) {
  bool is_new = !IsBucket(path);
  for (std::string folder = path; is_new && folder.rfind('/') != 0;) {
    folder.resize(folder.rfind('/'));
    is_new = !files_.contains(folder);
    SourceStat& stat = files_[folder].stat;
    if (is_new) stat.entry = {folder, SourceEntry::Kind::kFolder, 0, fmt::to_string(++pins_made_)};
    stat.changed_ns = stat.modified_ns = Stamp(folder);
  }
}

std::string SimSources::Put(const std::string& path, std::string bytes) {
  if (!files_.contains(path)) TouchFolderOf(path);
  const SourceEntry entry{
      path, SourceEntry::Kind::kFile, std::ssize(bytes),
      fmt::format("{}-{}{}", ++pins_made_, Stamp(path), IsBucket(path) ? "" : "@0")};
  files_[path] = {{entry, Stamp(path), Stamp(path)}, std::move(bytes)};
  return entry.pin;
}

void SimSources::ChangeMode(const std::string& path) {
  SourceStat& stat = files_.at(path).stat;
  stat.changed_ns = Stamp(path);
  if (!IsBucket(path)) stat.entry.pin += "1";
}

void SimSources::PutUnseen(const std::string& path, std::string bytes) {
  files_.at(path).bytes = std::move(bytes);
}

void SimSources::Remove(const std::string& path) {
  if (files_.erase(path) > 0) TouchFolderOf(path);
}

void SimSources::Spoil() {
  if (!originals_.empty()) return;
  ever_spoiled = true;
  originals_ = files_;
  for (const auto& [path, file] : originals_) {
    if (file.stat.entry.kind != SourceEntry::Kind::kFile || !IsIn(attached, path) ||
        dice().Chance(0.6)) {
      continue;
    }
    std::string bytes = file.bytes;
    std::ranges::reverse(bytes);
    const bool has_checksums = !IsIn(on_tape, path) && conditions.lost_reply_chance == 0;
    if (has_checksums && dice().Chance(0.3)) PutUnseen(path, bytes);
    if (dice().Chance(0.2)) ChangeMode(path);
    if (!IsBucket(path) && dice().Chance(0.2)) {  // As by `touch -r`.
      PutUnseen(path, bytes);
      ChangeMode(path);
    }
    if (dice().Chance(0.2)) Put(path, file.bytes);
    if (dice().Chance(0.5)) Remove(path);
    if (dice().Chance(0.5)) Put(path, bytes);
  }
}

void SimSources::Restore() {
  for (auto& [path, file] : std::exchange(originals_, {})) files_[path] = std::move(file);
}

SimSources::File SimSources::Find(const std::string& path) const {
  const auto found = files_.find(path);
  File file = mounted && found != files_.end() ? found->second : File{{{path}}};
  file.stat.seen_ns = Stamp(path);
  return file;
}

Task<Result<SourceStat>> SimSources::Stat(std::string path) {
  return Call([=, this]() -> Result<SourceStat> { return Find(path).stat; });
}

Result<SourceBytes> SimSources::Slice(const std::string& path, std::int64_t offset,
                                      std::int64_t size) {
  if (IsIn(on_tape, path) && !IsIn(attached, path))
    return Error(Code::kUnavailable, "{} is on tape", path);
  const File file = Find(path);
  const std::int64_t end = std::ssize(file.bytes);
  const auto start = std::clamp<std::int64_t>(offset < 0 ? end - size : offset, 0, end);
  ++reads;
  return SourceBytes{file.stat, Bytes::Copy(std::string_view(file.bytes).substr(start, size))};
}

Task<Result<SourceBytes>> SimSources::Read(std::string path, std::int64_t offset,
                                           std::int64_t size) {
  return Call([=, this]() -> Result<SourceBytes> { return Slice(path, offset, size); });
}

// Only the Python package lists folders.
Task<Result<std::vector<SourceEntry>>> SimSources::List(std::string folder, std::size_t /*limit*/) {
  co_return Error(Code::kIoError, "cannot list {}", folder);
}

Task<Status> SimSources::Walk(std::string folder, int /*depth*/,
                              std::vector<std::string> /*samples*/, VisitFile visit) {
  const std::string prefix = folder + "/";
  const auto files = co_await Call([this, prefix]() -> Result<std::vector<SourceStat>> {
    std::vector<SourceStat> stats;
    for (auto file = files_.lower_bound(prefix);
         mounted && file != files_.end() && file->first.starts_with(prefix); ++file) {
      if (file->second.stat.entry.kind != SourceEntry::Kind::kFile) continue;
      stats.emplace_back(Find(file->first).stat).entry.name.erase(0, prefix.size());
    }
    return stats;
  });
  UPWELL_CO_TRY(files);
  for (const SourceStat& file : *files) visit(file);
  co_return Status();
}

}  // namespace upwell::sim
