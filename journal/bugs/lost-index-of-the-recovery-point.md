# A repaired index left a full archive jammed

**Found** by a tester, which was a model: `testers/undo-room/repaired_index_leaves_a_full_archive_jammed.py`.

**How it showed.** Both copies of a shard's index pages were lost while writes waited for room. `repair` succeeded and all history gave way, but `flush` and `backup --no-flush` kept failing.

**The cause.** `repair` rebuilds the root that the log names, and counts on the next recovery point to take it up. A full archive has no next point.
The old one still named the lost pages, so the collector could not tell what it needed, and rightly deleted nothing.

**The fix.** When the committer stores the point again in a full archive, it rebuilds a lost index from the packs, by the point's own views and census.
It takes the result only if the census proves all of it. Otherwise, and for a shard with remnants of lost writes, the shard stays as it is, and nothing of it is freed.

Giving the point the log's rebuilt root would be simpler, but that root may have later writes, and lack an array that was replaced since.
At first the rebuild passed over all packs that are newer than the point's root, but the point may have [followed its images](history-in-shared-packs.md) into some.
It passes over those that hold later images, and those that their owner may be discarding.

**Cost.** The shard's packs are read a second time, on the committer, which stores no other point meanwhile.

**Tests.** `Room.IsFreedAfterTheRecoveryPointHasLostAnIndex` and `SharedPacks.LeaveARecoveryPointWhoseIndexCanBeRebuilt`.
