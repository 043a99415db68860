# Ensembles

**The problem.** In the workload `ensemble`, staggered members outrun the archive, and products read small regions across all members of each step.
The aim was a stall under 1% at `small` and `full`, and under 0.1% at `real`, on 1.5 times Belady's bytes. [Performance](figures-0.5.0.md#busy-workloads) says how near it is.

All figures are single runs of `upwell bench` with TLS, on a machine that was busy with other work. The nodes' directories were in memory, except in the first run at `small`.
So trust the bytes, and take the stalls as hints. No cell was wrong. `full` was not run.

## Loads

These runs used leases, which have since been deleted, so that the barrier would not hide the caches. The load average was 28 to 39 where it was noted.

| Change, each on top of the last | `small`: times Belady's bytes | Stall, % | `real`: times Belady's bytes | Stall, % |
| --- | --- | --- | --- | --- |
| None | 26.7 | 8.8 | 4.1 | 0.21 |
| Excerpts, cut as an image is loaded | 11.6 | 2.5 | 2.3 | 0.12 |
| The same again, at a load average of 140 | 11.8 | 8.8 | 2.2 | 0.32 |
| Stray guesses add no region, prefetch keeps to the real room, and a small node caches less of the index | 6.2 | 1.1 | 2.0 | 0.20 |
| Threads cache no objects over 4 KiB | 4.3 | 1.0 | | |
| Excerpts are cut in the background, and fresh steps are kept by their readers' lag | 4.1 | 0.59 | 1.8 | 0.14 |

Changes that share a row were not measured apart. Peak resident memory stayed at 85 to 88 MiB of the 104 allowed at `small`, and at most 156 of 176 at `real`.

**Excerpts.** A node learns which regions of a tile are read, and [keeps only those](../docs/internals/prefetch.md#keeping-only-what-is-read) while memory is short. An excerpt is a masked
image whose other cells count as land, so answers are cut from it as from any other. Only a read within its regions can find it. To write-back, merges and peers it is absent.

| Option | Why not |
| --- | --- |
| A better order of eviction alone | With all of the memory for whole images, `upwell simulate` gives 2.1 to 2.7 times Belady's bytes for this policy, announced reads included. |
| A coarse grid of bits for each tile, in place of boxes | By estimate it keeps half as much again. Not built. |
| Cut an image only as it is loaded | Built first. Whole images from before the regions were known kept much of the memory. |
| A floor for images, or less headroom | It would bring a small node near its bound on resident memory. Not built. |

An excerpt is not packed, so it saves less of a field that packs well. With the scenario's packed fields, a third of its memory did not hold the excerpts, and half held the whole images.

**The ratio includes write-back.** `loaded_bytes` also counts what write-back reads from the journal, which Belady's bound leaves out, and which cannot be avoided while writers outrun the archive.
On one node at `real`, that was 129 of 210 loads in 40 s. The counter was left as it is.

**At `small`, memory still shrinks.** Of a node's 40 MiB, the limit fell from 26 to 16 over a run, and 4 of those were bookkeeping. Code takes 23 MiB, the allocator's tables 5, and the
pool of read buffers 4. What grows during the run was not found.

**Wrong guesses.** We took every request for evidence of a region, but clients' opening guesses also try the boxes beside a read. And a fresh chunk was worth less the older it was,
so later steps evicted the one that was about to be read.

## Other workloads

These ran at `small` with leases, old and new side by side, with a load average of over 200 for the last three. Their stalls cannot show whether anything got worse.

| Workload | Times Belady's bytes, before | After | Stall before, % | After |
| --- | --- | --- | --- | --- |
| `thrash` | 0.65 | 0.04 | 0.17 | 0.21 |
| `cold` | 1.13 | 1.14 | 0.62 | 0.64 |
| `rush` | 1.33 | 1.39 | 24 | 31 |
| `forecast` | 2.10 | 1.89 | 77 | 73 |

The jobs of `thrash` read under half of each chunk at that size, so it now fits in memory, and no longer tests eviction there.

## With notaries

With default settings, the same code stalled 3.9% at `small` on a quiet machine. The nodes had 97% of the reads ready, so the cause was elsewhere. There were two.

1. A step counts as settled once any member is past it. So a product fetched its next step while members were missing, and fetched it again when it read.
   A node now calls a step unsettled for a guess if one of its chunks is unwritten, and that tile was last written at an earlier step. The client then waits for the chunk.
2. Marks went by steps. So the step's last write outdated the held cells of every field, and all products asked all nodes at once.

| How marks could name less than a step | Verdict |
| --- | --- |
| A bit for each shard | A field of all members lies on nearly every shard. |
| A list of recent boxes, which a question searches | Thousands for each step, and for each of thousands of readers. |
| Tell first writes from overwrites | The log does not know exactly which cells are written. |
| A word of 64 bits for each dimension, and a version for each bit | Built. The mark of a box is the least, over the dimensions, of its highest bit. It is exact for a field of all members, takes 2 KiB for a step, and adds 32 bytes to a datagram. |

These single runs used the shared replay at a high priority, on a machine that was busy with other work.

| Change | `small`, stall | `real`, stall |
| --- | --- | --- |
| Neither | 4.3% | |
| Only the wait | 2.4% | |
| Only the marks | 3.6% | |
| Both | 0.69% | 0.14% |

At `real`, 40% of what is left falls on the run's last step. No member is past it, so it is settled only once it is whole, which is when its readers come.
An ensemble whose members keep in step would pay that at every step. To note first writes too would end it, at a round trip for every commit. That was not built.

## Why `rush` got worse with notaries

Its 99th centile rose from 28 to 131 ms. We first blamed the guesses after a handle's first read, but without them it stalled 6.0%, against 5.1 and 5.2.
A trace of the nodes' windows showed the archive saturated for 1.5 s by three times the bytes that the products needed. Guesses that enclose a reader's recent moves had needed a lease,
so they had been off by default. Their waste was bounded in bytes. A product that read a few cells at lags of 0, 60 and 120 steps thus had nodes load every chunk between.
With at most eight times the read's chunks, it stalled 1.7%, with a 99th centile of 24 ms.

## Tests

`Notaries.AFieldOfAllMembers...` first failed at some seeds. A node waits for a chunk only if it has itself seen that tile written, so the story now writes the step before. After a shard moves,
its readers thus ask the nodes for one step.

For the excerpts: `Excerpts.*` in the scenarios, `Excerpt.*`, `ReadRegions.*`, `Policy.WritersThatAreAheadDoNotEvictTheStepThatIsReadNext` and `Policy.PrefetchesNoMoreThanTheRoomThatImagesHave`.
The simulator's chunks have too few cells for an excerpt to pay, so its faults seldom meet one.
