# What a byte costs above the wire

The main job's capacity is set by the processor time for each delivered byte. [The wire's part](wire-cost.md) has
an entry of its own. This one is about cutting cells out of images, putting them in place, and the requests around that.

## Where the time went

`forecast` ran at the `real` size with TLS, land and all files in memory, for 21 s from empty caches, of which the last 14 were timed.
It had six cores of a virtual AMD EPYC (Zen 5), whose other cores ran compilers and tests and shared its last cache. So these times are
high, runs differ by 15%, and a stall can differ threefold. With 192 jobs, 1.17 GB/s and OpenSSL 3.6, `perf` found:

| | ns a delivered byte | The limit |
| --- | --- | --- |
| Kernel TCP and AES, at both ends | 0.80 | 0.47: bare TLS for the 0.72 of a byte that is not land |
| The client restores land | 0.38 | 0.05 |
| The node cuts | 0.25 | 0.10 |
| Page faults and giving pages back, at both ends | 0.33 | 0 |
| The deciding threads, without those | 0.80 | |
| The job's thread, of which 0.13 is its check of the cells | 0.48 | |
| All | 4.5 | |

The deciding threads' profile is flat. With a tenth of the jobs they still took 0.49 of the 1.15 cores, for steps, scrubs and heartbeats, and the
cluster took 1.25 cores in all. So six cores understate what a cheaper byte gains on 32.

The limits of copying come from a bare loop over 400 MiB, in ns a byte:

| Rows of | 260 bytes | 572 | 1,000 |
| --- | --- | --- | --- |
| Written as usual | 0.21 | 0.14 | 0.11 |
| With the lines fetched 6 rows ahead | 0.20 | 0.12 | 0.09 |
| **Past the caches** | 0.11 | 0.06 | 0.05 |
| The same, on huge pages | 0.07 | 0.04 | 0.04 |

Reading cold rows of 400 bytes took 0.24, or 0.14 with rows fetched ahead, and 0.09 on huge pages. Hinting that they would not be used again changed nothing.

## What was chosen

**Land is restored with vectors.** One routine now serves the masked form and the packed one, for any run from any bit. It replaces a branch for each
coast with a table and a shuffle. Highway 1.0.3 has no `Expand`, and eight lanes already outrun the memory, so there is no code for AVX-512 alone.

**Cells that are read ahead go past the caches.** Nobody reads them for 140 ms or more, so fetching their lines first was pure cost. A row is
made in the first cache and streamed from there, which works for plain, masked and packed cells alike. A read that its job waits for is written as before.

**An answer is cut 256 KiB at a time,** as it leaves, in place of up to 2 MiB at once. Sealing rows where they lie was rejected on paper: a row
of a cut has about 370 bytes, so TLS would gather them itself, without fetching them ahead.

Each change touches one side, so one set of runs shows each alone. They ran in turn with the start, with 144 jobs and OpenSSL 3.6 on both sides.
Times are ns a delivered byte, and no value was wrong.

| Seed | 1 | 11 | 12 | 13 | Change |
| --- | --- | --- | --- | --- | --- |
| The client's I/O threads, before | 1.11 | 1.11 | 1.19 | 1.15 | |
| With vectors, and past the caches | 0.88 | 0.90 | 1.00 | 1.02 | **−17%** |
| The node's sending threads, before | 0.98 | 0.91 | 0.94 | 0.93 | |
| With answers cut in turns | 0.91 | 0.84 | 0.94 | 0.94 | −3%, within the noise |
| Nodes and jobs in all, before | 4.22 | 4.05 | 4.41 | 4.29 | |
| With both | 3.88 | 3.58 | 4.37 | 4.25 | −5% |
| The stall in %, before | 1.44 | 2.84 | 3.49 | 1.74 | |
| With both | 0.64 | 1.21 | 2.29 | 1.72 | |

A loop that placed cuts in cold memory parts the client's two changes. In three runs it took 0.22, 0.41 and 0.42 ns a byte before, 0.27, 0.33 and 0.31
with vectors, and 0.16 each time with the caches passed too. So most of the gain is the second's, and it is still three times the limit.

Cutting in turns gained less than I expected: the cut waits for its cold image, not for the buffer. It stays because an answer that is leaving now takes
about 256 KiB of the pool, unless it is an excerpt of the packed form.

**The most jobs that stall at most 1% were not measured,** since the machine was never quiet. The scorecard's rows `capacity/*` replay the main job with
32, 64 and 96 jobs for each core, and have yet to be run. The replayer now checks cells in C, at 0.05 ns a byte, where making them in NumPy took 0.38.

## What failed

**Larger batches.** A read makes 3.3 requests, and I expected batches of 8 MiB, in place of 1, to save a seventh of all the time. One run each, with 144 jobs:

| Batch, MiB | Requests a second | Deciding threads, cores | Nodes and jobs, cores | Stall, % |
| --- | --- | --- | --- | --- |
| 1 | 1,392 | 0.95 | 3.82 | 0.64 |
| 4 | 1,158 | 0.86 | 3.70 | 1.01 |
| 8 | 961 | 0.91 | 3.92 | 1.71 |
| 16, and 1.6 s of reads | 783 | 0.74 | 3.66 | 1.07 |

With 8 MiB, three more seeds took 8% more, 13% less and 5% less for each byte, and two of them stalled more. One on twelve cores took 2% more.
Part of what the deciding threads save, the client spends on lending sockets. It may pay once the deciding threads are full: the busiest reached 28% of a core here.

**Asking the scheduler.** At the knee, two thirds of the stall is in reads whose cells were already there: they took 0.5 ms at the median, and 3 to 5 on average.
The notaries waited only 0.07 ms for a core at each wake-up, but the jobs' threads waited 2.9. Where the kernel groups processes by session, all jobs together
weigh as much as one node, which is an accident of sharing a machine. Against a stall of 3.9%, a short slice for the reading thread gave 7.4%,
`SCHED_BATCH` for the threads that move bytes 6.2%, and short slices for all of ours 6.9%, in one run each.

**Vectors alone were not enough.** The first version still took 0.14 ns a byte, nearly all in loads: the message has left the second cache before it is placed.
Fetching 2 KiB ahead brought that to 0.09.

## What is left

- Kernel TCP is now the largest part, and handing sockets between threads about a twentieth.
- Placing an answer while it arrives would keep it in the cache, and save about 0.15 ns a byte. The receiver would have to know that the cells that it overwrites are not needed.
- A tile has the same mask at every step. Images that shared it could remember a cut's mask and size, which take a third of the cut, partly on the deciding thread.
- Between 3 and 8% more bytes are read ahead than are read, mostly by [the guesses after a first read](second-reads.md). Those save a tenth of the stall at the usual load, so they stay.
