# Two calls took twice their timeout

**Found** in 0.3.0 by a tester, which was a model (`core/calls_outlive_their_timeout`).

**How it showed.** On a silent cluster, a collective write and a reduction with stored weights failed after 12 s with a
timeout of 6 s.

**Cause.** Each gave its clean-up a whole second timeout.

**Fix.** After a timeout, a rank tries only briefly to tell the others, and a reduction leaves its snapshot to be released in
the background.

**Cost.** None.

**Test.** `AwayFromCommitter.ARankThatHasTimedOutDoesNotWaitAsLongToGiveUp`, and the third of
`tests/python/windows/test_moving_window.py`.
