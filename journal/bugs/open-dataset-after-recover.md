# A dataset that stayed open through a recovery gave other days

**Found** by a tester, which was a model: `testers/recovery/open_dataset_gives_other_days_after_recover.py`. 0.5.0 has it too.

**How it showed.** `upwell recover` took January 5 away, and a model appended January 11. A dataset from before gave that as January 5.

**Cause.** A dataset looks at its labels again only when an array's count of restarts differs. A recovery takes steps away as a revert does, but left the count alone.

**Fix.** `BeginEra` gives each array a new shape version and a count from the era's own range. Adding one would not do, since the lost log may have done the same.
An array that was deleted at the recovery point gets such a count when a revert brings it back. To refuse all old clients would also have worked, but would end jobs that can rightly go on.

**Cost.** After a recovery, a dataset with a label that is too large to keep and has no steps must be opened again, since nothing shows that the label is the same.

**Test.** `test_an_open_dataset_gives_no_other_days_for_those_that_a_recovery_has_undone`.
