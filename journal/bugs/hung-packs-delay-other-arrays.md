# Forty hung packs of one array delayed a read of another by 17 s

**Found** by a tester, which was a model.

**Cause.** A pack [counts as hung](hung-object-stops-the-archive.md) after some four seconds, and keeps its turn at the archive until then. A narrow window met the packs a few at a time, and the other array's read queued behind them all.

**Fix.** Once the window has given no turn for about a second, a read of another array than the one that stalls it gets a lane of four loads. See `LoadScheduler::PastStalls`. In the simulator the delay fell from 18.6 s to 0.3 s.

| Failed or rejected | Why |
| --- | --- |
| Open the window while loads hang | It would fill with more of the same array's, and each keeps threads. Not built. |
| Refuse the lane to whichever array had the last turn | That may be the sound one, and prefetches take turns too. The read still took 7 s. |

**Cost.** One more task for each cold load. Reads of sound packs of the same array still wait.

**Test.** `HungObject.DozensOfOneArrayDoNotHoldUpAnother`.
