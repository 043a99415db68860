# The figures of 0.1.0

This is the record of measurements that led up to 0.1.0. Its commands and settings are those of that release,
and direct reads have since been removed. Brinewater is the made-up forecasting group for which Upwell was
sized. [Performance](../docs/performance.md) has the current figures.

Every run checks every value. [Workloads](../docs/internals/workloads.md) defines the figures, workloads and sizes.
A target that was not reached is marked **miss**. What was not measured is listed
[at the end](#not-measured).

## Method

```sh
./run build && ninja -C build upwell_paths storage_bench
sudo apt-get install libfuse3-dev fuse3 fio iperf3 && .venv/bin/pip install matplotlib tensorstore
.venv/bin/python benchmarks/run.py --out results 'main-job/*'    # with no pattern: every case
```

`run.py` runs its cases in turn with seeds 101 to 103. It prints medians and ranges, and draws the
plots. `--baseline CHECKOUT` adds an older build. Names such as `faults/kill` below are its cases.
Unless a section says otherwise, its cells give the median and the range of those three runs, at
`34a9c43`.

| Machine | What it is |
| --- | --- |
| A | A virtual machine with 32 AMD EPYC cores, 125 GiB and one virtual disk (ext4). |
| B | The same size, with Intel Xeon cores. |
| C | Virtual machines with 8 AMD EPYC cores and 32 GiB. Cases that are compared ran on the same one. Counts from them hold; their times vary by a factor of two or more. |

Each ran no other load to speak of, but their hosts have other tenants. All nodes, three etcd members
and the clients share the machine and its disk, without TLS. Nodes use direct I/O, and clients keep no
cache.

**Direct** is the default on one machine, where small reads [come from a node's
memory](direct-reads.md). **TCP** turns that off. It is the path of a client on another
machine or under another user, and of every read over 512 KiB.

**The peer** is TensorStore in five processes, with the cluster's total memory as cache, an unlimited
disk cache and free write-back. It neither syncs nor replicates. One Python driver and one throttled
FUSE archive serve both stores.

## The main job

`main-job/*`: `forecast` at the `small` size through Python, on A. The baseline is `53ad2e1`.

| | The peer | Baseline | Direct | TCP | Target |
| --- | --- | --- | --- | --- | --- |
| Stall share, % | 2.66 (2.66-2.89) | 0.90 (0.88-0.93) | **0.35** (0.33-0.36) | **0.92** (0.89-0.93): **miss** | 1/5 of the peer's best, 0.53 |
| Slowdown, p99 | 1.32 (1.31-1.33) | 1.04 (1.03-1.04) | 1.01 (1.01-1.02) | 1.02 (1.02-1.03) | at most 1.05 |
| Ready, % | | 99.0 (98.9-99.1) | 99.8 (99.7-99.8) | 99.8 (99.7-99.8) | at least 97 |
| Read p50, ms | 1.04 (0.97-1.07) | 0.56 (0.56-0.58) | 0.22 (0.20-0.23) | 0.62 (0.62-0.65) | |
| Read p99, ms | 22 (22-22) | 3.0 (2.4-4.0) | 0.96 (0.91-0.98) | 2.3 (2.1-2.5) | |
| Longest read, ms | 80 (66-80) | 41 (32-80) | 48 (42-51) | 35 (31-96) | |
| Step time, ms | 496 (424-531) | 64 (61-69) | **70** (62-71) | **69** (65-71) | 1/4 of the peer's best, 106 |
| Freshness, ms | 509 (434-543) | 75 (73-79) | **78** (71-79) | **82** (73-86) | 1/4 of the peer's best, 109 |
| Busy cores | 6.8 (6.5-6.9) | 3.9 (3.9-4.1) | 2.9 (2.7-2.9) | 4.2 (4.2-4.3) | |

Over TCP, Upwell stalls a third as much as the peer, and no less than its baseline. What remains there
is the cost of a read that is ready: about four requests to nodes that are asleep.

| On C | Direct | TCP | Beside | Target |
| --- | --- | --- | --- | --- |
| `main-job/upwell-tls`: stall share, % | 0.56 (0.48-0.95) | 1.03 (0.77-1.90) | TLS: 1.81 (1.18-2.33) | |
| `main-job/upwell-cpp*`: read p99 during a step, ms | 5.2 (4.7-5.7) | 22 (14-35) | | |
| The same, over the p99 between steps | 4.3 (3.2-5.8): **miss** | 4.5 (2.8-4.9): **miss** | | at most 3 |
| `declared/*`: stall share, % | 0.105 (0.103-0.105): **miss** | 0.109 (0.107-0.109): **miss** | The peer, 8 ahead: 0.176 (0.153-0.191) | half the peer's |

## Capacity

`capacity/*`: a 60 s `forecast` with more readers, and the archive's rate in proportion, on A. Busy
cores count the driver, the archive, the nodes and etcd. The target is twice the peer's readers for each
core, at a stall share under 5%.

| Store | Readers | Stall share, % | Readers for each busy core |
| --- | --- | --- | --- |
| The peer | 192 (the main job) | 2.66 (2.66-2.89) | 28 (28-29) |
| | 384 | 5.1 (4.8-34) | 26 (16-27) |
| TCP | 768 | 1.06 (1.03-1.24) | **61** (61-64) |
| | 1,536 | 12 (8-18) | |
| Direct | 1,024 | 0.36 (0.36-0.37) | 105 (103-106) |
| | 1,536 | 0.44 (0.39-0.46) | **106** (103-116) |
| | 3,072 | Did not end within 170 s | |

The rows of 1,536 over TCP and of 3,072 are at `9c622fd`. Each of the first ran just after one of the
second was stopped, which may have disturbed it.

Upwell holds 3.6 times the peer's best with direct reads, and 2.1 times over TCP. The peer varies between
machines of one kind: another held 384 readers at 39 for each core, against which TCP would **miss**.
On C, direct reads held 512 readers at 95 to 101 for each core, and the peer at most 288 at 71 to 85: a
**miss**. Past that, the driver's checking fell behind there, and three runs ended out of memory.

## Prefetch and eviction

`prefetch/*`: `small`, on C.

| Workload | Figure | Prefetch on | Off | Target |
| --- | --- | --- | --- | --- |
| `forecast` | Stall share, % | 0.41 (0.29-0.78) | 1.56 (1.56-1.88) | no worse than off |
| `cold` | Stall share, % | 1.04 (0.99-1.09) | 19.7 (19.4-20.2) | at most 2 |
| | Archive bytes over distinct chunks read | 1.04 (1.04-1.05) | 1.00 | at most 1.15 |
| `thrash` | Stall share, % | 0.25 (0.24-0.25) | 0.71 (0.71-0.78) | no worse than off |
| | Ready, % | 100 | 42 (40-45) | at least 99 |
| | Loaded, over Belady | 1.22; 1.24 at `9c622fd` | 5.1 (4.9-5.1) | at most 1.5 |
| `scattered` | Stall share, % | 0.68 (0.63-0.73) | 0.95 (0.73-1.11) | no worse than off |
| | Loaded, over Belady | 1.91 (1.86-1.93) | 2.40 (2.36-2.41) | no worse than off |
| `newest` | Total wait, s | 17.6 (17.6-18.3) | 17.8 (16.7-19.7) | no worse than off |
| `newest-by-time` | Total wait, s | 75 (60-85) | 77 (65-79) | no worse than off |

`prefetch/full-archive` simulates short sweeps that saturate the archive. They wait 1.02 times as long as
with prefetch off, 1.06 times if it is noisy, and 1.51 times on 64 nodes: a **miss**.

`thrash/*`, on C. The cells give medians.

| Working set over memory | 0.8 | 1 | 1.2 | 1.5 | 2 | 3 |
| --- | --- | --- | --- | --- | --- | --- |
| Ready, % | 100 | 100 | 100 | 100 | 100 | 100 |
| Loaded, GiB | 0 | 0.8 | 3.3 | 6.9 | 10.8 | 14.9 |
| Loaded, over Belady | | 6.4 | 1.22 | 1.15 | 1.11 | 1.07 |
| Unused prefetch, % | | 0.1 | 0 | 0 | 0 | 0 |
| Eager readahead over LRU: ready, % | 100 | 73 | 41 | 0.3 | 13 | 12 |
| The same: loaded, over Belady | | 36 | 5.1 | 7.2 | 5.0 | 3.4 |

## The hot step

`hot-step/*`: `small`, over TCP, on C. Each cell has helper nodes on, then off. A capped link carries
100 MiB/s. The targets are a skew of at most 2, and times no worse with helpers, or 2 times better when
capped.

| Workload | Link | Skew | Read p99, ms | Freshness, ms |
| --- | --- | --- | --- | --- |
| `newest` | free | 1.25 (1.25-1.29) / 8 | 14.5 (13.5-14.5) / 14.4 (12.9-15.8) | 84 (82-93) / 81 (80-84): a narrow **miss** |
| `newest` | capped | 1.33 (1.29-1.33) / 8 | 65 (56-70) / 238 | 113 (109-120) / 306 (305-314) |
| `newest-by-time` | free | 1.43 (1.26-1.94) / 8 | 53 (46-54) / 56 (52-59) | 96 (95-116) / 119 (106-124) |
| `newest-by-time` | capped | 1.43 (1.26-1.94) / 8 | 122 (107-125) / 287 (264-297) | 156 (151-158) / 351 (324-370) |

## Faults

`faults/*`: one of 8 nodes is killed, or paused for 15 s, in the middle of a step's writes, on C. No
operation failed.

| Fault | Longest read, s | Longest write, s | Stall share in the next 15 s, % | Two copies are back after, s |
| --- | --- | --- | --- | --- |
| Target | 2 | 3 | | |
| Kill the busiest node | 0.15 to 0.17 | 2.05 to 2.13 | 1.5 to 1.7 | 1.9 |
| Pause the busiest node | 0.70 to 0.72 | 2.00 to 2.15 | 1.8 to 3.4 | 1.9 to 2.9 |
| Kill the committer | 0.13 to 0.15 | 2.08 to 2.15 | 1.2 to 1.6 | 1.9 |
| Pause the committer | 0.69 to 0.71 | 2.05 to 2.14 | 1.2 to 1.3 | 0.9 to 2.9 |

The last column comes from a status poll each second. A write waits about 3 s if the committer is cut
from etcd alone. The 123 runs of `upwell bench` on C that had no fault had no failover.

## Single paths

`paths/*`, with four nodes. The small reads are from A.

| Small warm read | Direct | TCP | Target |
| --- | --- | --- | --- |
| p50, µs | 5.8 | 63 (50-67) | |
| p50, in bare TCP round trips | 0.07 | 0.69 (0.57-0.72) | at most 2 |
| p99, in the round trip's p99 | 0.07 (0.07-0.08) | 1.06 (1.03-1.07) | at most 5 |
| What Python adds, µs | 2.0 (2.0-2.1) | 28 (22-39): **miss** | at most 15 |

A read can beat the round trip because the client polls for its answer, while both ends of the bare
exchange sleep. That took 81 to 93 µs here. Where the kernel keeps both ends on one core it takes 6 to
20, and the ratio would be several times higher.

| On C, the six runs of both cases | GB/s | Share of the limit, % | Target |
| --- | --- | --- | --- |
| Large warm reads, 1 core | 2.3 to 2.8 | 84 to 125 of iperf3 | 70 |
| The same, 4 cores | 4.8 to 5.8 | 51 to 74 of iperf3: **miss** | 70 |
| The same on B, three runs at `acc8a7c` | 8.3 to 9.4 | 89 to 92 of iperf3 | 70 |
| Large writes | 0.64 to 0.86 | 76 to 96 of half of fio's synced rate | 70 |

The large reads pin the client's cores, and not the nodes'. With the files in memory, so that the
network is the limit, writes reached 1.3 GB/s on 8 cores of B: 28% of half of iperf3, a **miss** (two runs).

| Awkward shape, on C | C++, ms | Python, ms |
| --- | --- | --- |
| One cell over 10,000 steps | 4.8 (4.6-5.2) | 5.2 (4.6-5.2) |
| A column of 75 levels | 0.05 | 0.05 |
| Every second cell of 256 MiB | 46 (38-52) | 49 (42-53) |
| A 1 GiB box | 436 (410-490) | 483 (371-528) |
| A box of 100,000 chunks (writing it takes 314) | 55 (53-61) | 59 (50-59) |
| 4,096 tiny writes into one chunk, from 64 threads | 633 (601-747) | 782 (709-856) |

## The slow tiers

`tiers/*`: four readers take an array through three nodes, over TCP, on C. Disk reads take turns with
fio's. The archive is capped at 200 MiB/s.

| Chunks | Disk, % of fio (target 80) | Directory archive, % of its cap (target 95) | S3 archive |
| --- | --- | --- | --- |
| 128 KiB | 95 (85-102) | 99 | 99 |
| 1 MiB | 67 (64-85): **miss** | | |
| 4 MiB | 71 (66-72): **miss** | 98 (98-99) | 99 (98-99) |

Reads level off at 2.1 to 2.5 GiB/s there, where fio reaches 3 or more. Copying is 40% of a node's
thread. On B, whose disk gives about 1.4 GiB/s, chunks of 1 and 4 MiB reach 90 to 101% of fio (5 runs
at `acc8a7c`).

A chunk that is many steps long is uploaded whole at each checkpoint that finds it changed. With a flush
after each step, chunks of 1, 8 and 32 steps send 1.01, 4.6 and 16.8 times their bytes.

`benchmarks/storage/measure_storage.py codecs` compresses real NEMO and OSTIA fields in 1 MiB blocks,
on one core of B while it was busy (one run, before `b4aa4ff`):

| Codec | Times smaller | Encodes, GiB/s | Decodes |
| --- | --- | --- | --- |
| zstd | 2.5 and 2.4 | 0.4 | 1.5 |
| LZ4 | 2.4 and 2.2 | 0.9 | 2.8 |

With both ends on one core, TLS makes a small call take 13.9 µs instead of 9.0, and one stream carry
1.0 GB/s instead of 2.6 (`host_probe transport`, under the same conditions).

## Scale

`scale/*`, in `upwell bench` on B. No operation failed. All the nodes share 32 cores and one disk, and
each has a cap of 64 MiB, so it may have 128 resident.

| Size | Workload | Stall share, % | Step, ms | Also | Most resident, MiB |
| --- | --- | --- | --- | --- | --- |
| `full`: 64 nodes, 3,000 ranks, 1,500 readers | `forecast` (target 1%) | **0.13** (0.11-0.14) | 215 (214-222) | 99.5% ready | 112 |
| | The same over TCP | **0.18** (0.18-0.21) | 209 (201-242) | | 116 |
| | `cold` | 0.32 (0.29-0.33) | | | 105 |
| | `thrash` | 0.08 | 184 (181-186) | 1.43 (1.42-1.45) times Belady | 115 |
| | `scattered` | 0.31 (0.31-0.39) | | | 102 |
| | `newest` | | 180 (176-184) | Skew 1.8 (1.7-1.8), freshness 217 ms | 105 |
| | `newest-by-time` | | 198 (184-229) | Skew 2.4 (2.2-2.5), freshness 480 ms | 110 |
| `huge`: 256 nodes, 12,000 ranks, 6,000 readers | `forecast` (target: a step in 2 s) | 0.26 (0.20-0.32) | **817** (812-870) | The slowest step 960 ms | 119 |
| | The same over TCP | 0.34 (0.33-0.41) | **860** (794-931) | The slowest step 999 ms | 120 |

No timed run had a failover. One preload of the six at `huge` expelled a node with no fault. At `full`,
the read p99 during a step is 3 ms, or 9 over TCP: 5 to 10 times that between steps, a **miss**.

With Brinewater's chunks of 2 MiB (`scale/real-chunks`, six runs on C at `9c622fd`), `forecast` stalls
0.76 to 1.16%, and a step takes 128 to 206 ms. Nodes peak 52 to 57 MiB over their cap. With small chunks
they peak 49 to 55 over it at that commit.

**Beyond 256 nodes**, the first to break is the committer's one thread, which sends every batch to every
member. In short runs on A with the load of 256 nodes, once each at about `5a88bca`, 384 nodes took
1.45 s a step and stalled 3%, and 512 took 7 s and stalled 69%. Nothing failed. On A, 256 nodes over TCP
took 1.6 to 1.7 s a step and at worst 2.3, and expelled 3 and 6 nodes with no fault, nearly all during
the preload. In that second run one node reached 141 MiB: a **miss**.

**Separate machines**, through `benchmarks/client_machine.py` at about `5a88bca`, three runs of 45 s.
Nodes ran on 2-core virtual machines, with TLS and an S3 archive. Each eight had a client machine with
188 readers and 375 ranks. The network is tunnelled, and its least round trip is 1 to 2 ms. No operation
failed.

| Nodes | Warm reads, flat out, MiB/s | Stall share, % | Step, ms | A node is killed at peak (one run): longest read and write, s |
| --- | --- | --- | --- | --- |
| 8 | 274 to 349 | 1.5 to 2.0 | 78 to 88 | 0.06, 2.1 |
| 64 | 2,784 to 3,046: 106% of linear | 2.9 to 3.4: **miss** | 420 to 530 | 0.49, 2.2 |
| Target | 85% of linear | holds | | |

The clients bound the throughput. During a step, a bare TCP echo takes 37 to 86 ms between the 64
machines and 10 to 14 between the 8, so much of the added stall is probably that network's.

**A billion chunks** (`tiers/billion-chunks`, four nodes on C). The archive is generated, and one chunk
in 997 holds cells, so it has far fewer objects than a real petabyte.

| Chunks | A node's peak, MiB | Start, s | First read, ms | Later reads, p50, ms | etcd, KiB |
| --- | --- | --- | --- | --- | --- |
| A million | 43 to 44 | 0.74 to 0.97 | 271 to 287 | 0 to 1 | 80 |
| A billion | 48 to 49 | 0.70 to 0.81 | 312 to 331 | 42 to 43 | 80 to 84 |

**An hour** of appends, drops, overwrites and reads: `benchmarks/soak.py`, once, on 4 cores of C's kind.
Nodes have 64 MiB of memory and 128 of disk. The cells give medians of ten minutes.

| Minutes | Resident, MiB | Disk, MiB | Files on nodes | Archive, MiB | The log, MiB | p99 of reads, appends and overwrites, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 1 to 10 | 104 | 115 | 58 | 427 | 2.2 | 3.7, 42, 24 |
| 21 to 30 | 106 | 115 | 59 | 429 | 2.3 | 3.4, 42, 22 |
| 51 to 60 | 106 | 115 | 46 | 431 | 2.3 | 3.2, 36, 19 |

Resident memory peaked at 113 MiB, and disk use at 116. etcd's directory stayed at 124 MiB for 50 minutes
and then grew by 61, the size of one of its write-ahead files. The hour is too short to show etcd
deleting those.

## xarray, dask and imports

In `benchmarks/`, `python -m analysis.analyses --dir SCRATCH` runs four analyses of a made-up 1.5 GiB
field, beside xarray on Zarr with the same chunks, memory and archive (200 MiB/s, 20 ms). Each store
has its default codec. The cells give how many times faster Upwell is, by medians of three on C. The
targets are 2 from cold, and 1 when warm.

| Analysis | 4 dask threads, cold / warm | 32 threads |
| --- | --- | --- |
| Regional mean | 2.5 / 1.9 | 1.5, **miss** / 2.3 |
| Point series | 3.0 / 4.0 | 1.4, **miss** / 3.8 |
| Monthly climatology | 1.6, **miss** / 1.3 | 1.4, **miss** / 1.6 |
| Zonal mean | 3.3 / 2.5 | 1.6, **miss** / 2.1 |

`python -m analysis.imports` imports 1.5 GiB at 61 to 90% of the slower of reading and writing alone
from plain netCDF, 72 to 78% from deflated netCDF, and 81 to 82% from Zarr (C, at `9c622fd`). One of the
nine runs **misses** the target of 70%.

## Extrapolation to Brinewater's size

This is arithmetic on the costs above, **not a measurement**. It assumes 64 nodes, each with a
25 Gbit/s link and a disk that syncs 1 GB/s.

| Need | Working | Result |
| --- | --- | --- |
| A 23 GB step | Two copies put 0.72 GB on each node: 0.23 s of its link, 0.72 s of its disk. A step of 3,000 ranks took 0.2 to 0.5 s. | 1 to 1.5 s of the 90 between steps |
| Write-back | 23 GB in 90 s | 0.26 GB/s of archive, or 0.11 if it compresses as NEMO's fields do; under one core in all |
| 1,500 jobs that each read 4 MiB four times a second | 0.39 GB/s from each node, whose one serving thread sends about 2.6 GB/s, or 1 with TLS | 15% of that thread, or 39% with TLS, and 13% of the link |
| The same jobs, all on steps that are only in the archive | 25 GB/s | No prefetcher can hide that. The archive's rate bounds the number of cold jobs. |

## Not measured

- A real network, real local disks for each node, or a real shared file system or AWS.
- The baseline on anything but the main job.
- More than 512 nodes, or more than 64 machines.
