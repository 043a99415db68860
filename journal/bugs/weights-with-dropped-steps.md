# A weighted reduction failed once any weight had been dropped

**Found** in 0.3.0 by a tester, which was a model (`core/weighted_reduction_fails_after_any_drop`).

**How it showed.** In a rolling dataset, the weighted mean of a kept step raised `Dropped`.

**Cause.** Stored weights were read whole.

**Fix.** Only their kept steps are read, and `Dropped` is raised if the selection has one of the others.

**Cost.** One more question to the cluster.

**Test.** The last of `tests/python/windows/test_moving_window.py`.
