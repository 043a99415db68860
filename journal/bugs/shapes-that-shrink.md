# Calls failed, or passed, after a revert

**Found** by testers, which were models, in 0.5.0.

**How it showed.** After a revert had shortened an array, `a[-1]`, `a[:6]`, streams and writes raised `OutOfRange` once in each client. A stream of `-1` raised `Dropped` when a window had
moved past the step that it had declared. And a part that was prepared before a revert committed, if its own array needed no change.

**Cause.** A box that fitted a cached shape was taken to fit for ever. The revert noted its withdrawal only in the arrays that it changed.

**Fix.** Reads, streams and writes plan again after `OutOfRange`, and raise it only if the shape is the one that they planned on. From level 6 on, a revert notes the withdrawal in every array that it covers.

**Cost.** A call that is truly out of range may make one more request.

**Tests.** `tests/python/undoing/test_shrinking.py`.
