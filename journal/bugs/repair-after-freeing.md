# `repair` lost live cells and snapshots, with no pack missing

**Found** on 0.5.0 by a tester, which was a model (`room/repair_after_a_large_delete_loses_live_cells`, `room/repair_after_a_moment_expires_loses_snapshots`).

**How it showed.** Both copies of a shard's index pages were lost, and a moment expired before the rebuild. Unrelated arrays, or their snapshots, then read as lost.

**Cause.** The census in the log sums the rows that the lost root had. The rebuild chose its candidates by the present's views, and guessed among at most ten things that had been freed since.

**Fix.** The rebuild also tries the views by which the lost root was swept (`EarlierViews`). A shard without an index holds up the next recovery point, so those are in the
newest point or in a checkpoint since. If packs are missing too, they may return after later points, so the rebuild then stores that catalog beside the shard's objects for as long as its doubt lasts.
The census still proves every row, so views that are wrong cost only time.

**Options.** Sums by array would need a new format of roots, would not help roots that are stored already, and would grow with the catalog. A wider guess doubles with each item.

**What is left.** A root that write-back sends ahead of a checkpoint is swept by the views of an instant that nothing records. If just that root is lost, and much was freed both before and after that instant, the guess must still do.

**Cost.** A rebuild reads the recovery point, and each node keeps up to 16 catalogs, which share nearly all their memory.

**Tests.** `LostIndex.*`, with history and parity on.
