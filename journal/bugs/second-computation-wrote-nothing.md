# On dask.distributed, a second computation of a write succeeded and wrote nothing

**Found by** a tester, which was a model: `delayed_write_is_skipped_in_silence`.

**How it showed.** The `Delayed` of `to_upwell(compute=False)` was computed, its source was corrected, and it was computed again. Readers still got the first cells.

**Cause.** The scheduler remembered "done" once for each `Delayed`, so a user's new computation passed for dask's rerun of a task. The tasks of all its computations also
had the same keys, so a future that was still held answered for the next.

**Fix.** Each computation has keys of its own, and the outcome is remembered under the key of the task that commits. A rerun keeps that key. A replacement that has got its
name is overwritten by the next computation, like a frame. Before, on dask's threads, that one changed the cells and then raised.

**Cost.** A write that is submitted twice at once is now made twice, as on dask's threads. If it goes through a hidden copy, the first to end makes the other raise.

**Test.** `test_each_computation_of_a_write_writes` in `tests/python/test_planned_writes.py`. The test of reruns had used a second computation to stand for one, and so pinned
the bug. It now makes the scheduler lose the result.
