# The index -1 missed the step that tickets added

**Found** in 0.3.0 by a tester, which was a model (`protocol/last_step_after_tickets_overwrites_older_step`).

**How it showed.** In a transaction with tickets that added a step, a write to `-1` replaced a cell of the step before it.

**Cause.** Indices were resolved against the shape without the tickets' resizes, although those come first.

**Fix.** Python's draft and the client's check of boxes both take the tickets' resizes into account, wherever in the block
the tickets are added. A labelled resize still names the step that the tickets have made room for, as the manual shows.

**Cost.** Tickets are parsed up to twice more.

**Test.** `test_indices_see_the_resizes_of_tickets` in `tests/python/datasets/test_planned_writes.py`.
