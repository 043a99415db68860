# A pack that hung was not read through its parity

**Found** in the journal of 0.5.0, by a tester, which was a model.

**How it showed.** Reads of one pack's cells failed for as long as it hung, although the rest of its set answered.

**Cause.** That was a choice: the pack might be on tape with its whole set. But a wait for twelve objects is no worse for the reader than one for a single object.

**Fix.** Once `HungReads` has found that an object hangs, its blocks come from the parity. The pack is not stored again, since it is not damaged.

**Cost.** The first read still waits some five seconds. On tape, a read may recall the whole set.

**Test.** `Parity.GivesTheCellsWhicheverObjectHangsAndLeavesThatAsItIs`. The `HungObject` stories need reads that cannot be served, so their parity hangs too.
