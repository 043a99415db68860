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

## Misses and costs

- The first blocks of a cold job wait for the archive, whatever is announced. At 100 ms a block, a job of 12 s waited 2 to 3%.
- On `distributed`, 10 to 30% of blocks are not yet in the worker, because a task that finds a thread idle starts at
  once. At 100 ms a block, workers waited 0.6 to 0.7%.
- Finding and planning a read costs about 0.45 ms of Python. On 3,000 chunks of 256 bytes, which had never been
  written, a sum took 5.2 processor-seconds instead of 3.9.
