# History that shared its packs with live cells jammed a full archive

**Found** by a tester, which was a model: `testers/undo-room/history_in_shared_packs_jams_the_archive.py`.

**How it showed.** Three of every five steps of an array were corrected, and the archive then filled. History gave way, nothing came free, and `flush` kept failing.

**The cause.** A full archive freed only whole packs. Nothing was compacted there, and that would not have helped, since the recovery point names the old packs too.
Besides, ordinary compaction waits until two thirds of a pack are dead. History was counted by its images all the same.

**The fix.** It adds these steps to [the freeing of a full archive](../freeing-a-full-archive.md). No record or format changes.

1. An owner moves the live images out of packs that are a sixteenth dead or more, emptiest first, if the point needs no other image of them. It starts with one pack, and takes more as room comes free.
2. The committer stores the point again, with the same images at their new places. Its version, arrays and cells stay as they were.
3. The old packs go, as any that no root needs.

A point that follows some root may land after the owner has left that root behind. So until a point is there that was taken after its newest root, the collector spares each pack that a point could follow.
It tells those by their listings, so a restart forgets nothing.

A move that took the last room would leave none for the point and the new parity, for good. So the reserve and the ballast are one pack larger, and a move's root is logged only once a trial object has shown that the rest is there.
History counts only where its end would free a pack, or make one worth moving.

| What failed, or was rejected | Why |
| --- | --- |
| Only moves prove their room | Under a quota, one slice of write-back took what the ballast had left, and no move ever fitted. Slices in a full archive prove the reserve too, while something waits to be freed. |
| The committer moves the point's images, and owners follow | A logged root would take up objects older than its base, which the collector may be deleting. Not built. |
| The collector remembers the roots that a point might follow | The log may be trimmed past them before a restart. Not built. |
| A test in which waiting writes overwrite the rest of each pack, so that no history should go | The guess was wrong. Those images are still live in the archived root, so moving them does free room. |

**Cost.** One more pack of reserve, and in a full archive up to fifteen bytes copied for each that is freed, plus the trial objects. An archive with room moves nothing more, so nothing was timed.

**Still open.** Dead cells that are under a sixteenth of each pack stay. So do all in shared packs if nothing is left for the first move. History then gave way in vain, [until 0.8.0](history-gave-way-in-vain-at-a-quota.md).

**Tests.** `SharedPacks.*`. None forces a point to land late.
