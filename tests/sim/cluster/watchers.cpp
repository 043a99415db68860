#include "sim/cluster/watchers.h"

#include "sim/cluster/fetcher.h"

namespace upwell::sim {
namespace {

constexpr Duration kPatience = 3s;
constexpr int kLooksAround = 12;

}  // namespace

Watchers::Watchers(Testbed& testbed, bool hold_cells)
    : testbed_(testbed), dice_(testbed.world.dice()), hold_cells_(hold_cells) {
  for (const Machine& machine : testbed.cluster.machines) {
    processes_.push_back(&testbed.world.Start(machine.host));
    processes_.back()->Spawn(Watch());
  }
}

Watchers::~Watchers() {
  for (Process* process : processes_) process->Kill();
}

void Watchers::LookAround(std::span<Process* const> processes) {
  for (Process* process : processes_) {
    if (std::ranges::count(processes, process) == 0 || !ready_.contains(process->host())) continue;
    const Ready& ready = ready_.at(process->host());
    const Scheduler::Enter enter(*process);
    for (int i = 0; i < kLooksAround; ++i) {
      const Handle& handle = dice_.Pick(ready.handles);
      const Box all = handle.array->Slab(0, handle.array->known_length());
      ready.client->Spawn(Look(*ready.client, handle, all));
    }
  }
}

Task<> Watchers::Watch() {
  Witness& witness = testbed_.witness;
  Process& self = Process::Current();
  Client client(self, std::make_shared<ClusterView>(testbed_.cluster.seeds()),
                {.timeout = kPatience});
  std::map<const ArrayModel*, Handle> handles;
  for (ArrayModel& array : witness.arrays) {
    while (!handles.contains(&array)) {
      co_await witness.acknowledged.Wait();
      if (const auto handle = co_await witness.Open(client, array); handle.ok()) {
        handles[&array] = *handle;
      }
    }
  }
  (void)co_await client.RefreshMap();
  Ready& ready = ready_[self.host()] = {&client, {}};
  for (ArrayModel& array : witness.arrays) ready.handles.push_back(handles[&array]);
  Scope holding;
  if (hold_cells_) holding.Spawn(Hold(client, handles[&witness.arrays.front()]));
  for (;;) {
    co_await witness.acknowledged.Wait();
    if (!dice_.Chance(self.host() == focus_ ? 0.7 : 0.03)) continue;
    const Target& change = witness.last_acknowledged;
    client.Spawn(Look(client, handles[change.array], change.box));
  }
}

// One cell again and again, while its machine is the one that faults strike.
Task<> Watchers::Hold(Client& client, Handle handle) {
  handle.ahead =
      std::make_shared<ReadAhead>(handle.reader, ReadAhead::Kind::kGuessed, FetcherFor(client));
  Box cell = handle.array->Slab(0, 1);
  for (int dim = 1; dim < cell.rank(); ++dim) {
    const std::int64_t index = dice_.Between(0, cell[dim].stop - 1);
    cell[dim] = {index, index + 1};
  }
  for (;; co_await Sleep(100ms)) {
    if (Process::Current().host() == focus_)
      (void)co_await testbed_.witness.Read(client, handle, {cell});
  }
}

// At one cell, which takes one node.
Task<> Watchers::Look(Client& client, Handle handle, Box box) {
  for (int dim = 0; dim < box.rank(); ++dim) {
    const std::int64_t index =
        box[dim].start + (dice_.Between(0, box[dim].count() - 1) * box[dim].step);
    box[dim] = {index, index + 1};
  }
  (void)co_await testbed_.witness.Read(client, std::move(handle), {box});
}

}  // namespace upwell::sim
