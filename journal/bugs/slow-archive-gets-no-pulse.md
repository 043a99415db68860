# An archive with several seconds of latency got no pulse, and so no flush

**Found** by a tester, which was a model, as "a slow archive is taken for hung objects". Its script was lost.

**How it showed.** After a restart with `archive_latency` at 5 s or 8 s, `flush` had not ended in 200 s. Write-back failed with "the committer
stores no pulse in the archive". At 3 s it ended.

**Cause.** A new committer's first pulse also [checks the archive's place](half-made-copy-adopted.md), which took eight requests in a row.
Each pulse was cancelled after 30 s, and the next began that check again. Later pulses, and the uploads that wait for one, had the same fixed limit.

**A wrong guess.** The title pointed at `HungReads`. But it compares a read with looks at the same archive, and in the simulator it took no object for hung at
3 to 12 s a request. Where only reads of data are slow, a node's first ones do fail once, until it has learned their latency. `HungReads` is unchanged.

**Fix.** The check goes on when its pulse is cancelled. Both limits are now 16 round trips, and at least 30 s. The same flushes end in 100 s and 168 s.

**Cost.** None. A single request must still end within 30 s.

**Test.** `SlowArchive.*` in `tests/scenarios/archive_hangs_test.cpp`. `TakesPatches` failed at 5, 8 and 12 s.
