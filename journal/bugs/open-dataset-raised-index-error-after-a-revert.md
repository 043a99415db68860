# An open dataset raised IndexError for a step that a revert had taken

**Found** by a tester, which was a model.

**How it showed.** `isel(time=4)` raised a bare `IndexError`, where a slice raised `Dropped`.

**Cause.** The guard was asked only after a read had succeeded.

**Fix.** It is also asked when the index is out of range.

**Test.** `test_an_open_dataset_raises_dropped_for_a_step_that_a_revert_took`.
