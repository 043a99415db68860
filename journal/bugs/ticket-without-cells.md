# A ticket without cells committed any number of times

**Found** in 0.3.0 by a tester, which was a model (`core/ticket_without_cells_commits_again`).

**How it showed.** A second commit published a withdrawn step again, also long after the write window.

**Cause.** The id of such a part was cleared on purpose, and it had no `began`.

**Fix.** It keeps its id, and says when it began, like any other part.

**Cost.** A program that reused such a ticket gets `AlreadyExists`, as the manual always said. A ticket that 0.3.0 made has
no `began`, so it is only refused for a window after its commit.

**Test.** `test_a_ticket_without_cells_commits_once` in `tests/python/datasets/test_planned_writes.py`.
