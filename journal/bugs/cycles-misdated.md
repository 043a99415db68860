# `retain_cycles` deleted the newest cycle, or the last good one

**Found** in the unreleased 0.4.0 by a tester, which was a model (two scripts).

**How it showed.** Today's cycle was deleted as the oldest while its forecast had no date yet, since a climatology beside it, or the
zero fill of its times, dated it. A new cycle that had stored only its land mask pushed out yesterday's forecast.

**Cause.** What was known of a cycle's date was taken for all of it, and published rows of a mask for steps.

**Fix.** A cycle with a series that has no date yet may begin later, so its dates never make it the older one. Two equal
times at the start are fill. An undated cycle counts as newer only if it has published along the same dimension as the old one.

Rejected: letting dated names overrule times. The manual promises the reverse. So a cycle of a single step whose
time is published as fill, and is the origin of units that all cycles share, still has that date.

**Cost.** An old cycle with an inner group that never published goes only if the names are dates.

**Test.** The last three tests of `tests/python/windows/test_retention.py`.
