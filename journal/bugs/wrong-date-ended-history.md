# One wrong date erased all history

**Found** by a tester, which was a model. The committer's date was two days ahead for 0.2 s, and every moment went. With a date that was behind, the moments
taken meanwhile went once it was put right.

**Cause.** A moment's age was the difference of two readings of one machine's date.

**Fix.** From level 6 on, a batch also carries the time since the batch before, by its author's monotonic clock. The log sums that as running time, and sums the leaps
of the date apart from it (`src/log/history_clock.h`). A moment ends once it has aged by running time, and the date of another machine agrees. Those machines take turns to ask. The marks of ended
moments age by running time too. We looked for whatever else nodes free by the date, and found nothing: unnamed snapshots end by the monotonic clock.

| Option | Why not |
| --- | --- |
| Most nodes' dates agree | One bad time server sets them all, and a cluster on one machine has one date. |
| Running time alone | It is one machine's clock too. |
| Shift all stamps when the date leaps | That is right for a date that was wrong, but wrong for a machine that was paused. The log cannot tell which, so a stamp keeps both readings. |

**Tests.** `tests/cluster/test_history_clocks.py`, and `Moments.EndOnlyOnceTheirTimeHasPassedByTwoClocks`.

**Cost.** Up to a dozen bytes in each batch. The time during which the whole cluster is stopped does not count, so a cluster that runs for an hour a day keeps 24 days. Moments
of 0.5.0 age from the upgrade. A moment that is taken while the committer's date is ahead waits until that is put right, or the other dates catch up. Our first test waited for such a moment, and hung.
