# Asking dask and samplers what they will read

## The problem

dask reads mostly backward, in runs, and a data loader shuffles. In 0.2.0 no more than 6% of their reads were
already there, and the nodes made up for it by copying much of the array. With `chunks={}`, 50 stations moved every
chunk whole.

## Finding dask's reads

Nothing may change but the URL, so the hooks install themselves when a variable is opened or unpickled. A task is
searched for dask's getter, also inside fused tasks, and xarray's own lazy indexing then says which cells that is.

| Question | Options | Choice |
| --- | --- | --- |
| How far ahead | The whole graph at once would delay the start, and scattered points take a box each. | A window that starts at 32 tasks and grows to 512. |
| Who fetches, on threads | Python threads that run getters early need no lease, since a task without inputs may run at any time. But fused getters do have inputs. | A stream whose blocks may be taken in any order, as samplers need anyway. |
| Who fetches, on `distributed` | The scheduler gives a task to a worker only when a place is free, so nobody knows sooner who will read it. Raising `worker-saturation` would tell, but changes the user's memory use. Not built. | The scheduler announces to the nodes. A worker fetches for the tasks in its queue. |
| Stations | dask fuses slices into a getter, but not lists or points. | xarray's adapter for dask is wrapped, and indexes the source instead, in the blocks that dask would have made. |
| A loader's workers | PyTorch tells a worker nothing but its present batch. | An index is pickled on its way there, so it carries the reads of that worker's next batch. |

## What went wrong

- Planning a read again when it was made took 0.3 ms, which alone was 0.38% of a job that computes for 100 ms on
  each block. Keeping the plan, and the GIL if the block is there, gave 0.12%.
- Lists of levels were fetched ahead, but 0 of 40 were already there. A `:` on any dimension made the read ask
  whether the array had grown. Only the ordering dimension needs that, and 39 of 40 were then there.
- A stream tells the nodes of 32 boxes, which is less than one read of 50 stations. From cold they took 5.6 s. Reads
  of several boxes are now announced as well, and took 2.7 s. These are single runs.
- Under xarray 2025.1 nothing was foreseen, since it adds a lazy layer on top. The tests now count foreseen reads.

## Figures

`benchmarks/analysis/foresight.py`, with 240 blocks of 1 MiB, four nodes, four threads or processes, and an archive
50 ms away. Each is the median of three cold runs, in seconds, on a machine that other work overloaded throughout.
"Alone" is the job on cells in memory. Computing is a pause, so the figures say nothing of contention for cores.

| 400 ms a block, 100 MiB/s | Alone | Upwell (worst) | Zarr | TensorStore | Icechunk | Upwell's workers waited, % |
| --- | --- | --- | --- | --- | --- | --- |
| Climatology with flox, threads | 25.5 | 26.2 (28.8) | 31.6 | 30.2 | 29.5 | 0.15 to 0.19 |
| The same, `distributed` | 28.7 | 29.1 (42.9) | 31.5 | 33.5 | 34.0 | 0.13 to 0.18 |
| Anomalies, threads | 27.6 | 30.8 (32.2) | 32.3 | 30.7 | 32.8 | 0.17 to 0.21 |
| The same, `distributed` | 38.8 | 40.1 (42.7) | 46.1 | | | 0.03 to 0.06 |
| xclim, threads | 25.5 | 25.9 (26.8) | 30.9 | 29.8 | 28.7 | 0.21 to 0.24 |
| The same, `distributed` | 28.9 | 27.9 (47.6) | 31.6 | 32.4 | 33.3 | 0.06 to 0.14 |
| Rolling mean, threads | 35.1 | 37.4 (37.9) | 40.8 | | | 0.16 to 0.44 |
| Shuffling loader | 26.5 | 27.6 (28.1) | 29.3 | 28.5 | 29.0 | 0.35 to 0.52 |

| No pause, 8 MiB/s | Upwell's bytes at that rate | Upwell (worst) | Zarr | TensorStore | Icechunk |
| --- | --- | --- | --- | --- | --- |
| Climatology, threads | 10.6 | 11.8 (12.3) | 16.6 | 15.3 | 15.1 |
| The same, `distributed` | 10.6 | 11.3 (14.2) | 15.6 | 15.9 | 16.9 |
| 50 stations | 10.6 | 10.6 (13.7) | 15.1 | 14.9 | 15.0 |
| Shuffling loader | 10.6 | 10.5 (11.9) | 15.8 | 15.4 | 15.7 |

Each store has its default compression, and in the second table that is probably most of the lead. 0.2.0 took 28.6 and
28.1 s for the first two rows, and 27.4 s for the loader, since guessing copies an array this small. The loader
follows PyTorch's protocol, but is not PyTorch.

### On quiet machines

The same command with `--days 240 --side 512`, on machines of 8 cores that ran nothing else. Each is the median of three
cold runs, in seconds.

