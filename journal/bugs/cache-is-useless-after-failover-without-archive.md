# The cache was useless after a failover without the archive

**Found** on 0.3.0 by a tester, which was a model (`disks/cache_is_useless_after_failover_without_archive`).

**How it showed.** While the archive was away, a node's crash or restart made cells unreadable that lay on the survivors' disks, and
also partial writes that had just been acknowledged.

**Cause.** A node finds a cached chunk, or learns that a partly written one has no base, only through the shard's index. The index's
pages were in the owner's memory alone.

**Fix.** Pages that are written or read also go to the disk cache, under keys of no array (`PageCopies`). So they last through a restart,
and the second node mirrors them like any block. A copy is read only if the archive fails, or has not answered in 250 ms. Reading it
first would hide a page that the archive has lost. Copies that the newest root does not need are dropped, and `evict` leaves the others.

**Cost.** A few small writes to each of two disks for each new root. Beyond a 32nd of the cache, the oldest leaves are evicted first,
and their chunks then need the archive as before. The second node has a new root's pages a second or two after the owner.

**Test.** `CachedCells.*` in `tests/scenarios/archive_hangs_test.cpp`.
