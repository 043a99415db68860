# A user could not restore into its own group

**Found** on 0.3.0 by a tester, which was a model (`guards/user_cannot_restore_into_own_group`).

**How it showed.** `upwell restore` by a user with `--write scratch/ana` was refused, naming a group that nobody could have granted.

**Cause.** The copy was built at the top of the cluster.

**Fix.** It is built in `.staging`, under a name that has its target's rights, as imports are.

**Test.** `test_a_user_restores_into_its_own_group_and_no_other`.
