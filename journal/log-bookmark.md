# Nodes keep a bookmark of the log

## The problem

With all three etcd directories put back to an earlier copy, 0.1.0 started, served the cells of that
time, and called the data safe. The log was sound, and a node kept nothing to compare it with: it
reads the log afresh at every start.

## Options

| Option | Why not, or why |
| --- | --- |
| Compare with the positions in the journal's frames | It needs no new file. But pieces leave the journal once they are archived, so an idle cluster would have no evidence, and edits of the catalog leave none at all. |
| Sync the position before a commit is acknowledged | It leaves no gap, but adds a third sync to the two that every write waits for in turn. |
| Sync the position soon after each batch | The first choice. Nothing waits for it, but it missed a rollback of the last 100 ms before every node crashed. An unsynced slot cut that to a few milliseconds. |
| **That, and the committer writes its position, unsynced, before it answers** | Chosen for 0.2.0. A write to one sector waits for no flush. It closes the gap for every crash that leaves the drive's cache, and so for power cuts too on drives with a protected cache. Edits of the catalog are rare, and wait for a sync. |
| Sync "about to append batch N" beside the append | It adds no wait. But a committer that dies in an append, and finds another's batch N when it returns, cannot tell that ordinary event from a rollback. |
| Notice that etcd has restarted, by its term | A copy of its directories is just what a power cut at that instant would have left. Both start a new term. |
| Have the node that notices poison the log, so that all stop | One forgotten machine with a newer disk would then take down a cluster that was restored on purpose, disks and all. |

These were reasoned about, not built and timed.

## What remains, and why

Take two histories. In the first, a write is staged, and all machines lose power just before its commit
reaches etcd. In the second, the commit is logged and acknowledged, the power fails, and etcd is put back to
just before the commit. Unless something durable was written outside etcd between the append and the answer,
every disk is the same in both. The first is an ordinary power cut, after which the cluster must start. So
only a third sync, after the other two, can make a node stop in the second.

What the disks do show in both is a piece with no verdict. A node reports those that it found at its start,
when they expire, so the loss is not silent. It does not keep them: a piece names its chunk, but its box and
its place in the order were only in the lost record, so nothing could put its cells back. A node that stays
down until they have expired cannot tell them from archived pieces, and says nothing.

The committer waits at most a quarter of a timeout for its own disk. One sick disk must not stop all commits.

## The third sync, after all

For 0.3.0 we paid for it: the committer syncs its note before every acknowledgement, and all commits that wait share
the sync. With a power cut at the instant of the answer, `old_log_test.cpp` failed before and passes now.

| Option for the rest | Why not |
| --- | --- |
| Put the note in the journal | A test that puts `log-bookmark` back but keeps the journals would pass. But a drive that ignores syncs loses the journal's last frame just as well, and the note would queue behind a step's pieces. |
| Refuse reads of cells that have a piece with no verdict | Every ordinary power cut under load leaves such pieces, and must lose nothing. |
| Commit such pieces after the restart | It is the only defence against a drive that ignores syncs. Each piece would have to carry its whole change, and the order of the lost commits. |
| Have the committer stop the others through the log | Once the newest etcd is put back, the nodes that went on with the old one would stop the right log in the same way. |

So the committer always stops, but nodes that knew no better may go on.

## A drive that loses what it has synced

`etcd_rollback_with_lost_note.py` puts etcd and every note back to just before a write, and keeps the journals. No design
that has each write staged first and committed second can stop then, and still start after a power cut. Let T be the instant at
which both pieces are synced. The fault undoes every write to a disk after T. A power cut at T leaves the same bytes, and
the cluster must start from those and serve the old cells.

| Witness | Why it knows nothing |
| --- | --- |
| Other nodes' notes | They are written after T, and the fault takes them too. If one survives, its node stops. |
| Journals that hold newer pieces | The power cut leaves the same pieces. Nodes report them, unless the log shows that they had stopped in good order. |
| A note in the journal, or in a second file | It would pass the script, but only because the script does not put that file back. |
| Clients' sessions and versions | They are in memory. A client that survives knows its version, but the restart's own records make the log that long again. |
| The archive | A pulse after T does give the rollback away. Waiting for one would add an upload to every commit. |

## Length is not enough

Nodes with old or empty disks can make the old log as long again before a node that knows better returns.
So the bookmark also has its batch's checksum, which settles it while that batch is in the log, and the
node's newest member, which a trimmed log's snapshot still lists.

A bookmark counts only within one life of a cluster. A recovery goes back on purpose.
