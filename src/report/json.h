// JSON as commands and the page give it.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace upwell {

using Json = nlohmann::ordered_json;

// One line of ASCII. Broken UTF-8 in a name is replaced, where the default would throw.
inline std::string Dump(const Json& json) {
  return json.dump(-1, ' ', true, Json::error_handler_t::replace);
}

}  // namespace upwell
