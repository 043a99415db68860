# Notaries: a read that trusts no clock

## The problem

Release 0.4.0 turned leases off, because [a pause that stops a clock](bugs/paused-clock-stale-read.md) could make them give old cells.
Every read then went through a node, a relay and the committer to a synced write in etcd. The main job stalled 2.9% of its time, where
0.3.0 had stalled 0.094% and the peer 1.3%.

## The options

The first figures are from a prototype on 10 cores, which came with the design. It called notaries witnesses, a word that the code already
used for three other things.

| Option | Stall | Verdict |
| --- | --- | --- |
| A barrier for each read | 3.4 to 7.5% | What 0.4.0 does. |
| The same, if etcd never synced | 0.70% | The floor of any cheaper barrier: three hops through busy threads. |
| Ask the nodes, which check nothing | 0.32% | Unsafe, and the floor of asking both members of a shard. |
| Leases | 0.086 to 0.66% | Wrong after some pauses, even with [a second clock](second-clock.md) and [recalls](sessions.md). |
| Only nodes ask the notaries | 0.23% | Kept, for reads that were not foreseen and for old clients. |
| Only readers ask them, about cells that came early | 0.079% | Kept. |
| Both, with one mark for each array, and an overwrite every 5 s | 0.32% | One slow sync held every reader. |
| Both, with marks for ranges of steps | 0.048 to 0.12% | Built. |

