# A run's publish skipped a member's step for good

**Found** by a tester, which was a model, in [the fixes for nests](index-missed-a-nests-period.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A slow member's first two steps stayed hidden. | A member with under two times passed for a later or coarser nest. | That guess is undone, so the publish raises `OutOfRange` again. |
| After a restart, the last mean but one stayed hidden. | Means that are one short go by time, and by index once the last comes. | The first publish by index takes along the mean that it owes by time. |

**Not taken.** Later publishes could take along a slow member's steps, but a run of two steps has none. Going by index for means that are one short would again publish ROMS's unwritten ones.

**Open.** A later or coarser nest looks like a slow member, so the run's `publish` is refused until the nest has stored a time that differs. Means that are one short at the first publish are each published a step late.

**Tests.** `test_a_publish_does_not_pass_over_a_slow_member` and `test_no_mean_is_skipped_for_having_been_one_short`. Both open cases have an expected failure in `tests/python/steps/test_nests.py`.
