#include "recovery/attached_arrays.h"

#include "tiers/source/manifests.h"

namespace upwell {
namespace {

constexpr std::size_t kMaxNamedArrays = 20;

}  // namespace

std::vector<std::string> ListAttached(const Catalog& catalog) {
  std::vector<std::string> lines;
  for (const auto& [id, array] : AttachedIn(catalog)) {
    const std::string& last = array->source->last_path();
    lines.push_back(fmt::format("{}, from {:?}", array->spec.name, array->source->path()));
    if (!last.empty()) lines.back() += fmt::format(" to {:?}, and all files between", last);
  }
  std::ranges::sort(lines);
  return lines;
}

std::string DescribeAttached(std::string_view lead, std::span<const std::string> attached) {
  if (attached.empty()) return "";
  std::string text = fmt::format(
      "{} the source files of {} attached array(s), only what was written on top of them. Those "
      "files must stay as and where they are:\n",
      lead, attached.size());
  for (const std::string& line : attached.first(std::min(attached.size(), kMaxNamedArrays)))
    text += fmt::format("  {}\n", line);
  if (attached.size() > kMaxNamedArrays)
    text += fmt::format("  and {} more\n", attached.size() - kMaxNamedArrays);
  return text;
}

}  // namespace upwell
