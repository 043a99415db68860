# A cycle that had only its coordinates deleted the last one

**Found** before 0.4.0 by a tester, which was a model.

**How it showed.** Under `retain_cycles(1)`, storing the next day's `time` and `forecast_period` deleted the last forecast.

**Cause.** Only coordinates that hold dates were left out when a cycle was judged to have begun. A lead time counted as a variable.

**Fix.** No coordinate begins a cycle.

**Cost.** Cycles that consist of coordinates alone do not expire by themselves.

**Test.** `test_coordinates_alone_do_not_replace_a_cycle` in `tests/python/steps/test_inner_groups.py`, which failed before.
