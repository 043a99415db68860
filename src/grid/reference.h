// A reference stands for one array or group for life, wherever a name is taken.
//
// It reads "NAME//@ID", and may go on with "/PATH" to something below. The id decides. NAME is what
// it was once called, and serves for messages. No name looks like that, as none has an empty part.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "upwell/result.h"

namespace upwell {

struct Reference {
  std::string name;
  std::uint64_t id = 0;    // Zero: it is only a name.
  std::string below = {};  // Empty, or "/PATH".

  static Reference Parse(std::string_view text);
  std::string Text() const;
};

// The text without its id.
std::string PlainName(std::string_view name_or_reference);
Status CheckNameOrReference(std::string_view text);

}  // namespace upwell
