# One owner for the archive

## The problem

In 0.1.0 five callers checked the archive's marker, each at its own time, and the collector never did.
Write-back checked once before a round, so an unmount during the round sent packs below the mount point,
and their roots were logged. One script lost 960 of 1,024 chunks that way. The marker also named only the
cluster, so it could not tell the archive from an old copy, or one life of a cluster from another.

## What was chosen

Every part of a node gets one `GuardedArchive`, and nothing else. It checks before each put, listing and
removal, and again after a put or a listing. A read is checked only if it fails or comes up short, since
blocks are sealed: reads that succeed cost what they did.

The check is one listing of `cluster/`. It must show the marker, the very pulse that the log holds, and no
pulse of a later life. A directory is opened once for the check and the change, so no swap can come
between them. S3 has no such pin, so a put there is followed by a read of its first byte.

These options were weighed on paper, and not built.

| Option | Why not |
| --- | --- |
| Accept any pulse at or after the log's | A pulse that strays into an old copy would make the copy pass for ever. |
| Keep the directory open for good | The file system could never be unmounted, and nodes would go on writing to a directory that the operator had moved away. |
| Trust a check for some milliseconds | It saves a request for each put, but only by leaving the window that this is meant to close. |
| Put the directory's inode number in the pulse | It would expose a fresh copy to a node that has just started, but some file systems number files differently on each machine. Each node remembers the number instead. |
| Put the life in each block's seal | The disk cache holds the archive's blocks as they are, and those outlive lives. Deleting the cache when the life changes is simpler, and costs one cold start after a recovery. |
| Hold a backup's objects with an object in the archive, or a record | A backup that dies would hold them for ever. Nodes hold them in memory for a minute, and the backup starts on a newer point if one has gone. |

## What it costs

A put takes three requests in a directory and four in S3, where it took one. An idle cluster makes about
three requests a second, and each node one more every ten seconds.

With 20 ms of latency, a flush of 64 small shards on three nodes rose from about 0.8 s to 1.6 s. Small
shards now overlap, which brought it to 0.6 s. Each figure is from four flushes on a busy machine.

The slower puts also exposed an older fault. A new checkpoint began once the last had been unfinished for
three intervals, so steady writes could overtake a slow write-back for ever, and no flush ended. The wait
now counts from the last root, and doubles when a root comes too late.

## What is left

A copy made since the last pulse, so at most 2 s old, is the archive for all that S3 or a node that has
just started can tell. A cluster that is shown one goes on in it, and then refuses the original as the
older one. Nothing is lost while the copy is kept. On S3, an upload that is under way at the instant of a
swap can land in the other bucket. It is then repeated, and the stray object stays where it fell.

In such a copy, the objects stored since it was made read as `DataLoss`, where `Unavailable` would be right. A
pulse after each root would only narrow the window, since the swap can come between an upload and its pulse.
Closing it takes evidence for each root: an empty object stored after the uploads, a check that all of them are
beside it, and a check of the last root's before the next update. That is four more requests for each root, and
a new kind of object for backups, recovery and the collector. It was not built.
