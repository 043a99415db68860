#include "sim/runtime/archive.h"

#include <regex>

#include <algorithm>

namespace upwell::sim {
namespace {

constexpr DurationRange kStall{50ms, 1500ms};

Status ReadOnly() { return Error(Code::kIoError, "the simulated archive is read-only"); }

// Those after `after`, and one more than `most` if there are more.
std::vector<ObjectEntry> Listing(const std::map<std::string, std::string>& place,
                                 const std::string& start, const std::string& after,
                                 std::size_t most, const std::set<std::string>& unseen) {
  std::vector<ObjectEntry> entries;
  for (auto object = after.empty() ? place.lower_bound(start) : place.upper_bound(after);
       object != place.end() && object->first.starts_with(start) && entries.size() <= most;
       ++object) {
    if (object->first.find('/', start.size()) != std::string::npos) continue;
    if (unseen.contains(object->first)) continue;
    entries.push_back({object->first, std::ssize(object->second)});
  }
  return entries;
}

}  // namespace

std::int64_t SimArchive::used_bytes() const {
  std::int64_t bytes = 0;
  for (const auto& [name, object] : objects) bytes += std::ssize(object);
  return bytes;
}

std::optional<std::int64_t> SimArchive::Room() const {
  if (!capacity_bytes) return std::nullopt;
  return std::max<std::int64_t>(*capacity_bytes - used_bytes(), 0);
}

Task<Status> SimArchive::Put(std::string name, std::vector<Bytes> parts) {
  UPWELL_CHECK(name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789./-") == name.npos, "{}",
               name);
  const auto fails = [&] {
    const auto least = failing_uploads.find(Process::Current().host());
    return least != failing_uploads.end() && TotalSize(parts) >= least->second;
  };
  while (uploads_hang && fails()) co_await Sleep(100ms);
  if (fails()) co_return Error(Code::kIoError, "the simulated gateway refuses {}", name);
  if (put_rate_bytes_per_s > 0) {
    puts_booked_until_ =
        std::max(puts_booked_until_, now()) +
        Duration(1s) * static_cast<std::int64_t>(TotalSize(parts)) / put_rate_bytes_per_s;
    co_await Sleep(puts_booked_until_ - now());
  }
  co_return co_await Call([this, name, parts]() -> Status {
    ++billed_calls;
    if (read_only || (unwritable && name.starts_with(*unwritable))) return ReadOnly();
    const Bytes object = Bytes::Join(parts);
    if (full || IsOverQuota() || (full_for_parity && name.ends_with(".parity")) ||
        Room().value_or(INT64_MAX) < std::ssize(object))
      return Error(Code::kNoSpace, "the simulated archive is full");
    // An object of checksums may gain more, but none of them may ever differ.
    static const std::regex kOfChecksums(R"(manifests/[0-9a-f]{16}-0{8}[0-9a-f]{8}(\.copy)?)");
    std::vector<std::pair<std::string, std::string_view>> contents{{name, object.text()}};
    if (name.starts_with("manifests/") && std::regex_match(name, kOfChecksums)) {
      contents.clear();
      for (std::string_view rows = object.text(); rows.size() >= 16; rows.remove_prefix(16))
        contents.emplace_back(name + std::string(rows.substr(0, 8)), rows.substr(8, 8));
    }
    for (const auto& [key, content] : contents) {
      const std::uint64_t checksum = Checksum(content);
      UPWELL_CHECK(is_backup || name.find(kProbeMark) != name.npos ||
                       checksums_.try_emplace(key, checksum).first->second == checksum,
                   "{} was given two contents", name);
    }
    (Strays(name) ? *stand_in : shown())[name] = object.text();
    unreadable.erase(name);
    failing.erase(name);
    hollow.erase(name);
    ++puts;
    bytes_written += std::ssize(object);
    if (name.ends_with(".parity")) {
      ++parity_puts;
      parity_bytes_written += std::ssize(object);
    }
    return {};
  });
}

Task<Result<Bytes>> SimArchive::Get(std::string name, std::int64_t offset, std::int64_t size) {
  while (hung.contains(name)) co_await Sleep(100ms);
  if (data_latency > 0s && objects.contains(name) && !objects[name].empty())
    co_await Sleep(data_latency);
  if (dice().Chance(stall_chance)) co_await Sleep(dice().Between(kStall));
  co_return co_await Call([this, name, offset, size]() -> Result<Bytes> {
    const auto& place = shown();
    const auto object = place.find(name);
    if (object == place.end() || unseen.contains(name) || hollow.contains(name))
      return Error(Code::kNotFound, "the archive has no {}", name);
    if (unreadable.contains(name)) return Error(Code::kIoError, "cannot read {}", name);
    if (failing.contains(name)) return Error(Code::kUnavailable, "error 500 for {}", name);
    const std::string_view whole = object->second;
    const Bytes part = Bytes::Copy(whole.substr(std::min(offset, std::ssize(whole)), size));
    if (!part.empty() &&
        ((spoils_parity && name.ends_with(".parity")) || dice().Chance(garble_chance))) {
      part.mutable_data()[dice().Below(part.size())] ^= std::byte{1};
    }
    ++gets;
    bytes_read += std::ssize(part);
    return part;
  });
}

Task<Result<std::vector<ObjectEntry>>> SimArchive::List(std::string folder) {
  std::vector<ObjectEntry> entries;
  for (int number = 0;; ++number) {
    const std::string after = entries.empty() ? "" : entries.back().name;
    const bool strays = number == 0 && Strays(folder);
    auto page = co_await Call([this, folder, after, strays]() -> Result<std::vector<ObjectEntry>> {
      ++billed_calls;
      return Listing(strays && stand_in ? *stand_in : shown(), folder, after, page_entries, unseen);
    });
    UPWELL_CO_TRY(page);
    for (const ObjectEntry& entry : std::span(*page).first(std::min(page->size(), page_entries)))
      entries.push_back({entry.name, entry.size_bytes, number});
    if (page->size() <= page_entries && !strays) co_return entries;
  }
}

Task<Status> SimArchive::Remove(std::string name) {
  while (hung_removals.contains(name)) co_await Sleep(100ms);
  co_return co_await Call([this, name]() -> Status {
    if (name.find(kProbeMark) != name.npos && !keeps_probes) {
      shown().erase(name);
      return {};
    }
    if (read_only || (undeletable && name.starts_with(*undeletable))) return ReadOnly();
    removals += static_cast<std::int64_t>(shown().erase(name));
    return {};
  });
}

// It stands for a directory too, which needs no probe. So being full or read-only does not stop
// one.
Task<Status> SimArchive::Copy(std::string from, std::string to) {
  const auto copy = [this, from, to]() -> Status {
    ++billed_calls;
    const bool probe = to.find(kProbeMark) != to.npos;
    if (!probe && (read_only || (unwritable && to.starts_with(*unwritable)))) return ReadOnly();
    if (probe && refuses_probes) return ReadOnly();
    if ((!probe && full) || IsOverQuota()) return Error(Code::kNoSpace, "the simulated archive is full");
    auto& place = shown();
    if (!place.contains(from) || unseen.contains(from) || hollow.contains(from)) return Error(Code::kNotFound, "the archive has no {}", from);
    if (failing.contains(from)) return Error(Code::kUnavailable, "error 500 for {}", from);
    place[to] = place[from];
    if (!probe) ++puts;
    return {};
  };
  while (hung.contains(from)) co_await Sleep(100ms);
  UPWELL_CO_TRY(co_await Call(copy));
  // A swap cuts connections, so a request is then often sent again.
  if (!stand_in || !dice().Chance(0.3)) co_return Status();
  UPWELL_CO_TRY(co_await Call(copy));
  co_return Error(Code::kOutdated, "{} was sent twice", to);
}

}  // namespace upwell::sim
