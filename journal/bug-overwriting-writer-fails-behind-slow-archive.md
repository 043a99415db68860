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

**Test.** `BulkLoad.ThatOverwritesARingSlowsWithoutStopping`.
