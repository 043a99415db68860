# The restore of 0.3.0 made variables late

**Found** in the unreleased 0.4.0 by a tester, which was a model (`old_restore_makes_variables_late`).

**How it showed.** After 0.3.0's `upwell restore` into an upgraded cluster, `latest` and `published=True` waited for the first variable only.

**Cause.** That restore creates and publishes one array after another, so the log took all but the first for additions to a running forecast.

**Fix.** An array that is created in a restore's staging group is late only if its client says so. The log knows that group by its name,
which is all that 0.3.0 tells it. So an old restore of a new backup makes every variable count, as 0.3.0 would. It costs nothing.

**Test.** `test_the_restore_of_an_earlier_release_makes_no_variable_late` in `tests/python/windows/test_joining.py`, which makes the same edits.
