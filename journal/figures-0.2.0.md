# The figures of 0.2.0

This file gives the figures of release 0.2.0, how they were taken, and which targets they miss.
[Workloads](../docs/internals/workloads.md) defines the figures and the workloads. The chief figure is the **stall share**, the part
of its time that a job spends waiting for reads.

## The main job

The main job is the `forecast` workload. A model's 384 ranks write a step every 5 seconds to 8 nodes, while jobs
sweep the array and follow the newest step. The `real` size has 96 jobs and chunks of 2 MiB. The `small` size has
192 jobs and chunks of 128 KiB.

**The peer** is TensorStore in five processes, with the cluster's total memory as its cache, an unlimited disk
cache and free write-back. It neither syncs nor replicates, and it crosses no network. **The told peer** is also
given each job's next 8 reads. Upwell is told nothing.

The two releases ran in turn on one machine, with seeds 401, 402 and 403. Each cell gives every run in that order.
The baseline is `53ad2e1`, the first commit that could run this job. It ran after them, once, with seed 401. No
operation failed, no read was wrong and no cell was lost.

| Size | Version | Stall share, % | Slowdown, p99 | Median step, ms | Median freshness, ms | Longest read, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `real` | **0.2.0** | **0.077, 0.086, 0.076** | 1.01, 1.02, 1.01 | 128, 133, 136 | 152, 153, 156 | 103, 97, 94 |
| | 0.1.0 | 1.52, 2.09, 1.61 | 1.05, 1.07, 1.05 | 126, 145, 146 | 140, 178, 171 | 130, 279, 141 |
| | The baseline | 1.86 | 1.07 | 153 | 177 | 448 |
| `small` | **0.2.0** | **0.091, 0.086, 0.086** | 1.01, 1.01, 1.01 | 69, 62, 64 | 80, 74, 74 | 53, 36, 44 |
| | 0.1.0 | 1.25, 1.19, 1.14 | 1.03, 1.03, 1.03 | 105, 85, 85 | 110, 92, 92 | 36, 34, 37 |
| | The baseline | 1.23 | 1.04 | 75 | 89 | 41 |

On another day and machine, 0.1.0 stalled only 0.99% at `real` and 0.74% at `small` (one run each).

The peer did not run in turn with these, so its figures are from other machines and seeds.

| Store | `real`: stall share, % | Step, ms | `small`: stall share, % | Step, ms | Runs |
| --- | --- | --- | --- | --- | --- |
| The peer | 1.12 (1.04-1.14) | 2,261 | 2.24 (2.21-2.31) | 457 | Three, on 32 quiet cores |
| The peer | 1.28 | 2,625 | | | One, beside an earlier 0.2.0 that stalled 0.080% |
| The told peer | 0.06 (0.04-0.06) | 2,130 | 0.08 (0.07-0.10) | 403 | Three, on 8-core machines |

- With declared reads, an earlier 0.2.0 stalled 0.084% at the `real` size, and the told peer 0.046% on the same 32
  cores. In a shortened `small` run on 12 cores of a busy machine, they stalled 0.097% and 0.077%. That is one run
  each, and a **miss**, since the target is to stall no more than the told peer.
- The target for the stall share is a tenth of the peer's best, and every run meets it. The told peer stalls a
  little less than Upwell.
- Step time and freshness should be no worse than 0.1.0's. At `small` a step is 25 to 34% shorter, and freshness 19
  to 27% better. At `real` both are better in two runs, and in the third they are 1% and 8% worse. The longest step
  at `real` took 377 ms, against 434.
- That gain needs 16 cores. With everything on 12 cores of a busy machine, `small` steps took 17% and 51% longer
  than 0.1.0's in two shortened runs, which is a **miss**.
- The sweeping jobs' p99 during a step should be at most twice the quiet one. It is 2.7 to 4.1 ms at `small`, or 2.7 to
  3.6 times, and 11 to 19 ms at `real`, or 1.4 to 3.0 times. That is a **miss**. In 0.1.0 it is about 16 ms and 62 to 105.
- At least 94% of reads were already in the job's process, and the median read took about 0.03 ms. Read-ahead sent
  0.7 to 1.6% of the bytes in vain, against a limit of 5%.
