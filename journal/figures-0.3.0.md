# The figures of 0.3.0

This page gives the figures of release 0.3.0, how they were taken, and which targets they miss.
[Workloads](../docs/internals/workloads.md) defines the figures and the workloads. The chief figure is the **stall share**, the part
of its time that a job spends waiting for reads. Commands are in `benchmarks/`.

## The main job

In the `forecast` workload, a model's 384 ranks write a step every 5 seconds to 8 nodes, while jobs sweep the array and
follow the newest step. The `real` size has 96 jobs and chunks of 2 MiB, and `small` has 192 jobs and chunks of 128 KiB.
Land makes up 30% of the cells.

**The peer** is TensorStore in five processes, with the cluster's total memory as its cache, an unlimited disk cache
and free write-back. It neither syncs nor replicates, and it crosses no network.

| Size | Store | Stall share, % | Median step, ms | Archive reads, GB |
| --- | --- | --- | --- | --- |
| `real` | **0.3.0** | **0.105, 0.079, 0.095** | 147, 114, 127 | 2.7, 2.6, 2.7 |
| | 0.2.0 | 0.361, 0.393, 0.390 | 122, 152, 129 | 3.0, 3.2, 3.3 |
| | [The baseline](baseline.md), one run | 1.93 | 202 | 2.2 |
| | The peer | 5.12 (disturbed), 1.27, 1.26 | 17,474, 2,701, 2,377 | 3.2, 3.2, 3.4 |
| | The peer, told each job's next 8 reads, not in turn | 0.053, 0.043, 0.078 | 2,619, 2,422, 2,773 | |
| `real` without land, one run | **0.3.0** | **0.104** | 148 | 3.9 |
| | The peer | 1.35 | 2,710 | 3.2 |
| `small` | **0.3.0** | **0.174, 0.152, 0.152** | 79, 74, 70 | 1.4, 1.4, 1.3 |
| | The peer, not in turn | 19.9 (disturbed), 2.80, 2.91 | 1,070, 508, 544 | |

- The target is a twelfth of the peer's stall in every run. Against the peer's best run, the worst run at `real` is
  just on that line, and the other two are at 1/16 and 1/13.
- A step takes about as long as in 0.2.0. Nodes and clients keep 4 to 5 cores busy, as they did then.
- Upwell compresses land and the peer does not, so their archive reads compare only without land. Upwell then reads
  1.24 times as much, which **misses** the target of 1.2.

The stores ran in turn with seeds 701, 702 and 703, on one virtual machine of 32 AMD EPYC cores, whose host was busy
during the first round. Clients are Python threads that reach the nodes over TCP with TLS. The archive is a FUSE mount
with a limited rate and 20 ms of latency. A run lasts 90 s, of which the first 30 are not timed. Every value was checked,
and none was wrong. The figures are from commit `d1c499d`, with the driver from which `replay.py` was derived.

```sh
./run build && source .venv/bin/activate
sudo apt-get install libfuse3-dev fuse3 && pip install tensorstore
python benchmarks/workloads.py forecast --size real --seed 701 > forecast.jsonl
python benchmarks/replay.py forecast.jsonl --work /tmp/replay --store upwell-tls
python benchmarks/replay.py forecast.jsonl --work /tmp/replay --store tensorstore --ideal-disk-cache --write-back
```

## Separate machines

