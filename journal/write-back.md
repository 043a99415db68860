# Write-back at any latency

## The problem

At 200 ms, 0.3.0 wrote back 38 MiB/s of an archive's 100. With 64 ranks that each commit their own chunk, it fell to 2 MiB/s at 50 ms.
The roofline is the lesser of the archive's rate and an eighth of each node's memory in each round trip. There were four causes.

| Cause | Change |
| --- | --- |
| A slice waited until all older ones were confirmed. With a commit for each rank, that put the shards in single file. | Age is only a priority in `UploadWindow`. |
| Slices were sized by the rate of whole slices, which includes a dozen idle round trips. Small slices thus stayed small. | The rate is that of packs. A slice that was sent sooner than its root would be confirmed goes on with more commits. |
| A pack held twice its size while it waited for a look at the archive, and then for its put. | A full pack keeps only its own bytes, and goes by the look that the last pack began. |
| Sixteen bases were loaded in lockstep. | All that fit in the pack's memory load together, each in its turn with readers. |

The changes were made together, so there is no figure for each alone. The limits of 32 shards and 16 images at once are gone.

## Between checkpoints

With full disks at 200 ms, the archive idled for some 25 round trips at the end of each checkpoint: for the slowest shard, its root, and
the recovery point. A shard with a backlog now sends its next slice meanwhile, and logs the root once the next checkpoint exists. That is
the same case as a slice which a new checkpoint overtakes, so the log needed no new rule. With 64 ranks, disks of 512 MiB and an archive of
25 MiB/s, the rate rose from 18.8 to 22.2 MiB/s, and the longest step fell from 10 s to 3.1, in single runs on a busy machine.

At 2 s, room comes free less often than writers time out. So its half-life is now eight round trips, and the last free room is
spread in the same way. Writers no longer fail, but with such small disks they get only two thirds of the rate.

## On S3

A cold server took seconds for the first packs, so every shard ended a tiny slice by the clock, and all then waited for roots together.
A slice now also goes on if it was cut for under half of the present rate, and the window is 4 s. At 200 ms with chunks of 128 KiB, of an
archive of 100 MiB/s, runs on a very busy machine gave 36 and 73 before, 76 and 86 with the longer window, and 78 and 94 with both.

## Wrong guesses

- The quickest small put looked like the best measure of a round trip. In an archive that serves puts in order it measures the queue, so
  windows and slices grew without end, and writers to a full disk timed out. Only looks are timed now. The price is that an archive whose
  puts take over a second, while its listings are quick, gets one or two packs at a time.
- Slices of 20 round trips at the measured rate took minutes at 2 s, whenever a node had measured while the others paused. They now
  begin at eight, and go on by the clock.
- A first guess of 2 MiB/s made a writer wait 12 s for an archive of 1 MiB/s. It is 512 KiB/s, which costs one round trip more.

## Weighed on paper

| Option | Why not |
| --- | --- |
| Upload a shard's next slice before the last is logged | Objects carry the revision that they build on, and garbage collection rests on that. |
| No slices until the journal is a quarter full | One fast load to a slow archive would then stop writers for the whole of its first checkpoint. |
| Borrow memory from other uses | An archive that hangs would keep it. |

## Small packs

Each checkpoint left a pack in every shard for good: 200 light steps made 12,942 files. An update now joins the newest packs under
32 KiB to its own once there are eight, and the same steps leave 654. A pack waits until the newer ones are half its size, so a byte
is copied a few times, not at every join. Joining up to 256 KiB made ordinary steps cost 1.7 times their bytes. On S3 nothing is joined: each join costs two billed reads a pack, and objects cost nothing to keep.

## The scrub

Each request waited up to 10 s for an idle archive, which for 24 million chunks on 64 nodes makes 41 days. It now waits no longer than
it has just rested for its rate. Reading neighbours in one request was not needed for that.

## The disk cache's table

It took about 400 bytes for each block, outside the cap: 400,000 small chunks made a node of 64 MiB resident in 221. It is now counted,
and limited to an eighth of the memory. With a quarter, a node that had fallen to its least cache had no room left for images.

## 24 million chunks

Four nodes held 24 million chunks of 64 bytes, in an archive of 1.8 GiB at 20 ms, while 24 readers kept it busy. This is one run.

| | |
| --- | --- |
| Start of the cluster, and its first read | 1.2 s, and 0.07 s |
| Peak memory of a node | 68 MiB, and 93 after the drop |
| Dropping half of the steps | 14 ms. The flush took 1.7 s, and the space was free within 12 s. |
| Scrub, past its slow start | About 15 chunks a second on each node, so a pass takes 5 days on four nodes. The old limit was one in 10 s. |

With chunks of 2 MiB on 64 nodes, `scrub_rate` is the limit, and by arithmetic a pass takes 9 days.
