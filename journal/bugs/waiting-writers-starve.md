# Tickets went stale while `flush_time` held their commits back

**Found** by a tester, which was a model (`operator-FAILS-flush-time-starves-compressible-writes`), after 646ed8e9.

**How it showed.** With a Slurm job's `flush_time`, 240 writers committed bands of constant cells at 10 commits/s. Some 64 commits failed
with "a ticket is stale" after 60 s, and one plain write waited 85 s.

**Cause.** Such cells leave the budget under one chunk, so each checkpoint lets one commit through. Writers wait by asking again, in no
order, so the same ones could lose every round. Their tickets aged meanwhile, although it was the cluster that made them wait.

**Fix.** While the committer holds a commit of tickets back for the archive, it holds their parts too, as `hold_parts` does and within the same
bounds. `WriterQueue` lets a writer pass only if nobody who is still asking has waited over a second longer. The tester's script now ends with
no failure, at 8 commits/s and with a longest wait of 35 s, on a loaded machine.

Rejected: a budget of at least a few chunks for each node. A few stored kilobytes say nothing about the archive's pace, so noise could then
spend more than a slow archive takes in `flush_time`. The budget is unchanged.

**Cost.** Room may stay unused until the oldest writer asks again. With random cells, the script made 107 and 19 commits/s before, and 91, 29 and 24 after, at
a load of 60 to 80 on 32 cores. That is too noisy to show a difference or to rule one out. Abandoned parts are freed later while tickets wait.

**What is left.** Cells that compress very well still get one commit for each checkpoint. That is slow, but nothing fails.

**Test.** `tests/cluster/test_waiting_writers.py`, which failed with a stale ticket before the fix. `tests/unit/node/writer_queue_test.cpp`
checks the order, in the new class alone.
