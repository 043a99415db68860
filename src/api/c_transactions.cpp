// The C client's transactions, tickets and collective writes.
#include <unistd.h>

#include <cmath>
#include <future>
#include <mutex>

#include "api/c_handles.h"
#include "api/cluster_state.h"
#include "api/exit_status.h"
#include "api/step_labels.h"
#include "base/bytes.h"
#include "base/range_set.h"
#include "client/write/run_keys.h"
#include "client/write/tickets.h"
#include "grid/attribute_numbers.h"
#include "grid/attribute_text.h"
#include "grid/packed_fill.h"
#include "log/state/catalog_rules.h"
#include "log/state/users.h"

// NOLINTBEGIN(readability-identifier-naming): the names are C's.
struct upwell_transaction {
  struct Collected {
    upwell::Transaction changes;
    std::vector<upwell::Bytes> cells;  // What the writes refer to.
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
  std::shared_future<upwell::Status> started;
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

Task<Result<ClusterIdentity>> IdentityKnownTo(Client& client) {
  co_return client.view().map()->identity();
}

// A copy of a cluster has arrays with the same ids.
Status CheckIsOfCluster(const upwell_transaction& transaction, const Cluster& cluster) {
  if (transaction.cluster.state()->pool == cluster.state()->pool) return {};
  UPWELL_LET(own, transaction.cluster.state()->Run(IdentityKnownTo));
  UPWELL_LET(other, cluster.state()->Run(IdentityKnownTo));
  if (own.id == other.id && own.life == other.life) return {};
  return {Code::kInvalidArgument, "the handle is of another cluster than the transaction"};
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

// The members of a group that has no run of its own go through the same times.
bool IsMemberWithSameTimes(const GroupSteps& steps, const ArrayInfo& coordinate) {
  const ArraySpec& first = steps.coordinate()->spec;
  const auto agrees = [&](const char* key) {
    return TextOf(first.attributes, key) == TextOf(coordinate.spec.attributes, key);
  };
  return ParentOf(first.name) != steps.name() && first.dtype == coordinate.spec.dtype &&
         coordinate.spec.dims.size() == 1 && agrees("units") && agrees("calendar");
}

// Gives the append the step's other times, such as an inner group's, from the transaction's writes.
Status AddOtherTimes(const GroupSteps& steps, const Transaction& changes, NewSteps& added) {
  const std::int64_t step = *added.step;
  for (const ArrayInfo& array : steps.arrays()) {
    const bool is_index = IsCoordinate(array.spec, steps.dim());
    if (array.id == steps.coordinate()->id || (!is_index && !IsOtherTime(array.spec, steps.dim())))
      continue;
    const auto has_step = [step](const std::vector<Range>& runs) {
      return RangeSet::Of(runs).Covers(step, step + 1);
    };
    bool is_written = step < array.spec.shape[0] && !has_step(array.unwritten) &&
                      (!has_step(array.withdrawn) || has_step(array.rewritten));
    for (const BoxWrite& write : changes.writes) {
      if (write.array != array.id || write.box.rank() == 0) continue;
      const Range& box = write.box[0];
      if (step < box.start || step >= box.stop) continue;
      is_written = true;
      if (array.spec.dims.size() == 1 && box.step == 1)
        added.cells[array.id] =
            write.cells.subspan((step - box.start) * array.cell_bytes, array.cell_bytes);
    }
    if (is_index && !is_written && IsMemberWithSameTimes(steps, array)) {
      added.cells[array.id] = added.cells.at(steps.coordinate()->id);
    } else if (is_index && !is_written && !changes.share && changes.tickets.empty()) {
      return Error(Code::kInvalidArgument,
                   "the step would be labelled with the fill value of '{}'; write its time in the "
                   "same transaction",
                   array.spec.name);
    }
  }
  return {};
}

void AppendLater(Collected& to, const upwell_group& group, std::int64_t step, double time);

// Until `is_final`, more writes may follow.
Status Append(Collected& to, const upwell_group& group, std::int64_t step, double time,
              bool is_final) {
  UPWELL_LET(steps, group.cluster.StepsOf(group.name));
  const ArrayInfo* coordinate = steps.coordinate();
  if (coordinate == nullptr) {
    return Error(Code::kInvalidArgument, "create the array '{0}/{1}', along '{1}', for the times",
                 steps.name(), steps.dim());
  }
  UPWELL_LET(cell, CellOf(coordinate->spec, time));
  const auto is_another_time = [&](const ArrayInfo& array) {
    return array.id != coordinate->id &&
           (IsCoordinate(array.spec, steps.dim()) || IsOtherTime(array.spec, steps.dim()));
  };
  if (!is_final && std::ranges::any_of(steps.ordered(), is_another_time)) {
    AppendLater(to, group, step, time);
    return {};
  }
  const Bytes& kept = to.cells.emplace_back(Bytes::Copy(cell));
  NewSteps added{.cells = {{coordinate->id, kept.span()}}, .step = step};
  UPWELL_TRY(AddOtherTimes(steps, to.changes, added));
  return steps.Append(group.cluster, added, to.changes).status();
}

void AppendLater(Collected& to, const upwell_group& group, std::int64_t step, double time) {
  to.later.emplace_back([=](Collected& all) { return Append(all, group, step, time, true); });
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

// Prints the failure of a commit that the program will never ask about.
bool ComplainOf(const Status& outcome) {
  if (outcome.ok()) return false;
  fmt::print(stderr, "upwell: a commit that nobody waited for failed: {}\n", outcome.message());
  return true;
}

// The started commits that the program has not asked about. It waits for them when it exits.
class Unheard {
 public:
  static Unheard& OfProcess() {
    static std::atomic<Unheard*> known = nullptr;
    Unheard* own = known;
    if (own != nullptr && own->process_ == getpid()) return *own;
    auto made = std::make_unique<Unheard>();
    if (!known.compare_exchange_strong(own, made.get())) return *own;
    own = made.release();
    FailAtExitIf([own] { return own->AnyFails(); });
    return *own;
  }

  void Add(const upwell_transaction& transaction) {
    const std::scoped_lock lock(mutex_);
    started_[&transaction] = transaction.started;
  }
  void Remove(const upwell_transaction& transaction) {
    const std::scoped_lock lock(mutex_);
    started_.erase(&transaction);
  }
  void NoteFailure() { failed_ = true; }

 private:
  bool AnyFails() {
    const std::scoped_lock lock(mutex_);
    for (const auto& [transaction, outcome] : started_) {
      if (ComplainOf(outcome.get())) NoteFailure();
    }
    return failed_;
  }

  const pid_t process_ = getpid();
  std::mutex mutex_;
  std::map<const upwell_transaction*, std::shared_future<Status>> started_;
  std::atomic<bool> failed_ = false;
};

Status AwaitStarted(upwell_transaction& transaction) {
  if (!transaction.started.valid()) return {};
  Status outcome = std::exchange(transaction.started, {}).get();
  Unheard::OfProcess().Remove(transaction);
  return outcome;
}

upwell_code ShareAs(upwell_transaction* transaction, const void* key, size_t bytes, RankPart part) {
  return Report({transaction, key}, [&] {
    part.key.assign(static_cast<const char*>(key), bytes);
    transaction->share = transaction->cluster.JoinRun(std::move(part));
    return Status();
  });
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

void upwell_transaction_close(upwell_transaction* transaction) {
  if (transaction != nullptr && ComplainOf(AwaitStarted(*transaction)))
    Unheard::OfProcess().NoteFailure();
  delete transaction;
}

upwell_code upwell_transaction_write(upwell_transaction* transaction, const upwell_array* array,
                                     const upwell_box* box, const char* dtype, const void* cells,
                                     size_t bytes) {
  return Collect(transaction, {array, box, dtype}, [&](Collected& to) -> Status {
    UPWELL_TRY(CheckIsOfCluster(*transaction, array->cluster));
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
  return Collect(transaction, {array, shape}, [&](Collected& to) -> Status {
    UPWELL_TRY(CheckIsOfCluster(*transaction, array->cluster));
    UPWELL_TRY(CheckMayBeUnwritten(array->array.info()->spec));
    to.changes.edits.emplace_back(
        edit::Resize{array->opened->id, {shape, shape + upwell_rank(array)}});
    return Status();
  });
}

upwell_code upwell_transaction_publish(upwell_transaction* transaction, const upwell_array* array,
                                       int64_t step) {
  return Collect(transaction, {array}, [&](Collected& to) -> Status {
    UPWELL_TRY(CheckIsOfCluster(*transaction, array->cluster));
    to.changes.edits.emplace_back(edit::Publish{array->opened->id, step});
    return Status();
  });
}

upwell_code upwell_transaction_append(upwell_transaction* transaction, const upwell_group* group,
                                      int64_t step, double time) {
  return Collect(transaction, {group}, [&](Collected& to) -> Status {
    UPWELL_TRY(CheckIsOfCluster(*transaction, group->cluster));
    if (!transaction->share && !transaction->started.valid())
      return Append(to, *group, step, time, false);
    AppendLater(to, *group, step, time);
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
    Unheard::OfProcess().Add(*transaction);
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
  return ShareAs(transaction, key, bytes, {.key = {}, .rank = rank, .ranks = ranks});
}

upwell_code upwell_transaction_share_broadcast(upwell_transaction* transaction, const void* key,
                                               size_t bytes, int rank, int ranks) {
  return ShareAs(transaction, key, bytes,
                 {.key = {}, .rank = rank, .ranks = ranks, .key_was_broadcast = true});
}

void upwell_new_key(unsigned char key[UPWELL_KEY_BYTES]) {
  static_assert(UPWELL_KEY_BYTES == kKeyBytes);
  std::ranges::copy(NewKey(), key);
}

}  // extern "C"
}  // namespace upwell
// NOLINTEND(readability-identifier-naming)
