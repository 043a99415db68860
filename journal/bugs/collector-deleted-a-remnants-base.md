# The collector deleted live cells when one empty object was out of sight

**Found** on 0.7.0 by a tester, which was a model (`archive/missing_hold_lets_the_collector_delete_live_cells`, `archive/passing_errors_keep_deleted_cells_for_good`).

**How it showed.** Chunks were corrected while their packs failed, so write-back archived remnants. One listing then lacked the hold, and the packs with the chunks' other cells were deleted. Holds also never ended, so a purged array kept its room.

**Cause.** Only the hold protected a remnant's base, although the log lists every base.

**Fix.** `RootsToKeep` gives each root the revisions that the state's list of losses names. The collector, backups and their pruning all take their roots from it. From level 8 a remnant stores no hold, so its base goes once it is mended.
The entry of a deleted array stays until the recovery point that may need it is logged.

**Cost.** Holds from earlier releases stay until their shard is empty. Once `upwell lost` lists nothing, they may be deleted by hand.

**Test.** `LostCells.ABaseIsKeptWhateverTheListingsLackAndGoesOnceItsChunkIsMended`. The first script expects exactly one hold, and so stops with an error now. A copy that hides whatever holds there are passes.
