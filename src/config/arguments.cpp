#include "config/arguments.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

namespace upwell {

std::string Option::key() const {
  std::string key = absl::AsciiStrToLower(name.substr(name.find_first_not_of('-')));
  std::ranges::replace(key, '-', '_');
  return key;
}

std::string ValueOr(const Arguments& arguments, const std::string& key,
                    const std::string& otherwise) {
  const auto found = arguments.find(key);
  return found == arguments.end() ? otherwise : found->second;
}

std::vector<std::string> ValuesOf(const Arguments& arguments, const std::string& key) {
  std::vector<std::string> values = absl::StrSplit(ValueOr(arguments, key), '\0');
  values.pop_back();
  return values;
}

}  // namespace upwell
