# Writes of very many chunks took a node past its memory

**Found by** a tester, which was a model, in 0.5.0.

**How it showed.** Two writes of 240,000 small chunks each took nodes with 64 MiB of `memory` to over 200 MiB, where 128 are allowed.

**Cause.** Only committed pieces were bounded by `memory`, and only those that were there already. That was the first guess, and not all: one such write alone reached 155 MiB.
A piece that is being staged, is kept in memory or waits to be merged counted only for its cells, here 64 bytes, and takes several hundred.

**Fix.** A write tells each node how many it brings, and reserves that part of `WriteRoom` if it is larger than its part of the journal.
So two such writes take turns, where each could hold half for good. One that could never fit is refused, as one is that is too large for the disk. Staging and kept pieces count their overhead, and the list of chunks to merge is bounded.

| Writes on three nodes, one run each on a busy machine | `memory` | Bound | Peak, with a flush and a read |
| --- | --- | --- | --- |
| Three of 140,000 chunks in turn | 64 MiB | 128 | 108 |
| Four of 140,000 at once | 64 MiB | 128 | 109 |
| Six of 240,000 at once | 256 MiB | 320 | 272 |

**Cost.** A node with under 163 MiB of `memory` takes fewer than 250,000 chunks of one write, so the tester's script is refused.

**A bug of the fix.** At first prepared parts counted too. A tester, which was a model, found that a revert of 220,000 chunks on such nodes then never ended, since its parts waited for each other.
That was worse than the old bug, so parts count only once they commit. **They can still take a node past its memory,** as can a client of 0.5.0, which does not tell its count. `test_parts_of_more_chunks_…` show both sides.

**Test.** `test_writes_of_many_small_chunks_stay_within_the_memory`.
