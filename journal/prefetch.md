# Prefetch: learn in the handle, keep score on the owner

**Problem.** The first prefetcher (1c0d59b) learned each reader's stride for each tile, and read four steps
ahead. An owner sees only its own chunks of a read, and sees a pace that includes the very waits it should
remove. A fixed depth is too short for a fast reader and wasteful for a short sweep.

**Choice.** The handle fits a loop nest to its whole reads and sends it with each request. The owner loads by
time, and believes a pattern as far as earlier patterns of the same age lasted.

Stall share in `upwell simulate` at d351821, seed 7, which was not used for tuning:

| Workload | Off | 32 reads ahead | Forecast | Its ready rate | Its archive bytes over those needed |
| --- | --- | --- | --- | --- | --- |
| `forecast` | 1.38% | 0.44% | 0.32% | 99.6% | 1.10 |
| `cold` | 20.8% | 1.46% | 0.80% | 98.4% | 1.06 |
| `pool` | 10.6% | 5.4% | 0.37% | 97.1% | 1.20 |
| `threads` | 30.2% | 26.1% | 1.27% | 96.7% | 1.25 |
| `calendar` | 20.4% | 2.7% | 1.75% | 95.5% | 1.07 |
| `particles` | 29.2% | 2.2% | 2.02% | 98.3% | 1.18 |
| `series` | 9.6% | 4.1% | 4.07% | 99.9% | 1.17 |
| `maps` | 17.3% | 1.2% | 0.54% | 98.7% | 1.13 |
| `stations` | 46.5% | 29.2% | 4.32% | 95.4% | 1.18 |
| `hurried` | 89.6% | 16.3% | 15.8% | 99.2% | 1.12 |
| `glances` | 21.1% | 41.4% | 7.87% | 70.4% | 1.46 |
| `swamped` | 29.6% | 30.6% | 26.5% | 60.9% | 1.20 |

The readahead column uses the same hints. `series` and `hurried` think for 2 to 5 ms, so a read from memory is
most of their stall.

## On a real cluster

`upwell bench`, one run each, on a machine so busy that only ready rates and bytes mean anything. They agree
with the simulator's, which are in brackets. The first two rows are from 9596cc0, the others from 6f04946.

| Workload, seed 7 | Ready | Loaded over Belady |
| --- | --- | --- |
| `forecast` | 99.6% (99.6) | 1.77 (1.65) |
| `cold` | 98.5% (98.4) | 1.02 (1.02) |
| `thrash` | 99.9% (100) | 1.30 (1.14) |
| `thrash`, `--prefetch eager` | 41% (36) | 5.40 (5.06) |
| `scattered` | 44% (45) | 1.88 (1.94) |
| `scattered`, `--prefetch off` | 41% (41) | 2.32 (2.31) |
| `pool` | 96.5% (97.1) | 1.11 (1.09) |
| `particles` | 98.4% (98.3) | 1.07 (1.07) |
| `maps` | 98.7% (98.7) | 1.14 (1.13) |
| `series` | 99.8% (99.9) | 1.09 (1.08) |

## What was tried

Seed 1. Commit 39ad699 reads the constants of the first three from the environment.

| Change from the choice | Effect |
| --- | --- |
| No copies to disk for jobs that have yet to start | `forecast` waits 0.274 ms a read, not 0.261, where 0.25 is the floor. `cold` fetches 1% less. |
| No early copies to disk for sweeps | `cold` stalls 0.93%, not 0.84%. |
| The same chance of a read, whether or not the archive is saturated | 32 readers of short sweeps, who never think, wait 100 ms a read, not 70.5. With prefetch off they wait 68.6. |
| No filling around shuffled runs (e5d8d8e) | The order in which dask read a climatology, replayed with a fast archive, waits 8.8 ms a read, not 3.5. |

## A full archive

Where the archive's bandwidth is all that matters, every wrong guess is a loss. Saturation was at first a
switch, which one prompt read reset. With noisy latency the queue of the needed reads alone is short enough for
that, so the guesses refilled it again and again: nodes judged the archive saturated only half the time. Now
the chance that a load needs follows the recent share of prompt reads, discounted by the mean queue.

Wait over that with prefetch off, for `skims`, seeds 101 to 103, by the median of the archive's random delay:

| | None | 5 ms | 10 ms | 20 ms | 30 ms |
| --- | --- | --- | --- | --- | --- |
| A switch (5771011) | 1.05 to 1.08 | 1.18 to 1.19 | 1.24 to 1.25 | 1.09 to 1.10 | 0.87 to 0.88 |
| By degrees | 1.01 to 1.04 | 1.05 to 1.06 | 1.05 to 1.08 | 1.01 | 0.85 |

The rest is spent in the first second, and as readers finish and the archive is just short of full.

**Unsolved:** on 64 nodes that meet this load with their first reads, most never see the archive without a
queue, and the ratio is 1.5 with either design. Calling fewer reads prompt brought it to 1.2, but made `cold`
wait up to three times as long. Nodes would have to share their least latency.

The opposite error is worse. In the Python driver the archive is unthrottled while it is loaded, and one read
by the scrubber then made all later ones seem queued: `cold` was 88% ready and stalled 4.4%. With such reads
ignored it is 98.8% ready and stalls 0.69%. Taking the first cluster of four like reads for the latency, instead,
cost `skims` up to 13% more.

## What the policy costs

`forecast` with 768 readers, by `perf`, as shares of 4 cores. The client's model takes 4 µs a read, and 3% of
messages are hints alone, so neither was changed.

| | Before | After 2b02b11 |
| --- | --- | --- |
| Choosing victims | 6.9% | 3.6% |
| Planning loads | 5.5% | 3.9% |
| Hearing hints and reads | 4.6% | 4.2% |
| All of the nodes' serving threads | 26.8% | 22.7% |

Most of it was cache misses on the claims of chunks that could not have been the victim, and guesses for a disk
that already had everything. Claims now reach 2 s instead of 8, for 2% more loads in the simulator.

## Wrong guesses

- Saturation was first judged against the least *mean* delay. A node that starts under load never sees a low
  mean. The least single delay works, but then an archive with noisy latency looked saturated: `cold` fell to
  77% ready. The change between successive reads now measures that noise.
- A reader's first read was given the reach of the sweeps that most readers go on to make. With no pace yet,
  all of it was due at once: `cold` fetched 1.14 times its need, and 23% of the main job's prefetch went
  unused (e5d8d8e). It now reaches two reads.
- One large read was taken to open a sweep of such reads, and its own chunks for a period read in shuffled runs.
  `extracts` fetched 2.3 times its need, and the sweeps beside it were 51% ready. With a bound in bytes on a
  first read's guess: 1.4 times, and 94%.
- Filling around every read of a sweep overshot each sweep's end: `cold` fetched 1.53 times its need. Only
  reads that came too soon, or that nobody foresaw, now do so.
- Each adjustment of a drifting box told every owner again: 1.8 messages a read. An adjustment that keeps its
  evidence now keeps the list of who has heard: 0.05.
- A tile's track accepted any step near its whole span, so a finished sweep swallowed the next one: new
  handles were 83% ready. Tracks now accept steps near their latest, and expire: 98%.
