// The C client's transactions, tickets and collective writes.
#include <cmath>
#include <future>
#include <random>

#include "api/c_handles.h"
#include "api/coding.h"
#include "base/bytes.h"
#include "client/write/tickets.h"

// NOLINTBEGIN(readability-identifier-naming): the names are C's.
struct upwell_transaction {
  struct Collected {
    upwell::Transaction changes;
    std::vector<upwell::Bytes> cells;                   // What the writes refer to.
    std::map<std::string, std::int64_t> group_lengths;  // After its appends.
    // Appends ask the cluster, and must see what the commit before them did.
    std::vector<std::function<upwell::Status(Collected&)>> later;
    upwell::Status failure;
  };

  bool Busy() const {
    return started.valid() &&
           started.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
  }

  upwell::Cluster cluster;
  Collected collected;
  std::string ticket;
  std::optional<upwell::RankPart> share;
  std::vector<upwell::Bytes> last_cells;  // Fresh pages would cost several times the copy.
  std::future<upwell::Status> started;
};

namespace upwell {
namespace {

using Collected = upwell_transaction::Collected;

template <typename Add>
upwell_code Collect(upwell_transaction* transaction, std::initializer_list<const void*> needed,
                    Add add) {
  if (transaction == nullptr) return Report({transaction}, [] { return Status(); });
  Collected& collected = transaction->collected;
  const upwell_code code = Report(needed, [&] { return add(collected); });
  if (code != UPWELL_OK && collected.failure.ok()) {
    collected.failure = Error(static_cast<Code>(code),
                              "a change could not be added to the transaction: {}", upwell_error());
  }
  return code;
}

void AddWrite(Collected& to, std::uint64_t array, const Box& box, Bytes cells) {
  to.changes.writes.push_back({array, box, to.cells.emplace_back(std::move(cells)).span()});
}

Result<std::string> CellOf(const ArraySpec& spec, double time) {
  const std::string& dtype = spec.dtype;
  const bool is_time = dtype.starts_with("datetime64") || dtype.starts_with("timedelta64");
  const auto cell = CellEqualTo(time, is_time ? "int64" : dtype, /*rounds=*/false);
  if (cell && std::isfinite(time) && dtype != "bool") return *cell;
  return Error(Code::kInvalidArgument, "'{}' is of type {}, which cannot hold the time {} exactly",
               spec.name, dtype, time);
}

Status Append(Collected& to, const upwell_group& group, std::int64_t step, double time) {
  UPWELL_LET(steps, group.cluster.StepsOf(group.name));
  const ArrayInfo* coordinate = steps.coordinate();
  if (coordinate == nullptr) {
    return Error(Code::kInvalidArgument, "create the array '{0}/{1}', along '{1}', for the times",
                 group.name, steps.dim());
  }
  std::int64_t& length = to.group_lengths.try_emplace(group.name, steps.length()).first->second;
  if (step < 0 || step > length) {
    return Error(Code::kOutOfRange, "'{}' has {} steps, so step {} cannot be the next", group.name,
                 length, step);
  }
  UPWELL_LET(cell, CellOf(coordinate->spec, time));
  if (step == length) steps.Grow(++length, to.changes);
  steps.Publish(step, to.changes);
  Box box;
  box.push_back({step, step + 1});
  AddWrite(to, coordinate->id, box, Bytes::Copy(cell));
  return {};
}

Status Finish(Collected& collected) {
  for (const auto& add : collected.later) {
    if (collected.failure.ok()) collected.failure = add(collected);
  }
  return collected.failure;
}

// Empties the transaction, and gives the work of committing it, which may run on any thread. A
// failure of the commit before it fails this one too, so that no step shows after a gap.
auto TakeCommit(upwell_transaction& transaction, const Status& before) {
  Collected collected = std::exchange(transaction.collected, {});
  if (!before.ok()) collected.failure = before;
  if (transaction.share) ++transaction.share->number;
  collected.changes.share = transaction.share;
  return [cluster = transaction.cluster, collected = std::move(collected)]() mutable {
    if (Finish(collected).ok()) return cluster.Commit(collected.changes);
    if (auto share = collected.changes.share) {
      share->abandoned = true;
      std::ignore = cluster.Commit({.share = share});
    }
    return collected.failure;
  };
}

Status AwaitStarted(upwell_transaction& transaction) {
  return transaction.started.valid() ? transaction.started.get() : Status();
}

}  // namespace

extern "C" {

upwell_code upwell_transaction_begin(const upwell_cluster* cluster,
                                     upwell_transaction** transaction) {
  if (transaction != nullptr) *transaction = nullptr;
  return Report({cluster, transaction}, [&] {
    *transaction = new upwell_transaction{cluster->cluster};
    return Status();
  });
}

void upwell_transaction_close(upwell_transaction* transaction) { delete transaction; }

upwell_code upwell_transaction_write(upwell_transaction* transaction, const upwell_array* array,
                                     const upwell_box* box, const char* dtype, const void* cells,
                                     size_t bytes) {
  return Collect(transaction, {array, box, dtype}, [&](Collected& to) -> Status {
    UPWELL_LET(where, BoxOf(*array, *box, dtype, cells, bytes));
    const std::vector<Bytes>& last = transaction->last_cells;
    const std::size_t index = to.cells.size();
    const bool fits = index < last.size() && last[index].size() == bytes && !transaction->Busy();
    const Bytes copy = fits ? last[index] : Bytes::Allocate(bytes);
    std::copy_n(static_cast<const std::byte*>(cells), bytes, copy.mutable_data());
    AddWrite(to, array->opened->id, where, copy);
    return {};
  });
}

upwell_code upwell_transaction_resize(upwell_transaction* transaction, const upwell_array* array,
                                      const int64_t* shape) {
  return Collect(transaction, {array, shape}, [&](Collected& to) {
    to.changes.edits.emplace_back(
        edit::Resize{array->opened->id, {shape, shape + upwell_rank(array)}});
    return Status();
  });
}

upwell_code upwell_transaction_publish(upwell_transaction* transaction, const upwell_array* array,
                                       int64_t step) {
  return Collect(transaction, {array}, [&](Collected& to) {
    to.changes.edits.emplace_back(edit::Publish{array->opened->id, step});
    return Status();
  });
}

upwell_code upwell_transaction_append(upwell_transaction* transaction, const upwell_group* group,
                                      int64_t step, double time) {
  return Collect(transaction, {group}, [&](Collected& to) {
    if (!transaction->share && !transaction->started.valid()) return Append(to, *group, step, time);
    to.later.emplace_back(
        [=, named = *group](Collected& all) { return Append(all, named, step, time); });
    return Status();
  });
}

upwell_code upwell_transaction_add_tickets(upwell_transaction* transaction, const void* tickets,
                                           size_t bytes) {
  return Collect(transaction, {}, [&](Collected& to) -> Status {
    if (tickets == nullptr || bytes == 0) return {Code::kInvalidArgument, "there are no tickets"};
    for (std::string& ticket : SplitTickets({static_cast<const char*>(tickets), bytes})) {
      to.changes.tickets.push_back(std::move(ticket));
    }
    return {};
  });
}

upwell_code upwell_transaction_prepare(upwell_transaction* transaction, const void** ticket,
                                       size_t* bytes) {
  return Report({transaction, ticket, bytes}, [&]() -> Status {
    *ticket = nullptr;
    *bytes = 0;
    Collected collected = std::exchange(transaction->collected, {});
    UPWELL_TRY(AwaitStarted(*transaction));
    UPWELL_TRY(Finish(collected));
    UPWELL_LET(made, transaction->cluster.Prepare(collected.changes));
    transaction->ticket = std::move(made);
    *ticket = transaction->ticket.data();
    *bytes = transaction->ticket.size();
    return {};
  });
}

upwell_code upwell_transaction_commit(upwell_transaction* transaction) {
  return Report({transaction},
                [&] { return TakeCommit(*transaction, AwaitStarted(*transaction))(); });
}

upwell_code upwell_transaction_start(upwell_transaction* transaction) {
  return Report({transaction}, [&] {
    const Status before = AwaitStarted(*transaction);
    const bool doomed = !before.ok() || !transaction->collected.failure.ok();
    transaction->last_cells = transaction->collected.cells;
    auto commit = TakeCommit(*transaction, before);
    if (doomed) return commit();
    transaction->started = std::async(std::launch::async, std::move(commit));
    return Status();
  });
}

upwell_code upwell_transaction_wait(upwell_transaction* transaction) {
  return Report({transaction}, [&] { return AwaitStarted(*transaction); });
}

int upwell_transaction_busy(const upwell_transaction* transaction) {
  return transaction != nullptr && transaction->Busy() ? 1 : 0;
}

upwell_code upwell_transaction_share(upwell_transaction* transaction, const void* key, size_t bytes,
                                     int rank, int ranks) {
  return Report({transaction, key}, [&] {
    transaction->share = {
        .key = {static_cast<const char*>(key), bytes}, .rank = rank, .ranks = ranks};
    return Status();
  });
}

void upwell_new_key(unsigned char key[UPWELL_KEY_BYTES]) {
  std::random_device random;
  std::generate_n(key, UPWELL_KEY_BYTES, [&] { return random(); });
}

}  // extern "C"
}  // namespace upwell
// NOLINTEND(readability-identifier-naming)