- The lower stall has a price. 0.2.0 reads 40 to 51% more from the archive than 0.1.0, and at `small` it keeps
  5.6 cores busy instead of 4.6, the clients included.

### Method

The nodes, etcd and the clients share one virtual machine with 32 AMD EPYC cores and one disk. Clients are Python
threads, and reach the nodes over TCP with TLS. Every store has the same archive, a FUSE mount with a limited rate
and 20 ms of latency. A run lasts 90 s, of which the first 30 are not timed, and every value that is read is checked.
The figures of 0.2.0 are from commit `5c7c8b4`. They were taken with the driver from which
`replay.py` was derived, so the commands below replay the same workloads with slightly different code.

```sh
./run build && source .venv/bin/activate
sudo apt-get install libfuse3-dev fuse3 && pip install tensorstore zarr matplotlib
python benchmarks/workloads.py forecast --size real --seed 401 > forecast.jsonl
python benchmarks/replay.py forecast.jsonl --work /tmp/replay --store upwell-tls
python benchmarks/replay.py forecast.jsonl --work /tmp/replay --store tensorstore --ideal-disk-cache --write-back
```

Add `--declared` to the last line for the told peer. `benchmarks/run.py --help` lists the other suites.

## Other figures

These were taken on earlier commits, while the release was being finished. Commands are in
`benchmarks/`. A cell with brackets gives a median and a range. A *busy* machine ran other work at the same time,
so its figures are only a guide.

### Separate machines

These are runs of `forecast` at the `real` size, with TLS and an S3 archive, through `client_machine.py`. The virtual
machines share busy hosts, and a tunnelled network whose least round trip is 2 to 3 ms.

| Cluster | Stall share of each run, % | Target, % | Median step, s |
| --- | --- | --- | --- |
| 8 nodes of 4 cores, and 4 client machines | 0.49, 1.32, 1.56, 0.77, a **miss** | 0.3 | 0.7 to 1.1 |
| 64 nodes of 2 cores, and 12 client machines | 0.60, 0.50, a **miss** | 0.5 | 0.9 to 1.0 |

Jobs' first reads alone took at least 0.19% on 8 nodes, and 0.33% on 64. An earlier commit, `4a3a05f`, stalled 0.47% in one
run on the same 8 nodes. Whether the worse runs come from the machines or the code is not known. The 64 nodes had the
same load as the 8, and room for the whole array in memory.

With 256 nodes on one 8-core machine, 12,000 ranks wrote a step every 20 s beside 300 jobs. Two such runs of an hour
expelled no node and failed no call. Neither did 70 s on 64 machines, with a step every 10 s and 1,500 jobs. Given three
or four times the load that the one machine can carry, three runs expelled nobody, but 0, 45 and 1,950 calls failed.

A full-size step of 23.4 GB from 3,000 ranks was written to the 64 nodes (`real_step.py`, single runs). Bare TCP moves
its two copies in 5.9 s, and the disks sync them in 1.5 s. With 384 jobs sweeping, two steps took 18.9 and 25.9 s. No call
failed and no cell was wrong, but one node was expelled for a slow disk. The jobs ask more of their busiest node than its
2 cores can give, and stalled 131%. Alone, a step took 19.9 s, though 11 of the 16 client machines were done in 8.6 s.
On another day's machines it took 8.8 s, and bare TCP 4.5 s.

### Moving bytes

These are three runs of each release in turn, on 32 quiet cores, over loopback with the files in memory. The limit
is what bare TLS streams carry on the same cores, or half of that for writes, which go to two nodes. The command is
`paths/measure.py --tls one_node one_client`.

| GB/s, with TLS | 0.1.0 | 0.2.0 | Share of the limit (target 70%) |
| --- | --- | --- | --- |
| One node serves whole chunks of 4 MiB | 1.07 (1.01-1.10) | 9.19 (9.09-9.28) | 69% (67-73), a narrow **miss** |
| One node serves halves of such chunks | 0.66 (0.60-0.70) | 7.57 and 8.26† | 59 and 64%, a **miss** |
| One process on 4 cores reads 1 GiB | 1.18 (1.15-1.22) | 3.63 (3.44-3.65) | 84% (78-84) |
| That process writes | 0.42 (0.41-0.46) | 1.21 (1.13-1.27) | 53% (45-56), a **miss** |

