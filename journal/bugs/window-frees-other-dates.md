# A window freed the steps of a group with other dates

**Found** in the unreleased 0.4.0 by a tester, which was a model (`window_frees_group_with_other_dates`).

**How it showed.** A climatology was stored in an ensemble that had a window. The members' next step freed 8 of its 12 months.

**Cause.** Only `retain` compared dates. The log gives a window to whatever joins with that dimension, and it cannot read dates.

**Fix.** The client compares the newcomer's first two dates with those of the longest member, before a commit that names a group under a
window or publishes its step 0 or 1. If they differ, the same commit gives the group a window of its own, which keeps all. That is in
`Cluster::Commit`, so every language has it. A refusal was rejected, since it would stop the model of a lagged member.

**Left.** Nothing is compared for a client of 0.3.0, for a user who may not read the other members, or if the first steps are published
only inside tickets. Series that part after their second step count as the same.

**Cost.** Such a commit asks for each group above, and under a window it lists the ensemble and reads up to four dates. It was not timed.

**Test.** `test_a_window_covers_only_groups_that_join_with_its_dates` in `tests/python/windows/test_joining.py`.
