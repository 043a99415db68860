# With two machines, one dead disk made every snapshot and edit hang

**Found** in the unreleased 0.4.0 by a tester, which was a model (`dead-disk-of-two-hangs-snapshots-and-edits`).

**How it showed.** One node's disk died or hung. Reads went on, but snapshots, exports and deletes ended in `OutcomeUnknown` until somebody
stopped that node.

**Cause.** A commit waits for a bookmark on a second machine while any member is there. A node with a failed disk stays a member if nobody
can take its place, and can note nothing.

**Fix.** A node whose bookmark has not been saved for 5 s of trying says so when it is asked. For that batch it then counts as a machine that is down.

**Cost.** Such an edit is noted on one machine only, as it is while the other is down.

**Test.** `TwoMachines.TakeEditsWhileOneDiskIsDeadOrHung`.
