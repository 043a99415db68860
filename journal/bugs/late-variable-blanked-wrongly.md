# A late variable showed fill for new cells, and was served with old ones

**Found** before 0.4.0 by a tester, which was a model (`recomputed-late-variable-exports-as-fill` and
`serve-shows-withdrawn-late-variable`).

**How it showed.** A model did two steps again by index. `upwell serve` gave a diagnostic's old cells beside the new run's. Once the
diagnostic had been computed again, exports and `published=True` showed fill for it.

**Cause.** Each reader had its own rule for the steps that only a late variable has withdrawn. Two blanked them all, and the server none.

**Fix.** All three use `stale_steps`: those that are withdrawn and have not been written since, as in the log's rule for publishing.

**Cost.** None.

**Test.** `test_a_late_variable_that_is_written_again_shows` in `tests/python/reruns/test_open_datasets.py`, and
`test_a_late_variable_is_served_without_its_withdrawn_cells` in `tests/python/serving/test_open_clients.py`.
