# A strided write marked the steps that it skipped

**Found** in the unreleased 0.4.0 by a model that read the code, and reproduced by the test.

**How it showed.** After `ice[0:4:3] = 1`, publishing the group's step 2 published it for the late variable, which had nothing there. After a
restart, a diagnostic kept its old cells in a step that such a write had skipped.

**Cause.** The log noted everything from the write's first step to its last.

**Fix.** It notes the steps one by one. A limit on that was [a bug too](scattered-steps-forgotten.md).

**Test.** `test_a_strided_write_counts_only_for_its_own_steps` in `tests/python/windows/test_joining.py`.
