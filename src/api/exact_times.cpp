#include "api/exact_times.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "api/float_times.h"
#include "api/shown_steps.h"
#include "api/step_labels.h"
#include "base/status.h"
#include "client/cluster/metadata.h"
#include "client/read/read.h"
#include "grid/cell_types.h"

namespace upwell {
namespace {

constexpr double kExactMarginS = 1e-5;  // As Python's MARGIN_S.

std::set<long double> CountsIn(const ArraySpec& spec, std::span<const std::byte> cells) {
  std::set<long double> counts;
  WithCellType(spec.dtype, [&](auto count) {
    for (std::size_t at = 0; at + sizeof count <= cells.size(); at += sizeof count) {
      std::memcpy(&count, &cells[at], sizeof count);
      if (const auto wide = static_cast<long double>(count); !std::isnan(wide)) counts.insert(wide);
    }
  });
  return counts;
}

ArraySpec SpecAfter(const Transaction& transaction, const ArrayInfo& array) {
  ArraySpec spec = array.spec;
  for (const Edit& edit : transaction.edits) {
    const auto* change = std::get_if<edit::SetAttributes>(&edit);
    if (change == nullptr || change->array != array.id) continue;
    for (const std::string& key : change->erase) spec.attributes.erase(key);
    for (const auto& [key, value] : change->set) spec.attributes[key] = value;
  }
  return spec;
}

bool Grows(const Transaction& transaction, ArrayId id) {
  return std::ranges::any_of(transaction.edits, [id](const Edit& edit) {
    const auto* resize = std::get_if<edit::Resize>(&edit);
    return resize != nullptr && ArrayId{resize->array} == id;
  });
}

// By count, each with its seconds from the origin.
std::map<long double, double> MisreadIn(const Transaction& transaction, const ArrayInfo& array) {
  const ArraySpec spec = SpecAfter(transaction, array);
  const FloatTimes floats(spec);
  std::map<long double, double> misread;
  for (const BoxWrite& write : transaction.writes) {
    if (write.array != array.id || write.has_noted_times) continue;
    for (const long double count : CountsIn(spec, write.cells)) {
      if (const auto seconds = floats.SecondsIfMisread(count)) misread[count] = *seconds;
    }
  }
  return misread;
}

Task<Result<std::set<long double>>> StoredCounts(Client& client, const ArrayInfo& array) {
  UPWELL_CO_LET(reader, co_await OpenArray(client, ArrayId{array.id}));
  std::set<long double> counts;
  for (const Range& steps : (KeptSteps(array) & WrittenSteps(array)).Ranges()) {
    const Box box{steps};
    std::vector<std::byte> cells(steps.count() * array.cell_bytes);
    const Status read = (co_await Read(client, *reader, {&box, 1}, cells)).status();
    if (read.code() == Code::kDataLoss) continue;  // Writing them again is the way to mend them.
    UPWELL_CO_TRY(read);
    counts.merge(CountsIn(array.spec, cells));
  }
  co_return counts;
}

std::string WithExactTimes(const std::string& note, const std::map<long double, double>& times) {
  std::set<std::array<double, 2>> spans;
  for (const auto& one : nlohmann::json::parse(note, nullptr, /*allow_exceptions=*/false)) {
    if (one.is_array() && one.size() == 2 && one[0].is_number() && one[1].is_number())
      spans.insert(one.get<std::array<double, 2>>());
  }
  for (const auto& [count, seconds] : times)
    spans.insert({seconds - kExactMarginS, seconds + kExactMarginS});
  return nlohmann::json(spans).dump();
}

}  // namespace

Task<Status> NoteExactTimes(Client& client, const Transaction& transaction,
                            std::optional<Transaction>& noted) {
  std::set<ArrayId> written;
  for (const BoxWrite& write : transaction.writes) {
    if (write.box.rank() == 1 && !write.has_noted_times) written.insert(ArrayId{write.array});
  }
  for (const ArrayId id : written) {
    auto known = client.view().FindArray(id);
    // Steps that are added at the end lie between no floats, so an append need not ask.
    if (!known && !Grows(transaction, id)) {
      UPWELL_CO_LET(fetched, co_await RefreshArray(client, id));
      known = fetched;
    }
    const auto seen = known ? known->facts() : nullptr;
    if (!seen || !seen->info.spec.attributes.contains(kRoughNote) ||
        !IsCoordinate(seen->info.spec, seen->info.spec.order) ||
        MisreadIn(transaction, seen->info).empty()) {
      continue;
    }
    UPWELL_CO_LET(fresh, co_await RefreshArray(client, id));
    const auto facts = fresh->facts();
    auto misread = MisreadIn(transaction, facts->info);
    // The same number as a stored float is that float, as when a rerun writes its times again.
    UPWELL_CO_LET(stored, co_await StoredCounts(client, facts->info));
    std::erase_if(misread, [&](const auto& time) { return stored.contains(time.first); });
    if (misread.empty()) continue;
    const std::string note = SpecAfter(transaction, facts->info).attributes[kExactNote];
    if (!noted) noted = transaction;
    noted->edits.emplace_back(
        edit::SetAttributes{.array = Raw(id),
                            .set = {{kExactNote, WithExactTimes(note, misread)}},
                            .expected = {{kExactNote, note}}});
  }
  co_return Status();
}

}  // namespace upwell
