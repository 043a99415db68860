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
| **Sync the position soon after each batch** | Chosen. Nothing waits for it. It misses only a rollback of the last 100 ms before every node crashed. |
| Have the node that notices poison the log, so that all stop | One forgotten machine with a newer disk would then take down a cluster that was restored on purpose, disks and all. |

These were reasoned about, not built and timed.

## Length is not enough

Nodes with old or empty disks can make the old log as long again before a node that knows better returns.
So the bookmark also has its batch's checksum, which settles it while that batch is in the log, and the
node's newest member, which a trimmed log's snapshot still lists.

A bookmark counts only within one life of a cluster. A recovery goes back on purpose.
