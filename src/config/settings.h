// Every setting of a node, under one key for the file and the command line.
#pragma once

#include <spdlog/common.h>

#include <span>
#include <string>
#include <vector>

#include "config/arguments.h"
#include "node/common/options.h"

namespace upwell {

inline constexpr std::int64_t kLeastMemoryBytes = 4 * kMiB;
inline constexpr std::int64_t kLeastDiskBytes = 16 * kMiB;

struct Settings {
  NodeOptions node = {.listen = "127.0.0.1:7400"};
  bool machine_is_guessed = false;     // It is the host's name, since none was set.
  std::string http;                    // Empty: a port that follows from `node.listen`.
  std::int64_t nodes_per_machine = 0;  // Zero: `DivideMachine` chooses.
  std::string credentials;
  std::vector<std::string> etcd;
  std::string etcd_dir;
  std::string etcd_prefix = "upwell/";
  std::string archive;
  std::vector<std::string> sources;
  std::int64_t archive_rate_bytes_per_s = 0;
  Duration archive_latency{};
  std::int64_t link_rate_bytes_per_s = 0;
  spdlog::level::level_enum log_level = spdlog::level::info;
};

struct Setting {
  enum Scope {
    kTunable,   // May change whenever a node starts.
    kFounding,  // Fixed once the cluster has formed.
    kPlace,     // Says where a node is. `up` chooses these itself.
  };

  std::string key;
  Scope scope;
  std::string help;
  Status (*parse)(const std::string& text, Settings& settings);

  Option option() const;
};

std::span<const Setting> AllSettings();
// Null if there is none.
const Setting* FindSetting(std::string_view key);

// The arguments that are settings.
Arguments OnlySettings(const Arguments& arguments);

// Checks each value, and names the key of a bad or unknown one.
Result<Settings> ParseSettings(const Arguments& texts);

// Makes the settings that name local directories absolute, counting from `base` or from `~`.
Status AnchorPaths(Arguments& texts, const std::string& base);

}  // namespace upwell
