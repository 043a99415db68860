# Ranks that kept running beside a restart

**Found by** a tester, which was a model, in [testers/core](../testers/core.md). 0.5.0 has both.

1. A rank's part for hour 12 waited for a slow rank. Meanwhile the run restarted, and published hour 9 in that step. The collective write then overwrote it. Tickets are refused in this case.
2. A model that rolled back to before its window, without exiting, got `Dropped` for each expired step, however often it tried.

**Cause.** A ticket asks about its arrays when it is made. A rank's part does not, since thousands of ranks would ask at every step. So it had no condition on withdrawals, and never learned that steps had expired.

**Options.**

- Give ranks the tickets' condition. That costs a question for each rank, array and step. It would also refuse an ordinary program, in which rank 0 calls `unpublish` while the others have handed over their first parts.
- Count from the part's `began`. A client's position may lag, so a restart from before the part would count against it.
- The committer notes its position when the first part comes. It forgets a rank every 10 s, so the ranks carry that position from try to try. This was chosen.

**Fix.** `node/committer/rank_steps.cpp` refuses a write to a step that was withdrawn since that position and is published again. A step that was only withdrawn, or reverted, takes the write, as it would from one process that wrote just then. A part with dropped steps is turned away before it joins the others, so its rank can look again and leave them out. Arrays that never restarted cost one lookup for each box.

**Tests.** `WaitingRank.SparesAStepThatWasPublishedAgain` and `test_ranks_and_restarts.py`.
