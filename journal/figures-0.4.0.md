# The figures of 0.4.0

This page gives the figures of release 0.4.0, how they were taken, and which targets they miss. [Workloads](../docs/internals/workloads.md) defines the
figures and the workloads. The chief figure is the **stall share**, the part of its time that a job spends waiting for reads.

Unless a row says otherwise, these figures were taken with `lease = "800ms"`, which was not the default. Without leases every read waited for the log.
[Performance](../docs/performance.md) has the current figures.

## The main job

In `forecast` at the `real` size, 384 ranks write a step every 5 seconds to 8 nodes, while 96 jobs sweep the array and follow the newest
step. Chunks are 2 MiB, and 30% of the cells are land. Clients are Python threads that reach the nodes over TCP with TLS. The archive is a
FUSE mount with a limited rate and 20 ms of latency. A run lasts 90 s, of which the first 30 are not timed.

| Store | Stall share, % | Median step, ms | Archive reads, GiB | Busy cores |
| --- | --- | --- | --- | --- |
| The roofline, estimated | 0.02 | | | |
| **0.4.0** at `b2c829a3`, with the default settings and so no leases | **2.9, 3.3, 2.9** | 112, 133, 138 | 6.5, 6.3, 6.6 | 6.0 to 6.6 |
| 0.3.0, in turn with that, all with the seed 901 | 0.099, 0.094, 0.092 | 139, 122, 129 | 6.2, 6.1, 6.2 | 4.5 to 4.8 |
| **0.4.0** at `ded0d19` | **0.075, 2.19, 0.47** | 136, 141, 133 | 6.5, 6.6, 6.7 | 3.6 |
| [The baseline](baseline.md), in turn with that | 1.67, 1.58, 1.65 | 139, 169, 164 | 7.1, 6.2, 6.4 | 3.6 |
| **0.4.0** at `bf655cf`, a little earlier | **0.064, 0.068, 0.071** | 127, 129, 130 | 6.8, 6.2, 6.4 | 3.5 |
| 0.3.0, in turn with that | 0.093, 0.095, 0.083 | 147, 128, 121 | 6.7, 5.9, 6.2 | 4.2 |
| The peer, [not in turn](figures-0.3.0.md) | 1.27, 1.26, 5.12 (disturbed) | 2,701, 2,377, 17,474 | | |
| The peer, told each job's next 8 reads, not in turn | 0.053, 0.043, 0.078 | 2,619, 2,422, 2,773 | | |

The runs at `ded0d19` have the seeds 811, 812 and 813. The two bad ones [did not recur](unexplained-stall.md), and their busy host is the likely cause.

The target is 0.04% and less than the told peer, and 0.4.0 **misses** both. **The peer** is TensorStore in five processes, with the cluster's total memory as its
cache, an unlimited disk cache and free write-back. It neither syncs nor replicates, and it crosses no network.

0.3.0 and `bf655cf` ran in turn with seeds 801, 802 and 803, on one otherwise idle virtual machine of 32 AMD EPYC cores. Every value was checked, and none
was wrong. `./run scorecard main main/peer main/told-peer` runs the same job.

## Brinewater's size

These runs have 64 nodes of 2 cores, with TLS and an S3 archive. The 3,000 ranks and 1,500 jobs are a process each, on 28 more machines.
The machines are virtual, and their tunnelled network has a round trip of 3 ms and uses the same cores. No call failed, and no cell was
wrong. The figures of 0.3.0 are from earlier clusters of the same kind, so they were not taken in turn.

| Case | Roofline | 0.3.0 | 0.4.0 | Target |
| --- | --- | --- | --- | --- |
| `brinewater`, stall, one run | | 0.12% | 0.070% | 0.04%, a **miss** |
| Its steps, median and longest | | 1.4 and 5.6 s | 0.59 and 1.1 s | 0.7 and 1.5 s |
| Its reads from disk; its bytes between nodes | | 97 GB; 28 GB | 49 GB; 14 GB | Under 54 GB from disk |
| `--pace 2`, stall, one run on the same cluster | | 0.9 and 19.6%, and 54 reads failed | 0.22% | 0.3%, and then 0.1%, a **miss** |
| Its longest read | | 38 s | 0.30 s | 1 s |
| [The real step](real-step.md) of 23 GB beside the jobs | Bare TCP, 4.9 s | 17 to 24 s, and writes failed | 8 to 14 s, and 17 to 19 s for a first step | 1.3 times bare TCP, a **miss** |
| The jobs' p99 during it, on the median and the worst machine | | 0.3 to 2.9 s | 0.18 s, and up to 1.7 s | 0.25 s, in part a **miss** |
| The bytes that nodes take in for it, over two compressed copies | 1 | | 1.06 | 1.1 |

Half of the stall in `brinewater` is in jobs' first reads, which take 42 ms at the median. The rows of the real step are from `724c288`, and
the others from `ded0d19`.

## Other figures

Unless a row says otherwise, these are single runs of the scorecard's rows on one busy machine, at various commits before the release. Each link
has the method and the runs.

| Case | Roofline | 0.3.0 | 0.4.0 | Target |
| --- | --- | --- | --- | --- |
| [Write-back](write-back.md) to a directory at 2 ms to 2 s, MiB/s | 100 | 38 at 200 ms | 91 to 100 | 90 |
| The same to S3, at 200 ms and at 2 s | 100 | | 54 to 94, and 44 | 90, a **miss** |
| [Sixteen cold sweeps](distant-archive.md) from a directory at 2 ms to 2 s, MiB/s | 100 | 11 at 2 s | 95 to 108, but 72 for large chunks at 2 s | 90, in part a **miss** |
| The same from S3 | 100 | | 83 to 99 | 90, in part a **miss** |
| Stall when 1% of the archive's reads take 2 s | 0.18% | 14 to 36% | 0.07 to 0.20% | Twice the roofline |
| [Loops](eviction.md) over 1.05, 1.2, 1.5 and 3 times memory, in bytes over Belady's | 1 | 1.72 at 1.2 | 1.53, 1.23, 1.15, 1.05 | 1.15, in part a **miss** |
| [The hot step](holders.md), mean wait; step; skew | | 1,970 ms; 10 s | 103 ms; 1.4 s; 1.7 | 80 ms, a **miss**; 1.8 s; 3 |
| A crowd's processes are all open after | | | 5.9 s | 5 s, a **miss** |
| Stall when etcd's leader is choked; of `high` jobs during a kill | | Up to 70%; 1 to 2% | 5.8%; 1.5% | 0.4%; 0.5%, both a **miss** |
| `--pace 6` on one machine, stall and longest read | | | 19% and 14 s | No failed call, which holds |
| [A newcomer](connecting.md) connects to 64 nodes and reads | | 53 ms before the read | 20 ms | 25 ms |
| [Bytes sent for each byte read](land.md), with 30% land | 0.73 | 1 | 0.73 | |
| [NEMO and OSTIA with 12 bits kept](bit-rounding.md), stored size | | 1/2.3 and 1/2.4 | 1/5.4 and 1/10 | Zarr's 1/4.9 and 1/10 |
| [Reading an archive with no cluster](archive-view.md), time over Zarr's | | | 0.6 to 2.6 | 1, in part a **miss** |
