# A stopped job held up every large write

**Found** in the unreleased 0.4.0 by a tester, which was a model (`stopped_job_blocks_large_writes`).

**How it showed.** Beside a job that was suspended while it wrote, a write of 32 MiB took 13 s with 64 ranks, and 49 s with 200.

**Cause.** Every turn in a node's queue was granted in the end, and then held half of the credit for a second, though its sender had stopped asking.

**Fix.** That second counts from when the sender was last told to ask again, so such turns lapse at once. A node holds a call for 2 s at
most, so a job of any size is out of the way 3 s after it stops. Beside 128 stopped ranks, the script's write took 0.1 s.

**Cost.** A sender that takes over a second to ask again, and whose turn comes meanwhile, goes to the back of the queue.

**Test.** `tests/scenarios/grants_test.cpp`, in which the wait was 100 s.