† Two later timings on one cluster, between which whole chunks were served at 8.72 and 8.84.

The next figures are for an S3 archive that is 50 ms away, with no TLS (`distant_s3.py`). They are three rounds on 32
cores, whose host was short of processors. The limit is half of what one bare client gets from the same server, which
is less than the target of 1 GB/s a node. Both rows **miss** it. About a quarter of each flush is the fixed time that
confirming its uploads takes. Beside a reader of the archive, two rounds wrote back 324 and 457 MB/s.

| MB/s for each node | 0.1.0, on another day | 0.2.0 | The server's limit |
| --- | --- | --- | --- |
| Write-back | 77 (72-78) | 373 (324-437) | 562 |
| Cold reads | 298 (275-301) | 792 (785-823) | 883 to 1,026 |

### Other ways of reading

These are runs of `replay.py` with TLS, with the whole cluster on one 8-core virtual machine. The workloads are in
`analyst_workloads.py`, and no job declares its reads. The target is 0.8%. The last five were tuned on. The first six were
written later, but [four of them were then used in tuning too](jumps-and-envelopes.md), so they are no independent test.

| Workload | 0.1.0, one run, % | 0.2.0, each run, % |
| --- | --- | --- |
| `lookups` | 1.10 | 0.22, 0.20 |
| `seasons` | 2.23 | 0.51, 0.44 |
| `latecomers` | 1.63 | 0.48, 0.60 |
| `eddies` | 1.71 | 0.51, 0.58 |
| `budgets` | 1.94 | 0.69, 0.59 |
| `batches` | 1.22 | 1.16, 1.94, a **miss** |
| `viewers` | 1.17 | 0.33, 0.30, 0.35 |
| `composites` | 2.13 | 0.85, 0.88, 0.74, a narrow **miss** |
| `lagged` | 1.75 | 0.95, 0.78, 0.83†, a narrow **miss** |
| `mosaic` | 1.37 | 1.34, 1.34, 1.02, a **miss** |
| `floats` | 9.41 | 3.03, 2.41, 2.11, a **miss** |

- No read of `batches`, `mosaic` or `floats` can be foreseen, so each costs a round trip. That alone is 0.5 to 1%.
- `cold`, which starts with everything in the archive, stalls 0.63 to 0.67%† against a target of 0.7%.
- On a saturated archive, `rush` stalls 25 to 27%, against 22 to 27% if declared and 29 to 31% with prefetch off.
- Random reads (`scattered`) wait 1.6% longer than without read-ahead, as a mean of six runs from -1.7 to 4.5%.
- When a node is paused at the peak of `forecast`, the longest read takes 0.70 to 0.72 s, against 0.72 to 0.76 s with
  0.1.0. When one is killed, it takes 0.22 to 0.48 s, and longer than with 0.1.0 in one pair of three. No call fails.

† With `sync` after the array is loaded. Without it, etcd's disk often stalled and every read waited once for up to 0.9 s.
`lagged` then stalled 1.9 to 3.3%, and `cold` 0.7 to 1.9%.

### Series and reductions

These compare Upwell with xarray on Zarr, on four nodes of a busy 32-core machine, where the load hurts Zarr more.
Both have an archive of 200 MiB/s and 20 ms. The commands are `python -m analysis.series`, `analysis.analyses` and
`analysis.writes`. The first two rows are medians of three runs, and the others are single runs.

| Task | Upwell, s | Zarr, s | Times faster | Target |
| --- | --- | --- | --- | --- |
| A cold point over 10,000 steps, with a second layout; Zarr is chunked for maps | 0.17 | 12.85 | 75 | 30 |
| 200 cold stations, with a second layout; Zarr is chunked for series | 2.60 | 5.84 | 2.2, and 1.9 in an earlier run | 2 |
| A 50 × 50 outer index, cold / warm | 1.02 / 0.02 | 1.26 / 0.18 | 1.2, a **miss** / 8 | 2 |
| 20,000 stations, cold / warm | 1.39 / 0.22 | 1.89 / 0.64 | 1.4, a **miss** / 2.9 | 2 |
| A first write | 0.44 | 1.47 | 3.4 | 2 |
| A region write from dask.distributed | 0.51 | 0.88 | 1.7, a **miss** | 2 |

