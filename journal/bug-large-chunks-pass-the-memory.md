# Open: large chunks take a node past its memory

**Found** in the journal's own notes on resident memory, and by a tester, which was a model.

**How it shows.** With a `memory` of 128 MiB, whose bound is 192 MiB, reductions of unwritten chunks of 64 MiB took
nodes to 559 to 774 MiB. Writing and reading such chunks also passes the bound.

**Fixed in part.** A reduction spread each chunk that is kept without its fill out in full, in memory that nothing
counted. It now does so 2 MiB at a time.
`test_a_reduction_of_large_chunks_that_are_mostly_fill_stays_within_the_memory` shows that.

**Still open.** Each kind of buffer may hold one whole chunk, whatever its share of the memory, and a chunk passes
through several. No fix was tried. Buffers that wait for each other's room could deadlock, and a refusal of such chunks
would shut arrays that are stored already.

**Test.** `test_chunks_of_half_the_memory_stay_within_it`, expected to fail.
