# Corrected units made a later restart erase cells

**Found** by a tester, which was a model, in [the fix for reruns](rerun-with-new-units-taken-for-old-times.md).

**How it showed.** A run's units got " 00:00:00". Later, `unpublish(0)` and a resize with the same times emptied every step.

**Cause.** Any new text before an `unpublish(0)` began another run.

**Fix.** Units are compared by origin and length, so the log now judges by `Calendar`. New units before the `unpublish` begin another run only if a window has freed steps, since only then would appends be discarded.

**Since then.** [One model of steps](../one-model-of-steps.md) discards no append, so new units before the `unpublish` are always a correction.

**Test.** `test_a_restart_keeps_the_cells_of_steps_whose_units_were_corrected`.
