# A negative bound freed the steps that were to be kept

**Found** in 0.3.0 by a tester, which was a model (`admitted/drop_negative_stop_frees_steps_to_keep`).

**How it showed.** `drop(time=slice(0, n - 12))` freed 8 of 10 steps.

**Cause.** Python's `drop` counted negative bounds from the end, although it refused them in a range.

**Fix.** It refuses every negative step or bound, and points to `retain`.

**Cost.** A program that meant `slice(None, -2)` must work the index out. Two tests of `test_dropping.py` did, and now give
the same bound as 8.

**Test.** `test_a_drop_refuses_bounds_that_count_from_the_end` in `tests/python/datasets/test_planned_writes.py`.
