# Open: a climatology beside an ensemble's members counts as one of them

**Found** while [inner groups](bug-inner-group-joins-by-length.md) were being fixed.

**How it shows.** `wait` and `latest` on the group above stop at the climatology's last step, and `unpublish` on that group covers it.

**Cause.** The group above has no steps of its own to compare with, so every child that has the dimension is a member.

**Weighed.** Leaving out children with other dates would also leave out a lagged member, and a wait would then return too early.
Names do not tell either, since a member may be called `control`. No code was tried.

**Test.** `test_a_neighbour_with_other_dates_does_not_hold_up_an_ensemble` in `tests/python/test_inner_groups.py` is expected to fail.
