# Writes expired although they were getting on

**Found by** a run of the first user's step on 64 machines, and by testers, which were models (`record/fresh_tickets_are_called_stale_after_an_idle_minute`, `record/all_ranks_go_alone_in_the_step_after_a_failover`).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A write that took longer than `write_window` sent everything again. A collective one failed on every rank after three tries. | Nothing but `hold_parts` kept the horizon back. | Every write that lasts sends holds, with its `began`. |
| A committer that had registered after a write began made it start again. | The write's `began` also served as the date of its request, and an election bars older requests. | Each request has its own date. If only that is too old, the writer asks again with the same id and pieces. |
| Ranks timed out while a slow rank was still sending. | Only a finished part counted as progress. | The slow rank's holds tell the committer, which tells the others. |
| Fresh tickets were called stale, and combined ranks all went alone. | A map that had lain unread between two calls passed for recent. The tickets were then blamed for the commit's own `began`. | A position is as old as its question. Tickets are stale only by their own positions. A combiner turns away only the write that has expired. |

A rank's part that is held can be given up for its room, like a held ticket. That rank now queues and sends it again, and the others wait.

**Cost.** A write that takes over 7.5 s, with the usual settings, sends one small request in each such period. The log is trimmed that much later, and a dead writer's pieces stay for as long as an older write lives, unless others need their room. After an election the horizon stands still for half a window.

**What is left.** A write that is older than `write_window` still expires once 200,000 other records have followed it, when the log is half full, or after six hours. Nodes must remember every verdict since the horizon, so these limits bound their memory. A combined part that waits for 15 s is still sent once more, by its own rank.

**Tests.** `tests/scenarios/long_writes_test.cpp`. [The design](../holding-writes.md) says what safety needs.
