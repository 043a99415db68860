# What left links and cores idle in a step

## The problem

On 114 machines a step took [six to eight times bare TCP's median](where-the-time-goes.md#what-stands-in-the-way), while two thirds of the cores were idle.
So writers were waiting, and nobody had told the waits apart.

## Method

Each node and client machine was a network namespace, as in the scorecard's rig, with TLS, two copies and etcd on three of the machines. A delay of 10 ms each way makes round trips
outweigh processor time, so that a step's time counts them. Nodes logged when each batch opened, left, was staged and had committed.
All ran on six cores of a shared machine, with files in memory and BBR, which was the only congestion control that a namespace could choose there. First steps, which open connections, are left out.

There were three separate waits, one for each size of write.

## Small tiles: a node's last batch waited for all the others to commit

A batch that is not full waited until none was under way. So each step paid for staging and committing twice in a row.
These are one node's batches, in ms after the step began, with 120 ranks of 179 KB on four nodes:

| Writes | Opened | Left | Staged | Committed |
| --- | --- | --- | --- | --- |
| 8 | 51 | 56 | 102 | 267 |
| 12 | 56 | 58 | 123 | 268 |
| 8 | 58 | **268** | 305 | 473 |

The limit is about ten round trips, or 200 ms: one for a recent position, one to the combiner and back, two to stage, and six to commit. The last are the forwarding,
the append before, the append itself by way of etcd's leader, and the bookmarks.

| A batch that is not full waits for | Steps, ms |
| --- | --- |
| All batches to commit, as before | 503 to 548, and 468 to 558 |
| All batches to be staged | Tried only with 375 ranks, where the cores ran out: 637 to 730, against 686 to 977 |
| **The one before it to be staged, and fewer than three to be under way** | 279 to 317, and 277 to 319 |

Full batches do not count. The limit of three keeps what the old rule was for: batches grow when the committer is behind.
With no delay and the cores full, nothing changed beyond the noise: 375 such ranks took 207 to 256 ms against 209 to 512, and 1,500 ranks of 11 KB took 215 to 310 against 176 to 380.

## Large tiles: the credit took a slow message for a full link

[The credit](write-grants.md) shrank whenever a message took 20 ms longer than a round trip. But a message also takes that long if it is large, if its stream has only just started,
or if its sender is short of a core. The credit then stayed at its least, which is two to four messages, on a link that was idle.

| Option | Result |
| --- | --- |
| Compare each large message with the quickest of its kind | A prototype gained 70% with capped streams. But one quick sender makes all others look queued, and it does nothing for messages of 1 MB. |
| Ask the kernel for the connection's round trip | Not built. Delayed acknowledgements and idle spells distort both of its estimates. |
| Go only by how long a message's head takes | A head waits in the link's queue, but not for its own cells. A link with small buffers shows no queue, though, so the credit would grow to its most. |
| **That, and the messages' mean pace** | Chosen. The credit shrinks if four heads in a row are late, or if messages take twice as long a byte as they did with the least credit. |

| | Before | After |
| --- | --- | --- |
| 36 ranks of 7.8 MB on five nodes, 20 ms round trip: two steps, s | 5.5, 2.5 | 2.1, 2.0 |
| Their first step, s | 9.7 | 3.5 |
| 60 such ranks at 4 ms, where the cores ran out, s | 2.4, 1.8 | 2.1, 2.0 |

These are single runs, and "after" also has [the fewer passes](passes-of-a-write.md).

## Whole fields: every rank began with the same nodes

A client has room for 128 MiB of messages, which is seven fields. A write started its messages member by member, in the order of their ids. So all ranks queued at the first few nodes.
A model of the queues put the cost at 13 to 16% for the largest ensemble, and at three times for a few writers of hundreds of fields. The order also kept a piece's copies so far apart that each was packed anew.

Such a write now sends in the order of its pieces. Two ranks wrote 36 fields of 17 MiB to 12 nodes behind links of 400 Mbit/s, which need 2.1 s if the fields fall evenly:

| | Steps, s |
| --- | --- |
| Before any of these changes | 5.2, 6.1, 5.9 |
| With the new credit | 6.3, 6.4, 5.9, and 6.6, 6.2, 5.6 |
| And in the order of the pieces | 4.0, 3.2, 3.5, and 3.6, 3.3, 3.2 |

## What is left

- **A commit takes six or seven round trips.** Appends go one at a time, and take two each unless the committer's member of etcd leads.
- **A small write first asks for the log's position,** if it has heard none for half a second. Letting the combiner choose it would be unsafe, since a delayed request would then never expire.
- **The committer still owns shards,** and takes its share of the cells. Freeing it would move shards at every election.

## Ranks that starved on separate machines

The first run of 155 members of 48 ranks on 16 nodes, with fields of 512 KiB and no pause between steps, failed 23 members: one or a few of their ranks had not arrived within 30 s.
The median member took 46, 2, 27, 2 and 11 s for its five steps, so later writes overtook earlier ones.

A node's queues served the process that had had the fewest bytes, and let each newcomer start a whole capacity ahead. That suits readers. But a process with several ranks' messages for one node
then waited behind all later comers, and the larger credit made that worse. One user's writes now wait in the order in which they came. The cause was found by reading, and a scenario shows it for the grants alone.

A collective write still fails if none of its ranks arrives for a whole timeout, even though one is only queueing. And a third of those writes left their combiner after 15 s, and were staged twice.
