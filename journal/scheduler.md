# One scheduler for the archive, and less guessing

## The problem

In 0.2.0 six parts estimated the archive's delay, each in its own way, and a prefetch passed two queues. A `high` job
was protected by freezing everyone else. That idled the archive, lapsed every 12 s, and froze the very loads whose
memory the `high` read was waiting for: beside scans such jobs stalled 8 to 15%, with reads of 20 s. The policy won
many workloads by copying most of the array, at three to nine times the bytes that were needed.

## The scheduler

`LoadScheduler` has one window and one fair queue. The archive, each source, the disk and write-back each have an
instance. The figures are shares of a modelled store's rate, from `load_scheduler_test.cpp`.

| Tried | Result |
| --- | --- |
| Aim at a third more than the unqueued delay | With prefetch off, sweeps waited 5% longer, and 25% with noisy latency. So it aims at twice the delay, and at 1.4 times only among rivals. |
| A first window of 512 KiB | 64 nodes measured each other's queue, and a `high` read took 1.2 s. From one load it takes 0.2 s. |
| The least mean of 8 requests as the unqueued delay | A noisy or partly cached store was half used. The least mean now carries an allowance for luck. |
| Raise that estimate a little at each late request with the window shut | One squeezed node overshot the others, which then did the same: estimates tripled. It now waits for 32 in a row, and mostly only matches their aim. |
| Raise it to the quickest of those 32 | Fairer, but a partly cached store was 56% used. |
| A constant growth to even out the nodes | It kept windows just open on a store that had become slower, so nobody noticed. It now applies only when requests are not late. |

A probe at common moments of the wall clock would measure the true delay, but clocks that disagree would raise it
without bound. It was not built. **Unsolved:** nodes that have only ever seen a queue take it for latency.

## A user with one thread

At first such a user got 17 to 29% beside one with 256 threads, where 0.2.0 gave it 43% by idling the archive. There
were two causes. Its four loads reach three nodes in bursts, and its credit in the fair queue was one window, which is
one load. And its own loads past the window made requests late, which passed for a slower store and raised every
node's estimate. The same model showed that two users filled only a third of a store that had really become slower.

| Change | The one thread's share | Fill of a store that became slower, in six cases |
| --- | --- | --- |
| Before | 17%, and 27% with noisy latency | 32 to 88% |
| A credit of four windows alone | 28%, 38% | 55 to 94% |
| Never raise the estimate, with a credit of 16 windows | 43%, 41% | 10 to 58% |
| Raise it to the quickest of 32, with a credit of four | 39%, 37% | 15 to 89% |
| Windows below one load, by resting between loads | 4 to 18% | 42 to 99% |
| **Kept:** a credit of tens of loads, and raise it to the delay for each load under way, less the noise | 34 to 46% over six seeds | 41 to 98% |

Resting failed because a user is owed a turn only when the other has had one, so the light user rested too. The
kept rule fills a slower store better in four of the six cases, and worse where its latency is also noisy (about 50%
and 75%, against 88% and 82%). No node can tell latency from a queue by itself, so this remains a trade. The credit is
64 MiB, and only applies beside another user: a lone user with it went past the window for that long.

## `high` jobs beside scans and a kill

On 8 cores the whole benchmark is bound by the processors, and `high` jobs stall 10 to 69%: a node's thread serves its
sockets in no order of priority, and each of its turns took 20 ms. So these runs have a third of the jobs and of the
archive's rate. The archive stayed 81 to 95% busy, and no read took over 0.6 s.

| Case | Stall, % | In the 5 s after the kill |
| --- | --- | --- |
| A third of the memory, the disks and the array too, with three seeds | 1.15, 0.96, 1.96 | 5.0, 5.1, 10.7 |
| Full memory and disks | 0.79, of which 0.24 before the kill | 5.0 |
| The same, while second members keep what `high` jobs come back to, in two variants (ad0ab8e) | 0.67, 0.79 | 4.0, 4.7 |

So the target of 0.5% is missed. The kill alone costs 0.4 to 0.9 of those points, because scans fill the disks and
leave no room for a mirror. Letting such copies evict others gained too little to keep, and I did not find out why.
Before the kill, a trace put most of the wait on first reads of cold chunks. Those took 45 ms where the idle archive
takes 21, so the nodes keep a longer queue there than they aim at.

## The policy

Stall share in percent, and archive bytes over those with prefetch off, in 0.2.0's simulator with seed 1:

| Workload | 0.2.0 | None of the three | Only speculation | Only backfill | Only jumps |
| --- | --- | --- | --- | --- | --- |
| `forecast` | 0.030, 0.73 | 0.042, 0.98 | 0.030, 1.01 | 0.033, 0.47 | 0.033, 1.03 |
| `composites` | 0.45, 4.2 | 1.51, 1.0 | 1.51, 1.1 | 0.76, 3.8 | 0.58, 3.3 |
| `floats` | 1.3, 8.6 | 16.0, 1.1 | 16.0, 1.1 | 5.4, 8.8 | 2.0, 4.3 |
| `glances` | 6.5, 3.3 | 7.1, 1.4 | 7.1, 1.4 | 6.5, 2.9 | 6.5, 3.2 |
| `training` | 0.63, 0.5 | 10.8, 1.0 | 10.8, 1.1 | 0.62, 0.6 | 0.61, 0.3 |
| `stations` | 3.4, 2.5 | 9.5, 1.1 | 9.5, 1.1 | 7.5, 3.1 | 3.4, 1.2 |

Bytes of the warm-up are not counted, which flatters the copiers. Speculation stayed, on the one credit that bounds all
waste. Jumps and backfill went: with waste bounded, a shuffled reader can be spared only a fraction of its misses, and
announcing spares them all. `stations` is the real loss, since jumps paid there at little cost. Early copies to disk
for sweeps went too: they helped only `extracts`, and under overload they took bandwidth from loads that were due.

## Wrong guesses

- The main job's extra archive bytes were blamed on the policy alone. A quarter of them were the scrub, reading the
  fresh array at its full rate. It now starts a pass slowly while jobs load chunks.
- One lead for the disk and the archive looked simpler, but `epochs` loaded 2.6 times Belady's bound, not 1.5.
- With the queue in order, `high` jobs beside scans still stalled 1.1 to 2.0%, and about 2% of their reads missed
  memory. Their reads now weigh more in eviction.
- A shuffled loader that announces nothing still reads 1.2 to 1.3 times its need, since its reads pass for a pool's
  sweeps. Scoring a pool's leaps as one hit changed nothing. Charging those guesses four times the credit saved 4%, and
  raised the stall of `pool` from 0.34 to 4.0%. The detector itself would have to tell the two apart.
