#include "config/config_file.h"

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>
#include <toml++/toml.h>

#include <fstream>
#include <map>
#include <regex>
#include <sstream>

#include "base/status.h"
#include "config/settings.h"

namespace upwell {
namespace {

constexpr std::string_view kHosts = "hosts";
// No longer a setting, but 0.1.0 saved it in the directories of local clusters.
constexpr std::string_view kRetired = "direct_reads";

Status AtLine(const toml::source_region& where, const Status& failure) {
  return Blame(fmt::format("{}:{}", *where.path, where.begin.line), failure);
}

// The value as it would be typed on the command line.
std::optional<std::string> TextOf(const toml::node& value) {
  if (value.is_string()) return value.value<std::string>();
  if (value.is_boolean()) return value.value_or(false) ? "on" : "off";
  if (value.is_integer()) return std::to_string(value.as_integer()->get());
  if (value.is_floating_point()) return fmt::to_string(value.as_floating_point()->get());
  return {};
}

Status Add(const std::string& key, const toml::node& value, Arguments& settings) {
  std::optional<std::string> text = TextOf(value);
  if ((key == "etcd" || key == "sources") && value.is_array() &&
      (value.as_array()->empty() || value.is_homogeneous(toml::node_type::string))) {
    std::vector<std::string> members;
    for (const toml::node& member : *value.as_array()) members.push_back(*TextOf(member));
    for (const std::string& member : members) {
      if (member.find(',') != std::string::npos)
        return Error(Code::kInvalidArgument, "{}: {:?} holds a comma, which would part it", key,
                     member);
    }
    text = fmt::to_string(fmt::join(members, ","));
  }
  if (!text && FindSetting(key) != nullptr) {
    return Error(Code::kInvalidArgument, "{}: expected one value, as in {} = \"...\"", key, key);
  }
  settings[key] = text.value_or("");
  return ParseSettings({{key, settings[key]}}).status();
}

Result<Arguments> ReadTable(const toml::node& table, std::string_view name, bool top) {
  if (!table.is_table()) {
    return AtLine(table.source(),
                  Error(Code::kInvalidArgument, "{}: expected a table, as in [hosts.NAME]", name));
  }
  Arguments settings;
  for (const auto& [key, value] : *table.as_table()) {
    if (key == kRetired || (top && key == kHosts && value.is_table())) continue;
    UPWELL_TRY(AtLine(key.source(), Add(std::string(key.str()), value, settings)));
  }
  return settings;
}

Result<toml::table> Parse(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file || std::filesystem::is_directory(path)) {
    return Error(Code::kInvalidArgument, "cannot read the settings file {}", path.string());
  }
  std::stringstream text;
  text << file.rdbuf();
  try {
    return toml::parse(text.view(), path.string());
  } catch (const toml::parse_error& error) {
    std::string line;
    for (toml::source_index i = 0; i < error.source().begin.line; ++i) std::getline(text, line);
    // The file may be a token or a key, and the parser's own words quote it too.
    const bool is_setting =
        line.find('[') != line.npos || line.find('=') < line.find_last_not_of("=\r");
    return AtLine(
        error.source(),
        is_setting
            ? Error(Code::kInvalidArgument,
                    "{:?} is not TOML, which is UTF-8 and quotes its text and sizes: {}",
                    line.substr(0, line.find('\r')), error.description())
            : Status(Code::kInvalidArgument,
                     "this is not TOML, which is UTF-8 and has lines such as memory = \"4GiB\""));
  }
}

// A pattern, a list or an address would match no machine.
Status CheckHostName(const std::string& name) {
  static const std::regex kName(R"((?![\d.]*\.\d+$)\w[\w.-]*)");
  if (std::regex_match(name, kName)) return {};
  return Error(Code::kInvalidArgument,
               "hosts: {:?} is not one machine's name, as `hostname` prints it", name);
}

// Whether `name` is `other`, with or without more of a domain.
bool Extends(const std::string& name, const std::string& other) {
  return absl::StartsWithIgnoreCase(name + ".", other + ".");
}

std::string Format(const Arguments& settings, toml::table table) {
  for (const auto& [key, text] : settings) table.insert(key, text);
  std::ostringstream file;
  file << toml::toml_formatter(table, toml::format_flags::allow_unicode_strings) << '\n';
  return file.str();
}

}  // namespace

Result<Arguments> ReadConfigFile(const std::filesystem::path& path, const std::string& host) {
  UPWELL_LET(file, Parse(path));
  UPWELL_LET(settings, ReadTable(file, "", true));
  const toml::table* hosts = file.get_as<toml::table>(kHosts);
  if (hosts == nullptr) return settings;
  std::vector<std::string> names;
  std::map<std::size_t, std::pair<std::string, Arguments>> entries;  // By the name's length.
  for (const auto& [key, table] : *hosts) {
    const std::string& name = names.emplace_back(key.str());
    UPWELL_LET(own, ReadTable(table, name, false));
    UPWELL_TRY(AtLine(key.source(), CheckHostName(name)));
    if (!Extends(host, name) && !Extends(name, host)) continue;
    for (const auto& [length, other] : entries) {
      if (length != name.size() && std::max(length, name.size()) <= host.size()) continue;
      return AtLine(key.source(), Error(Code::kInvalidArgument,
                                        "hosts: both {:?} and {:?} may mean this machine, {}; keep "
                                        "one, or give the machine its full name",
                                        other.first, name, host));
    }
    entries[name.size()] = {name, std::move(own)};
  }
  for (const auto& [length, entry] : entries) {
    for (const auto& [setting, text] : entry.second) settings[setting] = text;
  }
  if (entries.empty() && !names.empty() && !host.empty()) {
    spdlog::warn(
        "this machine is called {}, so it takes no settings from [hosts] in {}, which names {}",
        host, path.string(), fmt::join(names, ", "));
  }
  return settings;
}

Result<std::string> ChangedConfigFile(const std::filesystem::path& path,
                                      const Arguments& settings) {
  UPWELL_LET(file, Parse(path));
  toml::table kept;
  if (file.contains(kHosts)) kept.insert(kHosts, file[kHosts]);
  return Format(settings, std::move(kept));
}

std::string FormatConfigFile(const Arguments& settings) { return Format(settings, {}); }

}  // namespace upwell
