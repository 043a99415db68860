# At a bucket's quota, history was wiped and freed nothing

**Found** as the open end of [an earlier fix](history-in-shared-packs.md).

**Cause.** To free a pack that history shares with live cells, those must first be moved, which takes room. A bucket had no ballast to give that room, and history gave way without asking.

**Fix.** History counts a shared pack only if the ballast or a trial object shows the room for a move. A bucket gets ballast too, while write-back rests. It is deleted without a probe, since a bucket over its quota refuses even empty objects.
A shard in a bucket is listed again once it has doubled, or the ballast would go by sizes that are 16 checkpoints old.

**What failed.** Ballast that was uploaded during a bulk load stalled writers for over 10 s at 1 MiB/s, also with rests between its pieces.

**Cost.** A bucket holds some MiB more, plus two packs, and at most an eighth of what it stores. In the simulator, freeing a bucket took 80 to 85 s, so the first flush failed. A bucket whose write-back never rests gets no ballast. It then keeps its history, and stays full.

**Tests.** `SharedPacks.AreFreedInABucketThatIsAtOrOverItsQuota` and `SharedPacks.CostNoHistoryWithoutTheRoomToMoveThem`.
