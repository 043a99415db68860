# An overwriting writer failed behind a slow archive

**Found** on 0.3.0 by a tester, which was a model (`admitted/overwriting_writer_fails_behind_slow_archive`).

**How it showed.** A writer that went round a ring of steps, faster than the archive, stopped for 30 s and failed, although the archive
took data all the time.

**Cause.** A slice of write-back ends only where few of its chunks are written again later. A ring has no such place, so no room came
free until the whole checkpoint ended.

**Fix.** While writers wait for room, a slice that would take over 8 s is cut short, if that at least halves it. One that is already
under way is given up. A shard's second node may fill before its owner, so the heartbeats tell all nodes that writers wait.

**Cost.** While writers wait, the archive gets overwritten versions too, so a flush takes longer. If every commit touches nearly all of
the dirty chunks, no cut helps, and the wait is still one upload of them all.

**A bug of the fix.** CI found a wait of 16.6 s. A first pack had the archive to itself, so the rate seemed three times as high, and a
long slice was taken for a short one and never looked at again. Now every slice that could end early is judged each second, by the newest
rate, and given up if more than 8 s of it are left.

**Test.** `BulkLoad.ThatOverwritesARingSlowsWithoutStopping`.
