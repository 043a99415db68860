# A probe could stay in the archive for good

**Found** in the unreleased 0.4.0 by the simulator, in one of 500 fresh seeds.

**How it showed.** After everything was removed, the archive still had an object of one byte in the first shard's folder.

**Cause.** A node's trial of the archive stores a probe there, and a fault can keep it from removing it. Listings remove such leftovers, but only a
collection lists that folder, and a shard that has never held cells has none.

**Fix.** The first shard's owner lists the folder even then, at ever longer intervals.

**Test.** `TrialOfTheArchive.LeavesNoProbeInAShardThatHasNeverHeldCells`.
