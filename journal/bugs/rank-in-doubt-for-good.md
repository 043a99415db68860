# A lost call failed a collective write that waited for a slow rank

**Found** in the work on 0.4.0 by a tester, which was a model (`failover_fails_wait_for_slow_rank`).

**How it showed.** The committer was killed while one rank waited. When the window had passed, that rank got
`OutcomeUnknown`, and the write failed on all.

**Cause.** A rank never used the answers that prove a request to have expired, so one lost call left it in doubt for good.

**Fix.** A rank's part is logged under its own id, so it now uses them like any writer. The committer answers waiting ranks
at least four times in a window, so that the answers leave no gap.

**Cost.** None with the default window.

**Test.** `AwayFromCommitter.ARankWaitsPastTheWindowThoughItsCallWasLost`.
