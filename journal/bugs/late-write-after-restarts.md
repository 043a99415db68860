# A delayed write committed after its window, if the committer was new

**Found** by a tester, which was a model (`late_write_after_restarts`). 0.3.0 had it too.

**How it showed.** An interrupted write waited in a paused node while the others were restarted one at a time. After the window its writer
read that it had not committed, and wrote newer cells. The node resumed, and the old write committed over them, in 7 of 8 runs.

**Cause.** Only a process's memory says when the log was at each position. A committer that had just started moved no horizon until it was
a window old. The same happened after an outage of the log, since nothing moves past a position at which the log stands still.

**Fix.** A committer counts as old whatever it cannot date. Its election moves the write horizon up to its own registration, as a rule of the
log. When the window passes a gap in its notes, the write horizon goes to the far side of the gap. A writer that still waits starts again
under a new id, and one that commits tickets asks again. The horizon itself moves as before, so no verdict is forgotten sooner.

Fetching the notes from a peer was not built: after a restart of all nodes, no peer has them.

**Left.** A cluster whose level rises to 4 gets the rule at its next election.

**Cost.** A write that is under way while the node that becomes committer restarts sends its cells again. A client of 0.3.0 cannot
tell that it may, so at level 4 its plain write then ends with `OutcomeUnknown` if it has also lost a call.

**A bug of the fix.** A second tester, also a model, found that this failed a rank of 0.3.0 that waited for a slower one through a rolling
restart (`old_rank_fails_in_rolling_restart`). Exempting old ranks would give them the lost write back. So the committer asks such a rank to
repeat its request, which a delayed message cannot do, though two delayed copies would pass for that. New ranks say when they asked, and are never revived, since they may have started again.

**Test.** `tests/scenarios/write_window_test.cpp`. The script passed 3 of 3.
