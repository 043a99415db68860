# A committer that was paused committed a write after its window

**Found** by a tester, which was a model. Its script was lost, so the bug was reproduced in the simulator only.

**How it showed.** A committer had a request, or had already judged it, when the cluster was paused or etcd went away. More than a
`write_window` later the write committed, although its writer might have read meanwhile that it had not.

**Cause.** The write horizon moves only by a record that the committer logs once a period. Three things got ahead of that record: a
request that waited in the committer's socket, a batch that was sent to etcd again and again, and a batch that was held up on its way.

**Fix.** The appender asks the clock for the write horizon whenever it sends a batch. It leaves a late change out, and replaces a batch
that has become late by an empty one. For a batch that has left already, a barrier that finds the log standing still for a window first
fills the next number with an empty batch. The first position that is noted after a gap now counts as old too, and a node notes one as it
starts.

**Tried.** Putting the horizon's record at the head of the queue needs two records and a second path into the log. Answering "not now" until
the record comes is simpler. The first tests stopped the clocks of all nodes, after which no node can know that time has passed.

**Left.** The window also ended a little late, which [has its own entry](write-window-ends-late.md). A request
that is delayed for most of a window, and whose batch is then held up inside etcd for less than one, [could land up to that much late](twice-delayed-commit.md). The checks by
the clock need level 4.

**Cost.** If etcd answers reads but stores nothing for a whole window, reads fail too, unless it says that it is full. After a stall of a window,
writes wait up to a second longer.

**Test.** `DelayedCommit.IsRefusedByACommitterThatWakesWithItInItsSocket`, `IsNotSentToTheLogAgainAfterTheWindow` and
`ThatIsHeldInsideTheLogStoreCannotLandAfterARead` in `tests/scenarios/write_window_test.cpp`.
