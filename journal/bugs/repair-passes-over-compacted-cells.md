# After a recovery by 0.5.0, `repair` passed over compacted cells

**Found** by a tester, which was a model: `testers/step-fixes/repair_passes_over_cells_from_before_an_old_recovery.py`. [An earlier fix](repair-after-recover-loses-cells.md) had caused it.

**How it showed.** Cells from before the recovery were compacted into a new pack, and the index was then lost. `repair` gave them as lost, with every pack sound.

**Cause.** 0.5.0 does not note which versions it undid. The guess was all after the newest in the packs before its hold, but those packs had been collected.

**Fix.** The guess takes the newest version from before the recovery in any pack outside the hold. No root names an undone image, so none is ever moved out.

**Not taken.** Trying unproved buckets again without the guess fails where a bucket has both compacted and undone images.

**Cost.** Such a rebuild reads the listings of all the shard's packs once more for each old recovery.

**Test.** The tester's script, which needs a built 0.5.0. `UndoneWrites.AreToldFromCompactedCellsAfterARecoveryByRelease05` tells a like story, but passed before the fix too.