These runs have TLS and a process for each job and rank, as `driver/spread.py` makes them. The virtual machines share a
tunnelled network whose round trip is 2 ms or more, and their speed varies between runs. No call to 0.3.0 failed, and no
cell was wrong. The first rows are `forecast` at the `eighth` size, on 8 nodes of 4 cores. The rows about
[sick nodes](sick-nodes.md#figures) count from 3 s after the fault.

| Case | Trials | Stall share, % | Steps, s | Target |
| --- | --- | --- | --- | --- |
| Calm | 3 | 0.16, 0.19, 0.17 | 0.33, 0.32, 0.40 | No slower than 0.2.0. The stall **misses** it. |
| Calm, with 0.2.0 in turn | 3 | 0.11, 0.14, 0.10 | 0.68, 0.65, 0.59 | |
| A node's link is cut to 100 Mbit/s | 4 | 0.12 to 0.30 | At most 1.2, after one of up to 2.7 | Twice the calm figures. One step **misses** it. |
| A node runs at a tenth of its speed | 3 | 0.16 to 0.50 | At most 0.7 | The same. One period of 5 s **misses** it. |
| Clients cannot reach a node, or nobody can | 6 | 0.19 to 0.71 | At most 1.0 | At most 3 s late |
| A node crashes during a step | 4 | 0.16 to 0.40 | 1.01, 1.03, 0.94, 0.46 | 0.5 s, a **miss** |
| [Hot regions](holders.md#on-separate-machines), with 750 jobs on 26 nodes | 4 | 0.20, 0.23, 0.26, 2.2 | | 0.3%, and no node over 1.5 times the mean. Two runs **miss** that. |
| The same with 0.2.0 | 1 | 0.17 | | |
| Hot regions, with 1,500 jobs on 51 nodes | 1 | 10.9 | 1.2 | The same, a **miss** |
| The same with 0.2.0, in which 40 reads failed | 1 | 22.8 | 1.7 | |

- With hot regions, the busiest node sent 1.31 to 1.63 times the mean, against 1.81 and 3.29 in 0.2.0. With 1,500 jobs,
  the clients' machines seemed to be the limit, and on 10 of the 12 the jobs stalled more than with 0.2.0.
- If the choked machine holds etcd's leader, it can still set the pace. In three other runs, choking one of etcd's
  machines stalled the jobs by 40 to 70% for 5 to 10 s.

## Other figures

These were taken on the last commits before the release. Each link has the method and every run.

| Case | Result | Target |
| --- | --- | --- |
| [2,048 readers on one machine](many-readers.md) of 32 cores, one run | 0.73% stall, against 74% in 0.2.0 | |
| 4,096 and 8,192 readers, one run each | 94 and 96% stall, but the rate holds at 22,000 reads a second or more. In 0.2.0 it falls to 5,000. | 1% at 4,096, a **miss** |
| Processor time for each read | 0.52 to 0.73 of 0.2.0's | Half, a **miss** |
| Messages for each read | 1.3, against 8 to 12 in 0.2.0 | 5 |
| [One machine on 32 cores](several-nodes.md), reads of 128 KiB, one run | 16 nodes serve 12 times the 0.47 GB/s of one core | 8 times |
| [A node is stopped or drained](holders.md) beside a slow archive | 0.1% stall for 10 s | 0.3% |
| A node is killed there | 0.6 to 1.0%. With disks too small for a second copy, 10 to 31%. | 1% |
| 1,500 readers of the newest step, on 64 crowded nodes | 0.36 to 0.48% stall, and a skew of 2.1 to 2.2 | 0.1.0's 0.63 to 0.78%, and a skew of 3 |
| [`high` jobs beside scans, stopped readers and a kill](scheduler.md), at a third of the size | 1.0 to 2.0% stall, and no read over 0.6 s | 0.5%, a **miss** |
| One `high` job that reads 1 MiB/s | The others lose 2 to 4% | 10% |
| Shuffled readers that announce nothing, simulated | 6 to 16% stall, against 0.6 to 3.4% in 0.2.0, which copied most of the array for them | |
| [The real step](write-path.md#the-real-step-at-full-size) of 23 GB on 64 nodes of 2 cores, with 1,500 jobs | 7 to 19 s for the ranks that succeeded, where bare TCP took 6 to 14 and 0.2.0 took 32 to 35. But **2 to 3% of the ranks failed** to connect or to write, in both trials that counted them. | 1.3 times bare TCP, a **miss** |
| `brinewater`'s step from 3,000 processes, one run | 0.61 to 1.1 s | 0.7 s, in part a **miss** |
| 12,000 ranks with small tiles, one run each, once they are connected | 0.44 to 0.68 s on 8 nodes, and 0.47 to 0.57 s on 128. As a collective write, 0.7 to 2.2 s. | 0.5 s, in part a **miss**, and 1 s |
| A rank in a collective write is blocked for | 1.1 to 1.4 times a copy of a tile of 8 or 32 MB, but longer for small tiles and first steps | Twice |
| Billed S3 requests a minute, for a light writer | 444, against 3,446 | A tenth, a **miss** |
| [dask's workers wait](foresight.md#on-quiet-machines), at 400 ms of computing for each block | 0.01 to 0.26% of their time, and a data loader's 0.28 to 0.32% | 0.3%. The loader is on the line. |
| [Attaching a Zarr store](changed-sources.md) of 256 or 100,000 chunks | 0.77 or 1.4 s | 1 s, a **miss** for large stores |

## Not measured

- Jobs on the nodes' own machines in a cluster of several, which check each read.
- Brinewater's full 48 TB, and 512 nodes. With 12,000 writing processes, nodes need more than 20,000 open files.
- A real network, a disk for each node, a real shared file system or AWS.

The journal keeps the figures of [0.2.0](figures-0.2.0.md) and [0.1.0](figures-0.1.0.md),
including those that were not taken again.
