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

## Checks in a row prove nothing

The design above passed its S3 test for hours, and then lost an index page in it. The test's endpoint flips between two
buckets every 50 ms. The check before a put reached the real bucket, the put reached the other, the check after it
reached the real one, and the read-back reached the other again. All four succeeded. We had believed that the
read-back closed the window, but no number of separate requests does. The simulator missed it because it swapped
the archive for whole stretches, and it now also swaps it request by request.

A second gap was known. A copy made since the last pulse passes for the archive, so a root could be logged whose objects
were only in the copy, and the original then passed again. Reads gave `DataLoss`, and deleting the copy lost the cells.

| Option, weighed on paper | Verdict |
| --- | --- |
| More checks, or a pause between them | Less likely, never impossible. |
| Copy the pulse to the object's name, then upload with `If-Match` | It would also keep strays out of the other bucket. But a server that ignores the condition gives no sign of it. |
| List the new objects beside the shard's last root | One request, but a shard's first root has nothing before it. |
| Copy the pulse to a name next to the object's, and list the two | Chosen. A copy is made within one bucket, and so is a listing. |
| Let each root leave its own mark, which all checks then need | Two nodes could leave theirs in two places, and neither place would pass. |
| Confirm a root's objects beside a pulse that was stored after them | Chosen. Whatever has that pulse has the objects. |

The log accepts a pulse only if one listing showed it beside the last, so the pulses form one chain. A node asks for a pulse with a
record, so that a root does not wait 2 s, and one pulse serves all who asked. A put is now two requests. Its confirmation is three more
on S3 and one in a directory, and runs after the shard has given up its turn and its memory.

The simulator's new fault found one more hole at once. A listing from another cluster's bucket, between two good checks, gave the
collector names to remove, and a removal then reached that bucket. On S3 an object is now removed only after it is seen beside the pulse.
Three seeds in 6,000 then had a backup call the archive damaged on the word of such a listing, so every listing now has its probe.
A review found that the S3 client repeats a request whose answer is lost, which could put one pulse in two buckets. Such a pulse is never logged.
At first the probe lived inside the S3 client, and the simulator had one atomic call in its place. So it missed that a probe in `cluster/` passed for another
cluster's marker, which the independent check met on real S3. The probe is now the guard's, and the simulator runs it.

## The bill on S3

Three nodes that took 4 MB every 5 s made 3,446 billed requests a minute: 192 updates of a shard, at about 18 each. Only three
of those stored anything.

| Step | Why it is no less safe |
| --- | --- |
| The look before a put reads the log's pulse, at a twelfth of a listing's price. | It tells the place as well. Only a listing shows a fence, so one is made every 6 s, and before any pulse that confirms uploads. |
| One probe for all objects of an update. | A listing says which request gave each name, and only the probe's page counts. |
| A removal needs no probe if the collector's listing vouched for the name. | The same. |
| A pulse is a copy of the last. | It can come to be only in the chain's place, so no listing need show the two. |
| A shard is collected every sixteenth interval, unless a user freed data. | Garbage only stays longer. |

That leaves five requests for each update, so the least number of shards, 64, decided the bill: their puts alone were 576 a minute.
A new cluster on S3 therefore has just its eight for each founder. One that exists keeps its shards.

The bill is then 444 a minute in one run, or 13% of what it was, and 360 of those are the 72 updates. Collecting every eighth
interval gave 457. A tenth needs four requests for each update and fewer pulses, or only 16 shards, which would limit the cluster's growth for good.

| Not built | Why |
| --- | --- |
| Rarer checkpoints on S3 | More would be lost with etcd, or with both nodes of a shard. |
| One copy of the index's pages inside the pack | Losing two objects would then cost cells that `repair` now gets back. |
| One listing for all of a node's shards | It works only while they hold under 1,000 objects, which is a few hours. |
| One object for all of a node's shards, or archiving the journal | Either would reach a tenth at any number of shards. Both need collection across owners, or replay in `recover`. |

## What is left

A cluster that is shown a fresh copy on S3, or just as it starts, may move to it for good, and then refuses the original as the older one. The
copy then has everything. On S3, a request that is under way at the instant of a swap can reach the other bucket. An upload is then
repeated, and the stray object stays where it fell. A removal can take from a copy an object that the archive itself no longer needs.