[The protocol](../docs/internals/protocol.md#notaries) has the rules. The last commit with leases is afef63f0.

## Where the build differs from the design

- **Notes go by RPC alone.** A note by UDP saves perhaps a tenth of a millisecond on a commit of two, and would need a second key and a
  second path. By RPC, one message also carries thousands of arrays. With UDP blocked, changes are not even slower.
- **Quorums are not both majorities.** With two machines, a panel of three has two seats on one, and a majority of two needs both. Either way one
  failure would stop overwrites. So a note needs half, rounded up, and a read more than half. A cluster of three that loses a node shrinks its
  panel to two, and can then lose another. Only failures at the same moment take the panel.
- **What a batch disturbs is found by comparing catalogs.** The prototype listed harmless edits and took the rest for all arrays, so every publish under a
  window held every reader. Now the batch is tried on a copy, and `PersistentMap::ForEachNotIn` finds the entries that changed, skipping the subtrees that the copies
  share. The committer thus applies each edit twice. That cost was not measured for large edits.
- **A successor proves a death in its answer, and not in the log.** The first idea was a rule of the log: a registration that shares a lock with a seat
  ends that seat. But an earlier process's registration can land late, and would then end a living notary. A note names a notary that ran before it was sent, so
  whoever answers it while holding the lock is surely the later one.
- **The port is a lock too.** With the directory alone, wiping two nodes' disks and starting them again in place would have needed an operator, which 0.4.0 did not.
  The directory is known by a random name, since the inode's stamp changes with every `chown`, and some container platforms do that at each start.
- **A notary falls silent 5 s after its node's last barrier.** The design lets a recovered cluster begin with no panel. But the old nodes may only be cut off, with
  their readers, and would confirm old cells for ever with no pause at all. The clock only withholds answers. A majority that is paused with stopped clocks throughout
  a recovery can still confirm old cells for 5 s after it wakes, which is why the manual says to stop all nodes first.
- **A snapshot's release is not noted.** Dask takes and releases snapshots all the time, and their cells never change.
- **An array's length is never covered.** Leases covered that of an array which had never grown. That would make its first new step wait for the panel.

## What went wrong

- The first round-trip estimate ran from a question's first datagram. After a few losses it was near a second, and a read then waited eight times that for a
  silent panel. The simulator found a read of 3 s in 1 of 4,200 seeds. Each try now has its own nonce, and the wait is capped.
- Hints were let through with no check of revocations, since they give no data. The simulator's revoker uses exactly those, and failed 72 of 400 seeds.
  They now ask the notaries.
- An overwrite that waited for a lost panel past its write window was told to split itself. It now gets the committer's reason.
- A tester, a model, found that `upwell drain --dead 1 2`, which `status` advises, was refused by the parser, and that a port could count as a lock before the old notary had left it.

## The check

Two testers, both models, wrote none of the code. Neither found a stale or torn read.

| Check | Result |
| --- | --- |
| The model in `tests/model`, with ranges of steps and panels of 0, 2 and 3 | No stale read in 9.8 and 2.1 million states, and one for each of 20 planted bugs. It has no cloned disk, and no log that is put back. |
| Six real nodes under 31 faults, with stopped clocks and lost UDP | No wrong cell in 169,648 calls. The script failed for its own outdated roles, so one planted check had no input. |
| The same against NumPy | No wrong cell or failed call in 18,640. |
| An upgrade from 0.4.0 with leases, under faults | None in 54,446 calls, of which old clients made 12,640. The script failed since `forwarded_bytes` stayed 0, which was not examined. |
| The same without leases | Spoiled by a full disk. A light run with no faults was right. |

Late and repeated datagrams were tried only in the simulator. Both testers found the same gap by reading: the clone of a machine that still runs passes for its successor.
The design let such a word count only towards a replacement. That is no safer, since every change may follow the replacement.

## False words

Our first answer to the clone was an assumption in the README, which only narrowed the promises. The simulator then reproduced it, and also a stale read after
`drain --dead` was given 2 s after a cut. Both are words that may be false, and both were believed at once.

| Option | Verdict |
| --- | --- |
| Believe only the port | Every reboot of two notaries' machines, and so every power cut, would need an operator. |
| Silence only the notary that is said to be dead | A cloned machine is usually one that hangs, with its clock stopped, and that one cannot be silenced. |
| A notary is silent while its node is expelled | It could come back between the committer's last look and its record. |
| Dismiss the whole panel in the log, and wait until it has faded | Built. One running clock in a reader's majority is enough. |

The dismissal is logged when the majority goes missing, and not when the word comes, so the 5.5 s usually pass during the outage. After a power cut of the whole cluster
they do not, and overwrites and drops wait that long once. At first an heir had to answer again after the wait. In 3 of 4,000 seeds it had been drained or wiped by then, and overwrites waited for an operator, so its word is now logged.
What is left takes a false word and a majority of stopped clocks together. No design can exclude it: the
reader and all whom it asks have then seen nothing happen.

## What it gained

These ran in turn at `318e8986`, on one virtual machine of 32 AMD EPYC cores. During seed 41 its host was busy, and its cores waited over 20 times as long to run.

| Store | Stall share with seeds 41, 42 and 43, % | Median read, ms | Median step, ms | Busy cores |
| --- | --- | --- | --- | --- |
| **Upwell** | **1.43, 0.164, 0.160** | 0.44, 0.31, 0.31 | 431, 157, 176 | 10.6, 4.3, 4.3 |
| 0.4.0 | 36, 4.2, 5.4 | 138, 11, 14 | 1,089, 177, 186 | 18.3, 7.1, 6.4 |
| The peer, seed 41 | 1.73 | 4.3 | 3,280 | 6.5 |
| Upwell as a named user, under a window and with an overwrite every 5 s, seed 42 | 0.157 | 0.27 | 226 | 4.9 |
| Upwell while etcd's syncs take 100 ms, seed 43 | 0.158 | 0.31 | 1,075 | 4.5 |

[Performance](../docs/performance.md) has later runs. Here the main job waits about a 30th of what it did on 0.4.0, and still three times the target. That is also more than
0.3.0's 0.094% with leases, which was not taken in turn with it. The mean read takes 0.5 ms. Of that, 0.2 is the bare round trip, 0.1 is the rest of a usual read, and 0.2 is
the few reads that go to the nodes. In one run on a busy host, jobs' first reads were 36% of the wait.

We expected unforeseen reads to become cheap once the barrier was gone. They take about five round trips' time, and even a single cell costs the nodes 170 µs. Nobody has profiled that yet.
At eight times the pace, the median read took 0.075 ms and the 99th centile 43 ms, and six of the eight nodes each used about a whole core at one look.

## Not built

- A notary has one thread. The design measured 432,000 answers a second for a bare one.
- A read that was not foreseen takes two round trips in a row, to the node and from there to the panel. The client could ask both at once.
- **Reads through a long stall of etcd.** A notary falls silent 5 s after its node's last barrier, so a stall of 20 s stops reads for 15. The design suggested a fade of
  30 s. But the fade is also how long an overwrite waits after a reboot of all, or after an operator's word that notaries are dead. That is 5.5 s now and would be 33,
  and reboots are far commoner than such stalls. Letting seats refresh each other without etcd is unsafe: a panel that is cut off together, and taken for dead, would
  never fade. What would work is a second quorum, such as the nodes beside etcd's members, which must hear of a dismissal before the fade begins to count. That is a
  new protocol with a new model, for a fault that costs only a wait. The target is missed, and the known issues say so.
