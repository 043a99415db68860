# History gave way in an archive that was half empty

**Found** in the unreleased 0.6.0 by a tester, which was a model (`undo-room/history_gives_way_in_a_half_empty_archive`).

**How it showed.** A field of one chunk was overwritten 20 times on eight nodes. Its older moments went, with over half of the archive free.

**Cause.** Each node took its own shards for a sample of all. Every version of a chunk lies on one node, which so counted eight times what there was.

**Fix.** Heartbeats carry what each node has measured, and their answers the sum of the others'. The sum starts afresh when a shard moves, so it errs on the low side.
Only a node that holds at least its share chooses moments. The ballast goes by the same sum.

**Cost.** While the committer runs 0.5.0, a node knows only its own part.

**Test.** `Room.HistoryThatLiesAllOnOneNodeStaysWhileOverAQuarterIsFree`.
