# A restart's fill erased a step that another client had just published

**Found** by a tester, which was a model (`relabel_erases_published_step`).

**How it showed.** A resize gave a withdrawn step another time while a second client wrote and published one variable there. Both
succeeded, and the published cells were fill.

**Cause.** The commits that empty the step were guarded only by the group's first variable.

**Fix.** Each is guarded by its own array too, and the label's by every variable. That first fix left two holes, which a review found. A publish
that came after the emptying showed a step with no time and no cells. And a variable that had joined after the restart was still erased, since
publishing a step that it never withdrew moves no guard.

So the commit that empties a label also marks that step as unlabelled in every array that the append will take. It is refused if one of them has
published the step, and until an append or a resize takes the step, the log refuses to publish it.

**Rejected.** Emptying in the append's own commit cannot serve large steps, or ranks that write the same step. Letting `unpublish` clear the mark
would let a second model publish the step with no time.

**Cost.** After an append that failed halfway, or a ticket that was never committed, that step needs an append or a resize before it can be published.

**Tests.** `test_a_planned_restart_empties_nothing_that_is_published_meanwhile` and the two after it in `tests/python/writers/test_parts_and_labels.py`.
