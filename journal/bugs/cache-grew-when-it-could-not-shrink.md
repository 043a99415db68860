# A cache that could not shrink grew past the disk's cap

**Found by** the simulator's seed 219, on the tree of `6c092336`, where a disk passed its cap by a quarter. A model traced it there, with the sizes of the files.

**Cause.** A cache starts with the whole disk, and is then told to leave the journal its share. If blocks that it must keep lie beyond the new limit, it takes room back in steps, up to what it had before.
After a restart that was the whole disk, and one step could go far past the end of its file. The next write grew the file to that limit, from 152 to 216 KiB, beside a journal of 80 KiB.

**Fix.** It takes back no more than its file already has, and room for the listing.

**Test.** `DiskCache.ThatCannotShrinkAfterARestartDoesNotGrow`.
