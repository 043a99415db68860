# A rebuild lost cells after a dropped step came back as fill

**Found** on 0.7.0 by a tester, which was a model (`repair_after_a_restart_loses_other_arrays`).

**How it showed.** A model restarted from steps that a window had dropped, and left a chunk as fill. After the index was lost, `repair` could not prove one bucket of it, though no pack was missing. Chunks of every array in the shard gave `DataLoss`.

**Cause.** Fill gets a tombstone only if the index has older cells of the chunk. The drop had freed that row, but its block stayed in a pack that others kept. The rebuild took it for the newest image.

**Fix.** In an array that was reverted, or whose dropped steps have come back, every image of fill gets a tombstone.

**Cost.** Some bytes for each such chunk. Images that an earlier release has archived keep the flaw until they are written again.

**Test.** `SizedArchive.IsRebuiltWholeThoughAFreedStepHasComeBackAsFill`.