| 400 ms a block, 100 MiB/s | Alone | Upwell (worst) | Zarr | TensorStore | Icechunk | Upwell's workers waited, % |
| --- | --- | --- | --- | --- | --- | --- |
| Climatology with flox, threads | 25.2 | 25.3 (25.7) | 28.9 | 28.4 | 29.2 | 0.19 to 0.21 |
| The same, `distributed` | 27.3 | 27.8 (28.2) | 31.6 | 30.9 | 31.8 | 0.21 to 0.25 |
| Anomalies, threads | 26.0 | 26.6 (26.7) | 29.5 | 29.2 | 29.6 | 0.20 to 0.26 |
| The same, `distributed` | 30.3 | 29.8 (29.9) | 33.6 | 33.3 | 33.5 | 0.01 to 0.05 |
| xclim, threads | 25.2 | 24.8 (24.8) | 28.2 | 28.0 | 28.2 | 0.19 to 0.24 |
| The same, `distributed` | 26.1 | 26.4 (26.6) | 30.1 | 29.7 | 30.5 | 0.16 to 0.26 |
| Rolling mean, threads | 29.8 | 29.4 (30.1) | 32.8 | 33.9 | 34.1 | 0.18 to 0.20 |
| The same, `distributed` | 51.8 | 60.1 (64.3) | 57.2 | 59.5 | 70.2 | 0.01 |
| Shuffling loader | 26.5 | 26.8 (27.5) | 28.3 | 29.1 | 29.3 | 0.28 to 0.32 |

| No pause, 8 MiB/s | Upwell's bytes at that rate | Upwell (worst) | Zarr | TensorStore | Icechunk |
| --- | --- | --- | --- | --- | --- |
| Climatology, threads | 10.6 | 10.7 (11.0) | 15.0 | 15.1 | 15.0 |
| The same, `distributed` | 10.6 | 11.1 (11.3) | 15.4 | 15.4 | 15.2 |
| 50 stations | 10.6 | 10.5 (10.6) | 14.9 | 15.1 | 14.9 |
| Shuffling loader | 10.6 | 10.5 (10.8) | 15.9 | 15.9 | 15.9 |

One wait of 50 ms for each worker's first block is already 0.2% of such a job. The rolling mean on `distributed` varies by a
fifth or more on every store, and its workers hardly wait for reads. An earlier pair of climatology runs on `distributed` waited
0.24 and 0.30%. Of the loader's 120 reads, 68 to 110 were already there.

## Misses and costs

- The first blocks of a cold job wait for the archive, whatever is announced. At 100 ms a block, a job of 12 s waited 2 to 3%.
- On `distributed`, 10 to 30% of blocks are not yet in the worker, because a task that finds a thread idle starts at
  once. At 100 ms a block, workers waited 0.6 to 0.7%.
- Finding and planning a read costs about 0.45 ms of Python. On 3,000 chunks of 256 bytes, which had never been
  written, a sum took 5.2 processor-seconds instead of 3.9.

## A shuffled loader that announces nothing

Three processes read windows of three steps in a shuffled order, from four arrays that are larger than the caches. With
prefetch off the nodes took 1,073 to 1,128 MB from the archive. Each row is two or more runs on a busy machine.

| Change | MB from the archive | MB prefetched in vain |
| --- | --- | --- |
| None | 1,331 to 1,392 | 227 to 412 |
| No speculation, which was the first suspect | 1,338 to 1,412 | 266 to 432 |
| No guesses of any kind | 1,235 (one run) | 0 |
| Crowds need more requests after false starts | 1,259 to 1,280 | 39 to 63 |
| That, and the disk ignores counts while they mislead | 1,093 to 1,132 | 45 to 98 |

So there were two causes. A few shuffled reads look like a pool's sweep. And each chunk is read exactly three times, so
evicting by popularity kept those that were finished with. The job took 7.3 to 7.7 s, against 7.1 to 7.4 s with prefetch
off, so it is still about 3% slower.

Over the 38 workloads of `upwell simulate` with seed 7, the archive's bytes are at most 1.27 times those with prefetch off,
except for `latecomers`, which takes 103 MiB against 70 as it did before. The two changes raised the stall share of `floats`
from 14.3 to 14.7%, and the archive's bytes of `mosaic` by 7%. `forecast` stayed at 0.33%.

- Ignoring counts in memory too made `epochs` load 38% more and `forecast` 10% more in `upwell simulate`. It was left out.
- Doubt for each tile learned too slowly (169 to 353 MB in vain). Doubt for the whole node delayed a true sweep of another
  tile, which a unit test caught. So it is for the node, and spares tracks that are in exact order.

## Announcing again

A new owner knew nothing of the lists that the old one had. The announcer now asks for the map once a second, since a
scheduler reads nothing and would not hear of it. It sends again only what the job has not passed, or a small job would
have all of its chunks loaded twice.

## PyTorch itself

PyTorch 2.13's `DataLoader` read 198 shuffled windows of two variables from cold, with four workers that paused for 150 ms
on each sample. Every value was checked. These are single runs, on a machine with a load of over 100.

| Loader | Reads that were already there | Workers waited in all, s |
| --- | --- | --- |
| Without the sampler | 0 of 396 | 6.66 |
| Forked workers | 362 of 396 | 0.23 |
| `spawn` | 391 of 396 | 0.05 |
| Persistent workers, over two epochs | 762 of 792 | 0.88 |
| `prefetch_factor=4`, `drop_last` | 361 of 392 | 0.34 |
| `in_order=False` | 386 of 396 | 0.18 |
| `DistributedSampler` | 191 of 198 | 0.31 |
| No workers, and pauses of 40 ms | 393 of 396 | 0.13 |
