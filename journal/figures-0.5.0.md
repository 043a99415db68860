# The figures of 0.5.0

This page gives the figures that were taken while 0.5.0 was built, how they were taken, and which targets they miss. [Workloads](../docs/internals/workloads.md) defines the
figures and the workloads. The chief figure is the [stall share](../docs/performance.md).
All runs have TLS and otherwise the default settings. Every value was checked, and none was wrong.

`./run scorecard` prints each figure's limit, this commit's result and the last release's, taken in turn. `./run scorecard --list` shows
its rows, and you can name some to run them alone. It needs about 20 GB of disk.

## The main job

In `forecast` at the `real` size, 384 ranks write a step every 5 seconds to 8 nodes, while 96 jobs sweep the array and follow the newest
step. Chunks are 2 MiB, and 30% of the cells are land. Clients are Python threads. The archive is a
FUSE mount with a limited rate and 20 ms of latency. A run lasts 90 s, of which the first 30 are not timed.

These ran in turn at `9242b56e`, which has no history yet, on one virtual machine of 32 AMD EPYC cores.

| Store | Stall share with three seeds, % | Median read, ms | Longest read, ms | Median step, ms | Read from the archive, GB | Busy cores |
| --- | --- | --- | --- | --- | --- | --- |
| **Upwell** | **0.137, 0.129, 0.131** | 0.23, 0.22, 0.24 | 109, 75, 82 | 126, 130, 139 | 3.2, 2.7, 2.7 | 3.9, 3.4, 3.7 |
| The peer | 1.46, 1.24, 1.46 | 3.0, 2.9, 3.6 | 81, 96, 76 | 2,540, 2,277, 2,443 | 4.0, 3.2, 3.3 | 5.3, 4.4, 5.1 |

With three other seeds, `8a6c22b6`, which has history, stalled 0.135, 0.115 and 0.144%. In turn with it, `9242b56e` stalled 0.196, 0.116 and **4.17%**. That last run had a read of 9.7 s
and a step of 10.2 s. Its cause is not known, so later commits may have it too.

The target is a 20th of the peer's stall, and Upwell **misses** it. A bare round trip to the notaries takes 0.2 ms on this machine, which alone would come to about 0.06%.
In [runs at `318e8986`](notaries.md#what-it-gained), 0.4.0 stalled 4.2% or more. Users, overwrites and a slow etcd added no stall there, which meets their targets.

**The peer** is TensorStore in five processes, with the cluster's total memory as its
cache, an unlimited disk cache and free write-back. It neither syncs nor replicates, and it crosses no network. It stalled
[0.05% if it was told each job's next reads](figures-0.4.0.md#the-main-job). `./run scorecard main main/peer main/told-peer main/in-use main/slow-etcd` runs the same job.

## Single reads

These are the scorecard's rows `reads/*`, from Python, at `318e8986`. The host was busy during the first run. A time is the median for 64 KiB.

| Case | Runs | Target |
| --- | --- | --- |
| A bare round trip to two of three servers, µs | 217, 196, 193 | |
| Cells that were read ahead, µs | 402, 326, 325 | 1.3 times the round trip, a **miss** |
| The same in a snapshot, µs | 47, 39, 38 | No round trip |
| Cells that were not foreseen, from a node's memory, µs | 1,480, 1,049, 1,205 | Twice a bare read, which was not timed |
| A step that was just published, µs | 6,236, 5,829, 4,633 | The same, a **miss** |
| Single cells read for each second of the nodes' processors | 4,494, 5,765, 6,105 | 60,000, a **miss** |
| The longest read while a notary's machine stops, ms | 7.1, 8.3, 4.7 | 10 |

The machine that stopped never led etcd in those runs.

## Busy workloads

These ran in turn at `9242b56e` too, from Python.

| Stall share, % | 0.4.0 | Now | Target |
| --- | --- | --- | --- |
| [`ensemble`](ensemble.md) at `small` | 32, 41, 38 | 0.57, 0.74, 0.61 | 1 |
| `ensemble` at `real`, one run | | 0.072 | 0.1 |
| `rush` at `small` | 9.7, 9.8, 11.0 | 5.2, 2.2, 3.2 | No worse |

The longest read of `rush` is worse in two runs: 1,274, 218 and 419 ms, against 118, 232 and 116. The ensemble reads up to twice as much from the archive as on 0.4.0, and **misses** its target for loaded bytes.
`forecast` at eight times the pace stalled 14% in one run at `318e8986`, and 99% on 0.4.0. That **misses** a tenth of the peer's.

## Other figures

- [Packed cells](packed-cells.md#the-whole-paths) gives the processor time for each byte that is written or read. Nodes take 29 to 59% less than on 0.4.0, but every target is missed.
- [The interfaces](interfaces.md#all-rows-in-turn) gives the times of xarray, dask and the servers beside the best peer. Small reads, appends and serving **miss** their targets.
- [Large clusters](large-clusters.md#measurements) gives commits, restarts and growth at 256 nodes. A step whose committer is cut off **misses** its target, as did one restart of three.
- [Three copies](three-copies.md#what-three-cost) gives their cost. [Views](views.md#speed) and [the mirror](mirror.md#figures) were timed only on a busy machine.
- [The figures of 0.4.0](figures-0.4.0.md) have the runs on 64 machines, write-back, distant archives and eviction. They were taken with leases, and not again since.

## Known faults under overload

These were seen on 0.4.0, and have not been tried since.

- If every node's link is full for seconds, healthy nodes can be taken for silent and expelled, and reads can outlast their timeout. An owner
  whose link is full can be put in quarantine, and then its heirs. No data was lost or stale in those runs, and the cluster healed.
- With one link cut to 100 Mbit/s, runs on one overloaded machine gave stalls from 0.3 to 71%, and two failed calls. That case was not run on
  separate machines.
- On a saturated machine, with a timeout of 3 s, rolling restarts failed 244 and 178 requests, where 0.3.0 failed 0 and 70.
  [The independent check](independent-check.md) has the runs.

## Not measured

- Notaries, three copies and the replacement of etcd's members on separate machines. `ensemble` at `full`.
- `--pace 6` on separate machines, 256 nodes with 12,000 ranks, and jobs on the nodes' own machines.
- Brinewater's full 48 TB, except as [24 million tiny chunks](write-back.md).
- A real network, a disk for each node, a real shared file system or AWS.
