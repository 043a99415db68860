# A full archive stayed jammed after data was deleted and purged

**Found** by testers, which were models: the first three cases. The fourth showed while checking the fixes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| History had ended before the last recovery point. | The ballast went only for what was freed after that point, so the first move of a pack had no room. | Still open, since [the fix was undone](ballast-goes-too-early.md). In a full archive, write-back now always proves that it leaves the reserve. |
| A bit had flipped in some packs. | A move passed over the bad block, and counted the pack as dense from then on. A smaller set left the pack out, so the old set stayed too, and there was no room to mend it. | Both read the pack through its parity. So does ordinary compaction. |
| Chunks had 512 bytes. | Each move gives the recovery point new index pages, and all its former pages were spared. They took what the moves freed. | The collector deletes the pages that a stored point has needed and none needs any more. |
| The committer owned none of the large packs. | It sized the ballast by its own packs. | Each node adds to the ballast what it needs. |

**What was rejected.** One simple rule would be to delete the ballast whenever the archive is full. But a neighbour then takes that room before anything has been deleted, which is what the ballast is for.

**A wrong guess.** That tiny chunks needed a larger reserve. With three of five steps corrected they did not jam at all, since each move freed enough. It took one of five, on real processes.

**Cost.** A slice of write-back that follows a refusal at a quota needs the reserve free as well, and stores a trial object. A node that restarts forgets which pages were a point's, so those stay until the next point.

**Tests.** `SharedPacks.AreFreedThough*` and `SharedPacks.LeaveNoPagesOfEarlierFormsOfThePoint`. The fourth case has `Room.HasBallastForThePacksOfEveryOwner`.

Once any node could drop the ballast, `Room.HasBallastForThePacksOfEveryOwner` failed beside an unrelated change. By reading, one node saw too few stored bytes while the committer changed, and deleted all of it. Ballast that is merely unwanted now goes only after 60 periods in a row.
