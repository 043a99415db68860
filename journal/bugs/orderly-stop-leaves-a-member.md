# After all nodes were stopped at once, one dead machine could keep the others down

**Found** in the unreleased 0.4.0 by a tester, which was a model (`orderly-stop-then-one-dead-machine`).

**How it showed.** All three nodes got SIGTERM and exited cleanly. Two were started again, and waited for the third, in 1 of 17 idle stops.

**Cause.** A node tried once to log its departure, and could lose the race with another that was leaving. It then stayed the only member. A start
waits for a machine that was left alone, since it may have acknowledged edits that no other has noted.

**Fix.** It tries until it is no member, for as long as it waited before.

**Left.** The wait remains if the last node to go down crashes and stays dead. docs/recovery.md has the way out.

**Test.** `OldLog.IsNotFearedIfOneMachineStaysAwayAfterAllWereStoppedAtOnce`. The script passed its 30 stops.
