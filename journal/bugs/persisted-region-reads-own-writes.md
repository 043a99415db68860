# Blocks overwrote cells that a persisted array had yet to read

**Found** before 0.4.0 by a tester, which was a model (`persisted_region_reads_own_writes`).

**How it showed.** On dask.distributed, a reversed dataset was persisted and written back with `atomic=False`. Of 200 steps,
96 were wrong.

**Cause.** [The check](blocks-read-their-own-writes.md) looked for handles and URLs in the graph. A future shows neither.

**A fix that fell short.** Data with futures went in one commit if it fitted, and was otherwise waited for. That missed a
user's function that opens the dataset by name, and cells in memory were still written before any block had read.

**Fix.** Nothing is guessed from the graph. Every block goes to [a hidden copy](late-blocks-of-a-failed-write.md), and nothing is
overwritten until all are there.

**Cost.** That of the copy. Beside dask arrays, cells in memory now wait for the `Delayed` too.

**Test.** `test_blocks_wait_for_hidden_reads_of_their_cells` and the test after it, in `tests/python/datasets/test_planned_writes.py`.
