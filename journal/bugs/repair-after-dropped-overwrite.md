# A repair could not prove sound chunks after a snapshot, an overwrite and a drop

**Found** in the work on 0.4.0 by a tester, which was a model (`repair_fails_after_snapshot_overwrite_drop`).

**How it showed.** After both copies of an index page were lost, `repair` left a whole bucket of steps unreadable, and asked for
packs that were never lost.

**Cause.** The root had freed the dropped overwrite and kept the snapshot's image, but the overwrite was still in a pack. The proof
took every image of a chunk that any snapshot sees to be in the root, so its sum never matched.

**Fix.** If that proof fails, a second one treats each image that no view needs as it treats a dropped step: the root may have had it
or not, and the census decides.

**Cost.** A bucket that cannot be proved is tried twice.

**Test.** `LostCells.ARepairDoesWithoutAnOverwriteThatWasDroppedAfterASnapshot`.
