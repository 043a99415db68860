# A forked child ended its parent's snapshot

**Found** in 0.3.0 by a tester, which was a model (`protocol/forked_child_ends_parents_snapshot`).

**How it showed.** The child left a `with` block on an inherited handle, and the parent's reads raised `NotFound`.

**Cause.** Leaving the block did not look at the process.

**Fix.** Only the process that took the snapshot releases it.

**Cost.** None.

**Test.** The first of `tests/python/arrays/test_inherited.py`.
