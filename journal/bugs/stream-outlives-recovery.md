# A stream gave cells that a recovery had undone

**Found by** a tester, which was a model, on 0.3.0 (`stream_gives_lost_cells_after_recover`).

**How it showed.** A stream that outlived `upwell recover` gave blocks of a lost write, mixed with newer cells, while other reads gave the recovered ones.

**Cause.** A node answered "unchanged" if no chunk was newer than the client's copy. Recovered chunks keep their old versions, so they were older than that copy.

**Fix.** An answer's `lo` is never below the first version of its era, and "unchanged" needs a copy at least that new. That covers guessed slices too. A second round
that asks for a version of an earlier era is told that it is gone, so a read that spans the recovery starts again. Snapshots keep their own era.

Only refusing old copies, as the tester suggested, would have sent every recovered chunk twice for ever, since its `lo` would have stayed old.

**Cost.** Cells that were fetched before a recovery travel once more.

**Test.** `test_a_stream_gives_no_cells_that_a_recovery_has_undone`.
