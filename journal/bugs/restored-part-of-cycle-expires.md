# A variable that was restored into an expired cycle was deleted again

**Found** in the unreleased 0.4.0 by a tester, which was a model (testing backups).

**How it showed.** `restore` said that nothing would expire it. The next cycle's first step deleted it, with a later correction.

**Cause.** The mark of a restore was looked for only on the group's own children.

**Fix.** A mark anywhere in a cycle keeps it, and `retain_cycles` erases them all.

**Cost.** None that was measured.

**Test.** `test_a_variable_that_is_restored_into_an_expired_cycle_stays`.
