# Blocks overwrote cells that a persisted array had yet to read

**Found** before 0.4.0 by a tester, which was a model (`persisted_region_reads_own_writes`).

**How it showed.** On dask.distributed, a reversed dataset was persisted and written back with `atomic=False`. Of 200 steps,
96 were wrong.

**Cause.** [The check](bug-blocks-read-their-own-writes.md) looked for handles and URLs in the graph. A future shows neither.

**Fix.** Data with futures goes in one commit if it fits. Larger data is waited for before the first block is written.

**What is left.** A user's function that opens the dataset without a handle or URL in the graph is still missed, and that
case of the test is expected to fail. Counting all unknown code would take commits by block from most who ask for them.
Data that is too large for one commit can also be computed again from new cells, if a worker dies during the write.

**Cost.** Persisted data that fits one commit no longer appears block by block. With larger data, the call waits even with
`compute=False`.

**Test.** `test_blocks_wait_for_hidden_reads_of_their_cells` in `tests/python/test_planned_writes.py`.
