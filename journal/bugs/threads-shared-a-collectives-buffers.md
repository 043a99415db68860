# Threads that shared a collective swapped their cells

**Found** in 0.5.0 by a tester, which was a model (`clients/collective_shared_by_threads_swaps_cells`).

**How it showed.** Two threads had parts of one collective open. Both were acknowledged, and one's array held the other's cells.

**Cause.** Every open part got the last write's buffers, and the write's number was a field that the next part raised.

**Fix.** One part takes the buffers away. Parts get their numbers as their blocks end, under a lock, so writes start in the order of their numbers.
Reading the code showed a second fault: one thread's `wait` used up another's failure, and that thread then took its write for saved. Each thread keeps its own last write too.

**Not chosen.** A lock around the whole block would hang threads that wait for each other inside their parts.

**Cost.** A failure may be raised in two threads.

**Tests.** The first two of `tests/python/datasets/test_overtaken_writes.py`.
