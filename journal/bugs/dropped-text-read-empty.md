# A dropped first cell of text read as empty

**Found** in 0.3.0 by a tester, which was a model (`drop_first_text_cell_reads_empty`). Through xarray, the other dropped cells raised `Dropped`.

**Cause.** xarray looks at the first cell of any text in order to open it, so that cell was let pass, also when a user asked for it.

**Fix.** `is_probe` tells xarray's own look from a user's by the caller. It costs a walk up the stack for that one cell.

**Test.** `test_a_dropped_first_cell_of_text_is_refused_like_any_other` in `tests/python/steps/test_steps.py`.
