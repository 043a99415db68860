# Calls committed, and then failed as if nothing had changed

**Found** in 0.3.0 by a tester, which was a model (`core/failed_replace_has_destroyed_the_dataset` and
`core/failed_snapshot_call_leaves_snapshot`).

**How it showed.** `to_upwell(mode="w", compute=False)` and `Array.snapshot(name)` raised `Unavailable` after their commits.

**Cause.** Both asked the cluster something more, and passed its error on.

**Fix.** The frame's `Delayed` is returned whatever the answer. A named snapshot, a replaced group's handle and the wait of
`add_layout` give `OutcomeUnknown`. `mode="a"` checks its size before it adds anything.

**Cost.** None.

**Test.** The last two of `tests/python/datasets/test_planned_writes.py`.
