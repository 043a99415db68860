# A cycle that had only its grid deleted one whose variables were ordered by latitude

**Found** by a tester, which was a model.

**How it showed.** Under `retain_cycles(1)`, storing the next day's land mask deleted the last forecast.

**Cause.** Only variables that are ordered by time dated a cycle. One without any looked as if it had never begun, so anything could replace it.

**Fix.** Where there are none, the variables that have the dimension count, and have begun once they have published a row.

**Test.** `test_a_grid_alone_does_not_replace_a_cycle_that_is_ordered_by_rows` in `tests/python/steps/test_inner_groups.py`.
