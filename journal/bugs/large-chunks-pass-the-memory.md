# Open: large chunks take a node past its memory

**Found** in the journal's own notes on resident memory, and by a tester, which was a model.

**How it shows.** With a `memory` of 128 MiB, whose bound is 192 MiB, reductions of unwritten chunks of 64 MiB took
nodes to 559 to 774 MiB. Writing and reading such chunks also passes the bound.

**Fixed in part.** A reduction spread each chunk that is kept without its fill out in full, in memory that nothing
counted. It now does so 2 MiB at a time.
`test_a_reduction_of_large_chunks_that_are_mostly_fill_stays_within_the_memory` shows that.

**Still open.** Each kind of buffer may hold one whole chunk, whatever its share of the memory, and a chunk passes
through several. A refusal of such chunks would shut arrays that are stored already.

**What was tried.** In `MemoryCache::Reserve`, every write, load and prefetch of over a quarter of the memory waited in write-back's share, so that only one ran at a time.
These are the worst node's peaks in MiB, for three chunks of 64 MiB and a bound of 192, in one run each.

| | As it is | One at a time |
| --- | --- | --- |
| Write, flush and read | 217 | 161 |
| Then overwrite a part of each | 289 | 221 |
| Write again while the archive takes 2 MiB/s | 225, in under 2 s | The write failed after 30 s. |

That would pass the test, but was not kept. An upload holds its chunk until the archive answers, so writers and readers of cached cells then wait for the archive.
A partial write still needs its base, its piece and their sum at once. And by reading, write-back could deadlock with a cold read, which takes its turn at the archive before its memory.
A fix must stream a block through its codec and checksum. With 256 MiB of `memory`, the same steps stayed within the bound.

**Test.** `test_chunks_of_half_the_memory_stay_within_it`, expected to fail.
