# A restart's fill erased a step that another client had just published

**Found** by a tester, which was a model (`relabel_erases_published_step`).

**How it showed.** A resize gave a withdrawn step another time while a second client wrote and published one variable there. Both
succeeded, and the published cells were fill.

**Cause.** The commits that empty the step were guarded only by the group's first variable.

**Fix.** Each is guarded by its own array too, and the label's by every variable.

**Left.** If the other client publishes after the old label was emptied, its cells stay, but the step has no time.

**Test.** `test_a_planned_restart_empties_nothing_that_is_published_meanwhile` in `tests/python/test_parts_and_labels.py`.
