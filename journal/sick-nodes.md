# Observers, quarantine and crashes

0.2.0 reacted only to silence and to slow disks. One node at a tenth of its speed stalled the jobs by 45 to 70%, and one
that clients could not reach stopped every step. A crash cost a step 2.2 s: one timeout, and then the lease.

## Who judges

| Option | Why not, or why |
| --- | --- |
| Clients report their waits | A read's time depends on where its cells lie, so a cold node looks sick. Old clients report nothing, and any user could accuse. Not built. |
| A node times its own heartbeats | It cannot see that nobody can connect to it, and a sick committer makes everyone late. Not built. |
| The committer asks about suspects | This was 0.2.0's way. It needs a suspicion first, and does not scale to asking about everyone. Removed. |
| **Three standing observers for each node** | One mechanism gives second opinions, slowness, blocked ports and crashes. It costs each node 12 small calls a second. |

Clients report only that a node is out of reach, which no peer can see. A sick node is expelled rather than given a new
state, so routing, relays and old clients needed no change.

## What went wrong on the way

The worst mistake showed only on separate machines. In a step of 5.85 GB to 16 nodes, and again under an overload of
readers, three or four healthy nodes were taken out within a minute. Every link was full, so nobody did more than the
median, and nobody counted as busy. Now a link that carries more than a broken one could is excused, unless the node's
own loop wakes late, and so is every node while most are late.

The simulator found these:

- Any node with a quarter more work than the median counted as busy. A sick committer always has more, and in a quiet
  cluster noise excused others. Work that any node does with ease now explains nothing.
- At 256 nodes a busy node was taken out, because its relay spares it most heartbeats, and its load reached the committer
  a second late. A rising load is now news.
- A clock that runs 9% slow made a held probe look late, and 4 of 1,500 runs kept a healthy node out for good. Taking a
  tenth off every hold cured that, but a node that ran a tenth of the time was then often missed for over 3 s. An observer
  now learns each subject's drift from its quickest answer.
- One late round in five seconds prolonged a quarantine. Release now uses the same running score as the verdict.

Two gaps are left. A committer that is very slow, or whose link is choked, cannot judge itself: it is replaced, registers
again, and is taken out only after 6 or 7 s. And a thin link that is never queued passes small probes.

## Crashes

A refused connection does not prove that a process is gone, since a firewall that rejects does the same while the node goes
on answering. The orderly close of a waiting connection, followed by a refusal, does.

The dead node's readers still hold leases, and the committer must tell from the log alone that none covers a write. "Its
tile has not been written at this step" fails, because ranks share tiles. "It lies after the newest published step" fails
for arrays that never publish. "It is the newest step" would stop readers from fetching an unpublished step as soon as it
is written. So the log counts the cells written in the newest step, and settles it once it is whole.
