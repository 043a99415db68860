# Open: a climatology beside an ensemble's members counts as one of them

**Found** while [inner groups](inner-group-joins-by-length.md) were being fixed.

**How it shows.** `wait` and `latest` on the group above stop at the climatology's last step, and `unpublish` on that group covers it.

**Cause.** The group above has no steps of its own to compare with, so every child that has the dimension is a member.

**Weighed.** Leaving out children with other dates would also leave out a lagged member, and a wait would then return too early.
Names do not tell either, since a member may be called `control`.

**Tried.** `GroupSteps::Deciding` left out a child that had no namesake and counted time from another date than children that had one, such as `m0` and `m1`.
The test below then passed. But beside a control run that had started six hours earlier and written four steps, `latest` gave step 4, which that run had not written.
That is a wrong answer in place of a timeout, so it was undone. `test_an_ensemble_waits_for_a_lagged_control_run_that_has_other_dates` now guards that case.

**Why no rule can tell.** Take `m0` and `m1` with five steps, and a third child with four steps and other dates. If it is a climatology, `latest` should give
step 4. If it is a lagged control run that has yet to write its fifth step, `latest` must give step 3, since the manual promises to wait for the slowest member.
Both programs make the same calls, and differ at most in the child's name. The interval between dates does not help: a seasonal ensemble is as monthly as
its climatology, and a control run may write more often than its members. A window may guess, because in doubt it keeps both. A wait has no safe side
but to wait: a wrong guess would hand out a step that a member has not written, where today it only times out.

So the program has to say which it means, by storing the climatology inside a member or outside the group that is waited on.

**Test.** `test_a_neighbour_with_other_dates_does_not_hold_up_an_ensemble` in `tests/python/steps/test_inner_groups.py` was expected to fail. [Declaring the members](../declared-datasets.md) has fixed it.
