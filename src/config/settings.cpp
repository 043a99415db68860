#include "config/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <filesystem>
#include <regex>

#include "base/copies.h"
#include "base/status.h"
#include "config/quantity.h"
#include "host/address.h"
#include "host/paths.h"

namespace upwell {
namespace {

constexpr std::int64_t kMaxNodes = 4096;
constexpr std::int64_t kMaxShards = 65536;
constexpr std::int64_t kLeastRateBytesPerS = 10 * kKiB;
constexpr Duration kLongestDuration = 365 * 24h;

template <typename T, typename Field>
Status Keep(const Result<T>& value, Field& field) {
  if (value.ok()) field = static_cast<Field>(*value);
  return value.status();
}

// A space that nobody sees would make it another name, or a relative path.
Result<std::string> Text(const std::string& text) {
  if (text.empty() || std::ranges::any_of(text, absl::ascii_iscntrl))
    return Error(Code::kInvalidArgument, "{:?} is empty or holds a control character", text);
  const auto is_at_an_end = [&](std::string_view space) {
    return text.starts_with(space) || text.ends_with(space);
  };
  if (is_at_an_end(" ") || is_at_an_end("\u00a0"))  // Web pages have the one that does not break.
    return Error(Code::kInvalidArgument, "{:?} begins or ends with a space", text);
  return text;
}

// Commas part them, and so does repeating the flag.
std::vector<std::string> SplitPlaces(const std::string& text) {
  std::vector<std::string> places =
      absl::StrSplit(text, absl::ByAnyChar(std::string(",\0", 2)), absl::SkipWhitespace());
  for (std::string& place : places) absl::StripAsciiWhitespace(&place);
  return places;
}

Result<std::vector<std::string>> Places(const std::string& text) {
  std::vector<std::string> places = SplitPlaces(text);
  for (const std::string& place : places) {
    UPWELL_TRY(Text(place));
    static const std::regex kTwoPlaces(R"([ ;:](/[^/]|~/|s3://))");
    if (std::regex_search(place, kTwoPlaces))
      return Error(Code::kInvalidArgument, "{:?} looks like several; put commas between them",
                   place);
    if (place.find("://") != std::string::npos && !place.starts_with("s3://"))
      return Error(Code::kInvalidArgument, "each must be a directory or s3://BUCKET/PREFIX");
  }
  return places;
}

Result<std::string> HostAndPort(const std::string& text) {
  UPWELL_TRY(ParseAddress(text));
  return text;
}

Result<std::int64_t> Size(const std::string& text, std::int64_t least_bytes) {
  auto bytes = ParseSize(text);
  if (!bytes.ok() || *bytes >= least_bytes) return bytes;
  return Error(Code::kInvalidArgument, "{:?} is only {}; the least is {}", text, FormatSize(*bytes),
               FormatSize(least_bytes));
}

Result<std::int64_t> RateCap(const std::string& text) {
  auto rate = ParseRate(text);
  if (!rate.ok() || *rate == 0 || *rate >= kLeastRateBytesPerS) return rate;
  return Error(Code::kInvalidArgument, "{:?} is only {}/s; give at least {}/s, or 0 for no cap",
               text, FormatSize(*rate), FormatSize(kLeastRateBytesPerS));
}

Result<Duration> Period(const std::string& text, std::chrono::milliseconds least) {
  auto duration = ParseDuration(text);
  if (!duration.ok() || (*duration >= least && *duration <= kLongestDuration)) return duration;
  return Error(Code::kInvalidArgument, "{:?} is not between {}ms and a year", text, least.count());
}

Result<std::string> PrefetchMode(const std::string& text) {
  if (text == "eager") return text;
  const auto on = ParseSwitch(text);
  if (!on.ok()) return Error(Code::kInvalidArgument, "{:?} is not on, off or eager", text);
  return std::string(*on ? "on" : "off");
}

Result<spdlog::level::level_enum> LogLevel(const std::string& text) {
  const auto level = spdlog::level::from_str(absl::AsciiStrToLower(text));
  if (level != spdlog::level::off) return level;
  return Error(Code::kInvalidArgument, "{:?} is not debug, info, warning or error", text);
}

Status Unknown(const std::string& key) {
  std::vector<std::string_view> keys;
  for (const Setting& setting : AllSettings()) keys.push_back(setting.key);
  return Error(Code::kInvalidArgument,
               "{:?} is not a setting, so remove or correct it. The settings are: {}", key,
               fmt::join(keys, ", "));
}

}  // namespace

#define UPWELL_PARSE(field, value) \
  [](const std::string& text, Settings& settings) { return Keep(value, settings.field); }

std::span<const Setting> AllSettings() {
  using enum Setting::Scope;
  static const std::vector<Setting> kAll = {
      {"dir", kPlace, "This node's own directory, on a local disk",
       UPWELL_PARSE(node.dir, Text(text))},
      {"listen", kPlace, "HOST:PORT for clients and other nodes (127.0.0.1:7400)",
       UPWELL_PARSE(node.listen, HostAndPort(text))},
      {"address", kPlace, "HOST:PORT at which others reach it (from `listen`, or the host's name)",
       UPWELL_PARSE(node.address, HostAndPort(text))},
      {"http", kPlace, "HOST:PORT for health, metrics and the page, or off (`listen`, port + 1000)",
       UPWELL_PARSE(http, text == "off" ? Text(text) : HostAndPort(text))},
      {"id", kPlace, "Its lasting number (assigned, by its address)",
       UPWELL_PARSE(node.id, ParseInteger(text, 1, INT32_MAX))},
      {"machine", kPlace, "Its machine. A shard's copies lie on different ones (the host's name)",
       UPWELL_PARSE(node.machine, Text(text))},
      {"nodes_per_machine", kPlace,
       "Nodes that share `memory` and `disk`, to use more cores (as before, or by the cores)",
       UPWELL_PARSE(nodes_per_machine, ParseInteger(text, 1, 64))},
      {"rack", kPlace, "Its rack. A shard's copies lie in different racks",
       UPWELL_PARSE(node.rack, Text(text))},
      {"credentials", kPlace, "The `node` directory that `upwell init` made",
       UPWELL_PARSE(credentials, Text(text))},
      {"etcd", kPlace, "HOST:PORT of each etcd member, with commas",
       UPWELL_PARSE(etcd, ParseAddresses(text))},
      {"etcd_dir", kPlace, "Where `upwell etcd` keeps its member's data, on a local disk",
       UPWELL_PARSE(etcd_dir, Text(text))},
      {"etcd_prefix", kPlace, "Starts each of this cluster's keys in etcd (upwell/)",
       UPWELL_PARSE(etcd_prefix, Text(text))},
      {"founders", kPlace, "A new cluster places its shards once it has this many machines (2)",
       UPWELL_PARSE(node.founders, ParseInteger(text, 2, kMaxNodes))},

      {"archive", kFounding, "A directory that all nodes share, or s3://BUCKET/PREFIX",
       UPWELL_PARSE(archive, Text(text))},
      {"shards", kFounding,
       "How many shards there are (8 for each first node, and at least 64 unless on S3)",
       UPWELL_PARSE(node.shards, ParseInteger(text, 1, kMaxShards))},
      {"copies", kFounding, "Copies of each shard: 2 outlast any one failure, and 3 any two (2)",
       UPWELL_PARSE(node.copies, ParseInteger(text, kFewestCopies, kMostCopies))},

      {"memory", kTunable, "Memory for cells, on each node (256MiB)",
       UPWELL_PARSE(node.memory_bytes, Size(text, kLeastMemoryBytes))},
      {"disk", kTunable, "Local disk space, on each node (2GiB)",
       UPWELL_PARSE(node.disk_bytes, Size(text, kLeastDiskBytes))},
      {"sources", kTunable, "Directories and s3://BUCKET/PREFIX that may be attached, with commas",
       UPWELL_PARSE(sources, Places(text))},
      // `off` and `eager` show what the learned policy gains. Under thrash, `eager` stalls jobs for
      // 41% of their time, so use them only to compare. See journal/prefetch.md.
      {"prefetch", kTunable, "on, off, or eager for plain readahead (on)",
       UPWELL_PARSE(node.prefetch, PrefetchMode(text))},
      {"helper_nodes", kTunable, "Whether other nodes help to serve hot chunks (on)",
       UPWELL_PARSE(node.helper_nodes, ParseSwitch(text))},
      // The rate leaves a shared file system to its other users, and all three imitate slow
      // hardware. They are off, since they can only slow a cluster. Use them to rehearse a site on
      // one machine, and the first also where the archive has a quota. See journal/switches.md.
      {"archive_rate", kTunable, "Caps the archive traffic of this machine's nodes together",
       UPWELL_PARSE(archive_rate_bytes_per_s, RateCap(text))},
      {"archive_latency", kTunable, "Delays each archive request, to imitate a slow archive",
       UPWELL_PARSE(archive_latency, Period(text, 0ms))},
      {"link_rate", kTunable, "Caps what each node sends",
       UPWELL_PARSE(link_rate_bytes_per_s, RateCap(text))},
      {"failure_timeout", kTunable, "A node that is silent this long is replaced (1s)",
       UPWELL_PARSE(node.failure_timeout, Period(text, 100ms))},
      {"write_window", kTunable, "A write expires after this much silence (60s)",
       UPWELL_PARSE(node.write_window, Period(text, 1s))},
      {"checkpoint_interval", kTunable, "The longest that writes wait for write-back (20s)",
       UPWELL_PARSE(node.checkpoint_interval, Period(text, 100ms))},
      // Makes writers wait, so that a flush ends in about this time. It is off, since bursts then
      // go at the archive's pace. Turn it on where the disks are lost at short notice, as the Slurm
      // script does. See journal/bugs/slurm-backlog.md.
      {"flush_time", kTunable, "Writers wait while a flush would take longer than this (0: never)",
       UPWELL_PARSE(node.flush_time, Period(text, 0ms))},
      {"scrub_period", kTunable, "The scrub reads the archive at most once in this time (24h)",
       UPWELL_PARSE(node.scrub_period, Period(text, 1s))},
      {"scrub_rate", kTunable, "The most that a node's scrub reads from the archive (2MiB/s)",
       UPWELL_PARSE(node.scrub_rate_bytes_per_s, RateCap(text))},
      // Lets nodes start whose state differs from a checkpoint's. It is off, since such a node may
      // give wrong answers. Use it only as recovery.md says. See journal/levels.md.
      {"ignore_hashes_through", kTunable, "Trusts its own state up to this batch; see recovery.md",
       UPWELL_PARSE(node.ignore_hashes_through, ParseInteger(text, 0, INT64_MAX))},
      // Lets a node that was away start without the log's last members. It is off, since only they
      // can tell that etcd was put back. For when none of them can start. See
      // journal/bugs/rollback-spares-absent-node.md.
      {"trust_log_through", kTunable, "Takes a log that ends by this batch for the newest",
       UPWELL_PARSE(node.trust_log_through, ParseInteger(text, 0, INT64_MAX))},
      {"log_level", kTunable, "debug, info, warning or error (info)",
       UPWELL_PARSE(log_level, LogLevel(text))},
  };
  return kAll;
}

#undef UPWELL_PARSE

Option Setting::option() const {
  std::string flag = "--" + key;
  std::ranges::replace(flag, '_', '-');
  return {flag, help, key == "sources" ? Option::kRepeated : Option::kOptional};
}

const Setting* FindSetting(std::string_view key) {
  const auto found = std::ranges::find(AllSettings(), key, &Setting::key);
  return found == AllSettings().end() ? nullptr : &*found;
}

Arguments OnlySettings(const Arguments& arguments) {
  Arguments kept = arguments;
  std::erase_if(kept, [](const auto& entry) { return FindSetting(entry.first) == nullptr; });
  return kept;
}

Result<Settings> ParseSettings(const Arguments& texts) {
  Settings settings;
  for (const auto& [key, text] : texts) {
    const Setting* setting = FindSetting(key);
    if (setting == nullptr) return Unknown(key);
    UPWELL_TRY(Blame(key, setting->parse(text, settings)));
  }
  return settings;
}

Status AnchorPaths(Arguments& texts, const std::string& base) {
  const auto anchor = [&base](std::string& path) -> Status {
    if (path.empty() || path.find("://") != std::string::npos) return {};
    UPWELL_TRY(Text(path));
    UPWELL_LET(expanded, ExpandPath(path, base));
    path = (std::filesystem::path(base) / expanded / "").lexically_normal().parent_path();
    return {};
  };
  for (const char* key : {"dir", "etcd_dir", "credentials", "archive"}) {
    if (texts.contains(key)) UPWELL_TRY(Blame(key, anchor(texts[key])));
  }
  if (!texts.contains("sources")) return {};
  std::vector<std::string> places = SplitPlaces(texts["sources"]);
  for (std::string& place : places) UPWELL_TRY(Blame("sources", anchor(place)));
  texts["sources"] = fmt::to_string(fmt::join(places, ","));
  return {};
}

}  // namespace upwell