On a quiet machine, with 92 steps and 4 dask threads (medians of three), a monthly climatology is 2.1 times as fast as on
Zarr from cold, and 1.7 times when warm. An anomaly is 1.7 and 1.3 times as fast. Three of these **miss** the target of 2. The
same warm analyses of cells that are already in the process take 71% and 92% of Upwell's time, so the store is the rest.

On separate machines, one `reduce` call gives every step's weighted area mean of 2 GiB in 0.08 s (0.08-0.59), where
reading the cells takes 4.0 s (3.5-4.0). A call for each step takes 5.7 s (5.4-5.9), which is slower than reading.
Chunks of 32 or 400 steps send 1.02 bytes to the archive for each byte written (`long_chunks.py`, three runs).

### Overload

Each row is three runs, on three quiet machines of 8 cores that each hold a whole cluster. The last row is
`run.py 'overload/*'`. The others use three nodes, chunks of 1 MiB and an archive of 20 or 40 MiB/s.

| Case | Result | Target |
| --- | --- | --- |
| Cold readers ask for ten times the archive's rate | 93, 92 and 93% of that rate is useful | 90% |
| Reads from memory run beside cold scans | Their p99 is 2 to 4 ms, against 2 ms alone | Twice |
| 24 readers are stopped, or 24 writers killed | Others wait at most 0.06 s, or 0.18 s | 1 s |
| A `high` sweep runs beside 64 random readers | It is 3, 15 and 2% slower, so one run is a **miss** | 10% |
| It runs beside point series | It is 12, 8 and 10% slower, so one run is a **miss** | 10% |
| Two equal users have 64 threads and 4 | They share the archive 51:49 | Evenly |
| They have 64 threads and 1 | They share a capped link 51:49, and the archive 62:38, 61:39 and 57:43, a **miss** | Evenly |
| `high` jobs of `forecast` meet scans, stopped readers and a killed node | They stall 5.3, 6.4 and 19%, against 0.06% alone. The longest read takes 12 s. This is a **miss**. | 10% slower |

Without the kill, those jobs stalled 0.24% (one run, on an earlier commit). Prepared parts whose writers were killed can
fill the disks, and a large write then waited 54 s for them to expire (one run), which is a **miss**.

### A forecast's cycle

On a busy machine, a step from 3,000 ranks takes 18 to 29% less time as one commit than as 3,000
(`one_commit.py`, four runs). With 30 variables in tiny tiles, it ranges from 16% less to 7% more (three runs).
With ten years of daily cycles in the catalog, a group opens in 3 ms and the cluster restarts in 6.5 s (one run).

### Attached files

These are the medians and ranges of three alternating runs, with the whole cluster on one 8-core machine. `cold` ran on
three seeds with `replay.py --store upwell-attached`, over the uncompressed Zarr store that TensorStore reads. It
stalls 0.60% (0.57-0.65), which is 1.1 times the 0.54% (0.53-0.60) of Upwell's own format, and 1/35 of TensorStore's
20.6% (20.5-22.1).

