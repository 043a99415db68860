# After a restart, an append on an ensemble was refused in C and Fortran

**Found** by a tester, which was a model.

**How it showed.** The commit failed with "would be labelled with the fill value", even for the step's old time.

**Cause.** A member got the time only if it had none at that step, and a withdrawn time counted as one.

**Fix.** A withdrawn time counts only once it has been written again.

**Test.** `test_a_restarted_ensemble_gives_each_member_the_time`.
