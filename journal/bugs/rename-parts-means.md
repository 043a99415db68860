# Renaming a group of means parted it from its run

**Found** by reading, and then reproduced.

**How it showed.** A run's means have dates between its own, and share its steps. After they were renamed within the run, its `publish` and `unpublish` no longer covered them.

**Cause.** `PartMovedGroups` judged every renamed group by its dates, as if it had just arrived.

**Fix.** A group that stays below the same run is not judged again, unless it was hidden or the run has published nothing.
The first fix lacked that last condition, and a tester showed that a renamed climatology was then withdrawn with its run. So means with other dates that are renamed before the first publish are still parted, as the manual says.

**Test.** `test_means_that_are_renamed_within_their_run_stay_with_it` in `tests/python/steps/test_inner_groups.py`.
