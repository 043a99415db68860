# Sharing a cluster: a reserve, sums of room, and quotas

A model that tried 0.6.0 as a forecasting centre would found three things. Six writers of low priority over an archive of 10 MB/s slowed a step of
high priority from 0.2 s to as much as 6.5 s. Nothing showed that a researcher's snapshot kept a deleted forecast. And nothing limited a group's room.

## The reserve

Priorities already ordered every queue. But a full journal is no queue: the high write was first in line for room that came only at the archive's
rate. The limit is the step's time alone, since a write needs nothing of the archive while the journal has room.

| Option | Verdict |
| --- | --- |
| Upload high writes first | It frees nothing. A root holds every commit up to one version, a journal releases pieces by that version, and a recovery point is one whole moment. An early upload would neither make room nor make the write recoverable sooner. Not built. |
| A root for each priority | A chunk may be written at both, so reads, recovery points and the collector would all need two orders. Not built. |
| Let lower ranks in only while the backlog is short | Chosen. Past their part they add nothing, so the archive's whole rate goes to those above, and the backlog ahead of a high write is bounded. |

Low writers leave half of a journal, and normal ones a quarter once a high writer is expected. A cluster without one keeps its whole journal for an outage.
The committer's limits on unarchived commits are divided alike.

- A small write that is over its part is refused at once, and then queues as a large one does. Had it waited, as it does at a full disk, it would hold memory that
  the high write needs. For the same reason a combiner sends such writers on alone.
- A combiner staged all its batches at the cluster's own rank, so small writes would have passed the reserve. It now passes the writers' rank on.
- One low write could take three quarters of an empty journal. Where a high writer is expected, it may take a quarter.

`benchmarks/storage/priorities.py` ran three nodes with TLS on six cores of a busy machine: a step of 16.8 MB every 3 s, six low writers, and an archive of 10 MB/s.

| Code | Steps | Alone: median, longest | Beside the flood | The flood got |
| --- | --- | --- | --- | --- |
| Without the reserve, one run | 7 | 70 ms, 112 ms | 4,581 ms, 6,686 ms | 1.0 MB/s |
| With it | 7 | 51 ms, 67 ms | 87 ms, 169 ms | 0 |
| With it | 15 | 58 ms, 143 ms | 63 ms, 92 ms | 0 |
| With it, and named dimensions | 10 | 77 ms, 108 ms | 60 ms, 94 ms | 0 |

The first run with it missed the target of 1.5 times, and the flood got nothing in any. The nodes' counters later showed that the benchmark was at fault for the second. A checkpoint gave each shard
only a chunk or two, so parity was 49% of all that was stored. The archive took 8 MB/s, which is 4 MB/s of cells, and the model wrote 5.6. Its backlog grew even while it was alone, and so a low writer rightly
found no room. With a step every 8 s, the archive keeps up, and the flood takes the rest. These three runs of 15 steps ran side by side, on 22 cores at a load of 70 to 90.

| Alone: least, median, longest | Beside the flood: median, longest | Ratio of medians | Ratio of the longest | The flood got |
| --- | --- | --- | --- | --- |
| 44, 54, 112 ms | 60, 124 ms | 1.11 | 1.11 | 2.3 MB/s |
| 40, 53, 76 ms | 57, 119 ms | 1.07 | 1.56 | 2.1 MB/s |
| 42, 59, 120 ms | 62, 245 ms | 1.06 | 2.04 | 2.1 MB/s |

The medians meet the target, and the longest steps miss it in two runs. A step alone varies by up to 2.9 times on that machine, so the likely cause of these misses, and of the 1.7 above, is the machine. A wait for room
would last seconds, and none did. In `priorities_test.cpp`, where time is simulated, the longest step is within 1.5 times. No run on a quiet machine has confirmed that.

## Sums of room

`ls` walked every row of the index at each call, and gave up after 3 s.

| Option | Verdict |
| --- | --- |
| Totals in the log | Arrays times shards is too much for a state that every node hashes, and they would change with each root. |
| A sum in each link of the index | A new format of pages, and no help where every leaf has several arrays. Nor can a sum say whom it is kept for: that changes with no new root. |
| A third tree in each root, by array | The collector, the scrub, rebuilds and backups would all have to know it, and it too gives only totals. |
| Sums by page, under the page's checksum | Chosen. A page never changes, so its sums hold in any root that has it. They can be missing, but not wrong. |

A leaf's rows of one array make a *lot*. Its bytes, steps and versions are kept, and whom it is kept for is decided when someone asks. For nearly all lots
that takes no read: all are live, or all belong to one snapshot, or to none. So a rename, a delete or a revert shows at once. Only a lot that a
snapshot or a drop cuts through is read again, once for each such change. History is what is left, since moments come and go all the time.

The owner of a shard with over 16 leaves stores the sums in `counts/`, so that a restart or a move reads only the pages since.

`benchmarks/storage/usage.py` timed the command on three nodes of a busy machine, once for each size. The times include the command's own start.

| Chunks | The first count, with no stored sums | Again, three times | After each of three restarts | Pages read after a restart |
| --- | --- | --- | --- | --- |
| 10 million | 1.59 s | 0.36 to 0.62 s | 0.42 to 0.70 s | 0 of 9,872 |
| 50 million | 2.59 s | 0.47 to 0.67 s | 0.28 to 0.54 s | 0 of 49,232 |

So the target of a second is met, except for the first count after an upgrade, a restore or a take-over. Each answer still adds up one lot for each leaf in memory, and larger indexes were not timed.

## Quotas

The log cannot judge them, since only owners know how well cells compress. So the log only keeps the limits. The committer adds the writes that it has let
in, at their full size, to the owners' last count. Before it refuses, it counts again, so a purge makes room at once.

- Charging every snapshot to the name that it holds would let any reader fill operations' quota. So only those of its writers count.
- To hold a write back until the unarchived ones are compressed would make the verdict independent of timing. But over a slow archive it turns a clear error
  into a long wait. A refusal starts a checkpoint instead.
- At first the committer turned such a write away without a record. The simulator then found writers whose earlier try had met a change of committer, and who were left
  with "outcome unknown". So the refusal is logged, in place of the record by which the writer would have given the write up.
- A count that lacks a shard never lowers the estimate. A name's first write under a new committer waits one failure timeout for a whole count, and is then let in: a
  name with a quota must not be less available than one without. At first any count would do. The one made as the nodes started had no shards, so after a restart or a
  take-over the first second's writes passed a full quota. The tests that join quotas with growth found that.
- Shards that a growth has added are left out until they are in use, since they may have no owner yet.

## What a named user paid

A shared cluster has named users, and each of their listings and staged writes first passed a barrier, so that no node that lags would answer a revoked user. A listing
passes one by itself, and then checks the rights. For a write the notaries now vouch, since every revocation is noted there, and the log judges the other rights at the commit.
In the simulator, with a log that is 20 ms away, the mean of 20 calls was:

| Call | A role's token | A user, before | A user, now |
| --- | --- | --- | --- |
| A listing | 53 ms | 81 ms | 51 ms |
| A write | 43 ms | 110 ms | 45 ms |
