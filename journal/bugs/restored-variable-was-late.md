# A variable that was restored to its own place became late

**Found** by a tester, which was a model: `testers/recovery/restored_variable_is_no_longer_awaited.py`. 0.5.0 has it too.

**How it showed.** After a mistaken delete and a restore, the run no longer waited for the variable. Its fill showed as published, the cycle finished without it, and yesterday's cycle expired.

**Cause.** A restore names its copy by a rename, at which the log took it for a newcomer.

**Fix.** A restore under the old name says so in the value of the copy's kept mark. From level 6 on, the log then leaves each array as late as it was, as a revert does.
Under another name it is still a newcomer, or a copy beside the original would stop the run for good. A field in the rename would be plainer, but the mark is already how the log knows a restore.

**What stays.** A cluster whose upgrade is unfinished has the old rule.

**Test.** `test_a_run_waits_for_a_restored_variable_only_in_its_own_place`.
