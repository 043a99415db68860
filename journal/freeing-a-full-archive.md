# Freeing a full archive without a newer recovery point

**The problem.** Objects were deleted only after a newer recovery point, and that needs room for every write before it. So once writes waited for a full archive, neither the end of a moment nor a `purge` freed anything.

**What may not be done.** An earlier attempt took deleted arrays out of the recovery point. A dataset that had been replaced then had neither version after etcd was lost. The point's arrays and named snapshots are never touched.

**The design.** All of it runs only while some node's write-back has been refused for room, which the heartbeats tell every node.

| Step | Who | What it frees |
| --- | --- | --- |
| A shard that cannot add logs a root that only sweeps, by the newest checkpoint. Any freeing brings a new checkpoint. | `RootWriter` | Nothing yet. |
| The recovery point is stored again without the moments that have ended. Its roots get new index pages, and the log never names them. | `LightenRecoveryPoint`, on the committer | Nothing yet. |
| The collector keeps only what the stored points and the newest root need, instead of all that came since the point. | `Collector`, `StoredPoints` | History, and whatever was uploaded and deleted since the point. |

The collector reads the points from the archive, not from the log, since `recover` takes the newest that it finds. A deposed committer's point may land at any time, so it also keeps the roots of
each position at which all shards had reached a checkpoint, until a point with a later name is there. At first it kept those until the next logged point. A random test then jammed in a quarter of its seeds,
since a point that had failed for lack of room held all the history. The new pages are uploaded for the revision after their root's, which no other update has, so the collector can spare them before their point exists.
None of this changes a record or a format. An owner on 0.5.0 collects by the logged point, and so deletes less.

**The ballast.** Each step must first store something. A reserve that is only left free does not help under a quota, or when another program fills the file system. So a directory that holds eight times as much also holds
that room as objects in `ballast/`: 4 MiB or so with 64 shards, plus two packs. They go when a full archive has something to free. A program that takes every byte at once still wins, and then nothing is freed and nothing is harmed.

| Option | Why not |
| --- | --- |
| Keep the point's roots, and delete packs that its views do not need | `recover`, backups and the doctor would all have to tell a pack that is missing from one that is not needed. |
| Sweep the logged roots at the old checkpoint | Shards have moved past it by the time that the archive is full. |
| Let shards retry freely | Their uploads take the reserve in turn. A retry waits until what it last tried to add would fit, and a failed one removes its objects at once. |

**Cost.** A write and flush of 256 MiB to an archive with room took 2.8, 2.7 and 5.1 s on 0.5.0, and 2.4, 4.0 and 2.3 s in turn with it. For 1 MiB it was 0.19, 0.33 and 2.2 s against 0.25, 0.21 and 0.20 s.
The machine was far too busy to show a small difference.

**Added since:** [packs that history shares with live cells](bugs/history-in-shared-packs.md), and [a point whose index is lost](bugs/lost-index-of-the-recovery-point.md).

**Still open.** [The point and the writes that wait must fit side by side.](bugs/full-archive-behind-a-backlog.md)

**Tests.** `Room.*` and `TightArchive.*`. `TheRecoveryPointStaysWholeAndKeepsWhatWasReplacedSince` checks every block of the point each second, with the committer killed midway.
