#include "report/losses.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <array>
#include <map>

#include "base/ids.h"
#include "config/quantity.h"
#include "grid/layout.h"
#include "report/json.h"
#include "report/table.h"

namespace upwell {
namespace {

constexpr std::size_t kMaxChunksShown = 20;

// In the order of `Loss::Cause`. A newer node may know more.
const char* NameOf(Loss::Cause cause) {
  constexpr std::array kNames{"awaits_disk", "given_up",  "object", "index",
                              "unproved",    "unchecked", "source", "in_history"};
  return Raw(cause) < kNames.size() ? kNames.at(Raw(cause)) : "unproved";
}

std::string Remedy(const Loss& loss) {
  switch (loss.cause) {
    case Loss::Cause::kAwaitsDisk:
      if (loss.nodes.empty()) {
        return "No running node has a sound copy of a write. If no old disk has one, give it up "
               "with `upwell lost --accept`.";
      }
      return fmt::format(
          "A write is only on the disk of node {}. Start the node with that disk, or give the "
          "write up with `upwell lost --accept`.",
          fmt::join(loss.nodes, " or node "));
    case Loss::Cause::kGivenUp:
      return "A write was given up. Write these cells again, or drop them.";
    case Loss::Cause::kObject:
      return fmt::format(
          "The archive object {} is missing or damaged, or does not answer. Restore it, write "
          "these cells again, or "
          "drop them.",
          loss.detail.empty() ? "that holds them" : loss.detail);
    case Loss::Cause::kIndex:
      return fmt::format("Part of the archive's index is lost. Run `upwell repair`: {}.",
                         loss.detail);
    case Loss::Cause::kSource:
      return "Their attached files have changed, have gone or are damaged, and a read says which. "
             "Bring the files back, attach them again, write these cells again, or drop them.";
    case Loss::Cause::kInHistory:
      if (loss.nodes.empty()) return "Only earlier moments lack a write, which was given up.";
      return fmt::format(
          "Only earlier moments lack a write. To mend them, start node {} with its disk.",
          fmt::join(loss.nodes, " or node "));
    case Loss::Cause::kUnchecked:
      return "The archive is out of reach, so more may be lost than is listed. See `upwell "
             "status`.";
    default:
      return "Their entries in the archive's index were lost, and so was a pack. Restore the "
             "objects and run `upwell repair`, write these cells again, or drop them.";
  }
}

}  // namespace

std::string FormatLosses(std::span<const Loss> losses) {
  if (losses.empty()) return "Nothing is lost.\n";
  std::map<std::pair<std::string, std::string>, std::vector<const Loss*>> groups;
  for (const Loss& loss : losses) groups[{loss.array, Remedy(loss)}].push_back(&loss);
  std::string text;
  for (const auto& [group, members] : groups) {
    const auto& [array, remedy] = group;
    if (members.front()->array_id == 0) {
      text += Printable(remedy) + "\n";
      continue;
    }
    text += fmt::format("{} of '{}' cannot be read{}. {}\n", Count(std::ssize(members), "chunk"),
                        Printable(array), members.front()->cause == Loss::Cause::kInHistory ? " in history" : "", Printable(remedy));
    for (std::size_t i = 0; i < std::min(members.size(), kMaxChunksShown); ++i)
      text += fmt::format("  {}\n", ToString(members[i]->cells));
    if (members.size() > kMaxChunksShown)
      text += fmt::format("  and {} more, which --json lists\n", members.size() - kMaxChunksShown);
  }
  if (std::ranges::any_of(losses, &Loss::array_id))
    text +=
        "History keeps lost cells that were written again or removed, until `upwell purge NAME`.\n";
  return text;
}

std::string LossesJson(std::span<const Loss> losses) {
  Json list = Json::array();
  for (const Loss& loss : losses) {
    Json cells = Json::array();
    for (const Range& range : loss.cells) cells.push_back({range.start, range.stop});
    list.push_back({{"array", loss.array},
                    {"cells", std::move(cells)},
                    {"cause", NameOf(loss.cause)},
                    {"nodes", loss.nodes},
                    {"remedy", Remedy(loss)}});
  }
  return Dump({{"losses", std::move(list)}});
}

}  // namespace upwell
