# A cancelled `write_async` went on reading the caller's buffer

**Found** in the unreleased 0.4.0 by a tester, which was a model (testing asyncio).

**How it showed.** After `wait_for` timed out, the caller refilled its buffer, and the store committed a mixture. `read_async` went on filling `out`.

**Cause.** Cancelling `asyncio.to_thread` neither stops the thread nor waits for it.

**Fix.** `_interrupts.in_thread` interrupts the call as Ctrl-C does, and waits for its end.

**Cost.** A cancel takes as long as the call needs to notice it.

**Test.** `tests/python/arrays/test_async.py`.
