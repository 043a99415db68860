# A rerun published too few of a nest's steps, or too many

**Found** by a tester, which was a model, in [the fix for reruns](rerun-with-new-units-taken-for-old-times.md).

**How it showed.** After new units, `publish` skipped a member's first step, showed a daily member's old step, or was refused although the times were stored.

**Cause.** The rule for nests took all redated steps to have no time, while they still counted in the lengths.

**Fix.** That is undone, except for the leading steps that have been freed, which caused the earlier bug. The others go by their counts, as after any restart.

**Tests.** The three that call `begin_rerun` in `tests/python/steps/test_nests.py`.
