// Reads the attributes that CF's conventions give as text.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "upwell/array_spec.h"

namespace upwell {

// Values are JSON, or else plain text. Empty if it is missing, or is no text.
inline std::string TextOf(const Attributes& attributes, const std::string& key) {
  const auto found = attributes.find(key);
  if (found == attributes.end()) return "";
  const auto value = nlohmann::json::parse(found->second, nullptr, /*allow_exceptions=*/false);
  if (value.is_discarded()) return found->second;
  // NumPy's text. It is not copied, since a copy takes a stack as deep as the text is nested.
  const auto& text = value.is_object() && value.contains("value") ? value["value"] : value;
  return text.is_string() ? text.get<std::string>() : "";
}

}  // namespace upwell
