# `array[-1]` raised `Dropped` in a rolling array

**Found** in 0.3.0 by a tester, which was a model (`core/newest_step_reads_as_dropped`).

**How it showed.** A follower of a window of one step got `Dropped` for about one read in five.

**Cause.** There were two. The quick path for plain indices passed on an error that came from its old shape. The general path
gave up following the shape after three tries.

**Fix.** The quick path falls back on the general one. If that meets `Dropped` while the array has moved, it reads once more
from a snapshot.

The first attempt only retried the general path up to 200 times. The script still failed, which was wrongly put down to the
retries, until the quick path was found.

**Cost.** A read of a step that really was dropped may take a snapshot before it fails.

**Test.** The first two of `tests/python/windows/test_moving_window.py`.