`python -m analysis.attaching` times the whole [`attach`](../docs/files.md#attaching) command, which scans in 16 processes,
beside one process that opens and closes each file with netCDF4. The targets are 1 s, and twice the opening.

| Source, in the page cache | Attaching, s | Opening each, s |
| --- | --- | --- |
| A Zarr array of 0.5 GiB, or of 610 TiB with 20,000 chunks stored | 0.55 (0.50-0.58), 0.60 (0.58-0.62) | |
| A Zarr group of 100 arrays | 0.90 (0.87-0.96) | |
| 1,000 netCDF-4 files | 1.9 (1.8-1.9) | 1.1 (0.9-1.3) |
| 10,000 netCDF-4 files | 13.6 (11.9-14.2) | 10.9 (9.2-11.3) |
| The same, each with its own packing and units of time | 23.2 (21.0-23.9), a **miss** | 10.5 (9.4-10.5) |
| 10,000 netCDF-3 files | 7.4 (7.0-7.6), a **miss** | 2.3 (2.1-2.4) |

Where each read waits 20 ms, 300 netCDF-4 files take 29 s to attach and 217 s to open. In S3 the nodes list a Zarr
array's objects once, so that they can tell a deleted chunk from fill. That takes longer the more there are, which
is a **miss**: with SeaweedFS on the same machine, 100 objects take 0.6 s, 20,000 take 0.9 s and 100,000 take 1.3 s.

### Serving other tools

Each cell has the range of three alternating runs in milliseconds, for [`upwell serve`](../docs/serving.md) and then
for nginx on an export (`serving.py`). A client reads the array step by step from memory, over loopback without
TLS, on 12 cores of a busy machine. nginx serves netCDF4 a plain file by byte ranges.

| Client | 64 steps of 8 chunks of 32 KB | 16 steps of 4 chunks of 4 MiB |
| --- | --- | --- |
| zarr-python | 581–702, 321–361 | 290–445, 229–486 |
| TensorStore | 488–499, 39–43 | 287–350, 217–234 |
| netCDF4 | 355–400, 79–114 | 1,136–1,426, 1,447–1,656 |

With an uncompressed store, nginx takes 118–162 ms and 181–280 ms for zarr-python. Small chunks are much slower here,
because each request spends about 1 ms in Python, and asks the log so that its answer is fresh.

## Other misses

- **512 nodes** should write a step of 12,000 commits in 2 s. Packed onto 64 machines of 2 cores, with 1,500 jobs
  sweeping, they took 4 to 9 s. With the committer alone on its machine they took 2.7 to 2.9 s. The first step also
  opens the connections, and took 17 s and 4.2 s (`real_step.py --model huge`, one run each). The limit is the
  committer's thread, so it comes with the number of ranks, and 256 nodes take as long.
- **128 nodes crowded on one 8-core machine** write that step more slowly than in 0.1.0. Three runs of each in turn took
  4.0, 21.8 and 4.4 s, against 2.8, 2.1 and 2.4 s.
- **3,072 readers on one machine** should stall under 1%, and they stall 83%. On 32 cores with TLS, the eight nodes'
  threads are saturated at about 18,000 reads a second, and those readers ask for twice that. Under that load the
  rate sinks to 10,000 to 14,000. With 1,536 readers, three runs of 24 s stalled 2.5, 2.8 and 24% on a host that
  was short of processors, and one run of an earlier commit stalled 0.25% on a quiet one.
- **Reads from disk** reach 84% of fio's rate with chunks of 1 MiB and 79% with 4 MiB, against a target of 90%. Those
  are medians of five rounds of `tier_reads.py`, and the worst of each was 75%.
- **A node with a large cache** should never pause for over 10 ms. With 67 GiB cached (`paths/large_cache.py`, one
  run), a small read took at most 33 ms beside flat-out writes, 95 ms beside cold reads and 19 ms during a drop. The
  memory bound held: the node peaked 840 MiB over its cap, of 1,393 allowed. Loads have since been paced, which at
  12 GiB halved the 99th percentile beside cold reads, to 8 ms.
- **Small reads** should be no slower than in 0.1.0. From Python, with the whole cluster on one core, the median took
  42 µs (39-50) against 38 (36-39), and with TLS 77 (52-85) against 55 (52-58), in five runs of each in turn. On the
  nodes' own machine, 0.1.0 could also read their memory directly, in 10 µs.
- **The demo on 2 cores** should be no slower either. It stalls 0.10% against 0.63%, but runs for 51 s against 47, and
  a step takes 84 ms against 77. Those are medians of three runs in turn, without the build.

## Not measured

- The main job on a quiet machine with declared reads at the `small` size, or while a second layout is built.
- Users' shares of a disk that is itself the limit.
- Rolling means beside Zarr.
- A real network, a disk for each node, a real shared file system or AWS.

[The journal](figures-0.1.0.md) keeps the figures of 0.1.0, including those that were not taken again.
