# A collective write hung in a forked child

**Found** in 0.3.0 by a tester, which was a model (`protocol/collective_hangs_after_fork`).

**How it showed.** The part was never sent, and `wait` ignored the timeout.

**Cause.** The handle's one thread does not exist in a child.

**Fix.** The handle starts a thread in each process that uses it, and leaves the parent's pending write to the parent.

**Cost.** None.

**Test.** The last of `tests/python/arrays/test_inherited.py`.
