# Two of five members of etcd never rejoined

**Found** in the work on 0.4.0 by a tester, which was a model (`etcd_two_of_five_never_rejoin`).

**How it showed.** Two members with empty disks took turns to fail with "member count is unequal".

**Cause.** etcd takes one learner at a time, so the other was no member meanwhile. Yet the learner was told of all five.

**Fix.** A newcomer is told of just the members that etcd has now. It costs one call.

**Test.** `test_two_of_five_members_come_back_with_empty_disks_at_once`.
