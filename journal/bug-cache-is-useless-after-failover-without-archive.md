# Open: cache is useless after failover without archive

**Found** on 0.3.0 by a tester, which was a model.

**How it shows, and why.** While the archive is away, a node's crash or restart makes cells unreadable that lie on the
survivors' disks.

A node finds a cached chunk, or learns that a partly written one has no base, only through the
shard's index. The index's pages are held in the owner's memory alone: not on its disk, and not
by the second node, which mirrors the blocks. So after a failover or restart both the disk cache
and writes that were acknowledged a moment ago cannot be read until the archive is back. The
control leaves the nodes running, and empties their memory with `evict`.

**Fix.** None has been tried yet.

**Test.** `tests/known_bugs/disks/cache_is_useless_after_failover_without_archive.py`, expected to fail.
