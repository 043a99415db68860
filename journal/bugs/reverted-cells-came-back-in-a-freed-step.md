# Cells that a revert had taken came back in a freed step

**Found** by a tester, which was a model.

**How it showed.** A rerun widened its run and wrote a step that a window had freed. That was reverted. A second rerun wrote the step and widened the run again, and the new columns had the first one's cells.

**Cause.** A revert clears nothing in steps that are dropped, and a step that came back was cleared only within the present shape.

**Fix.** From level 8 on it is cleared over the widest shape that the array has had.

**Test.** `test_a_freed_step_comes_back_without_the_cells_that_a_revert_took`.
