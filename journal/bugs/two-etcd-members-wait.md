# After a full stop, two members of etcd waited for the third

**Found** among the limits that 0.3.0's manual admitted (row 23). In a large cluster one machine usually stays down after a power cut.

**How it showed.** All machines stopped, and one of etcd's three did not come back. The other two waited until the operator gave `--trust-disk`.
With one member dead, a clean restart of another stopped the cluster in the same way.

## Why it was left open

Take members A, B and C, and two histories.

1. The power fails at noon, and C dies.
2. B is cut off at noon. A and C acknowledge a write, and the power fails. A is put back to how it was at noon, and C is only late.

To start is right in the first, and serves old cells in the second. We concluded that A and B cannot tell them apart. That is true only if all of A
goes back, by a snapshot of its whole disks, no other machine has read the write, and the archive has no later pulse. Any other way of getting an old disk leaves a trace.

## The rule

A majority starts without the rest if all of these hold. `etcd/cold_start.cpp` decides it.

- **A majority runs, or has its original directories.** A member's directory has a file that holds its own inode and time of birth, written once
  the member has applied a new write. A copy has another, and counts as absent. A majority of true originals is just what Raft assumes.
- **The nodes' bookmarks lie within the log that will lead.** A node that cannot reach etcd tells the waiting members its bookmark, and which nodes there are. A commit is acknowledged only
  once two machines have noted it. So if all machines but one have spoken from original disks, one of them has noted the last commit.
- **So does the archive's newest pulse.** Each node lists the pulses before it speaks. The newest must lie between the log's last pulse and its end. Without the archive, the members wait.

The first catches a directory that was copied anew, but not `rsync`, which leaves the mark alone. The second catches a snapshot of etcd's disk, and the third one of a whole machine.
The nodes then still check the log against their bookmarks' checksums.

**A log's version.** A pulse is named for a version, and batches state none. But each record takes one version, and a pulse's record comes after its position. So counting records from each pulse in the
write-ahead log gives a lower bound, which is exact if any pulse was logged with no record in between. A node that still runs tells its version too. If the bound is short and the last pulse was stored but not logged,
the members wait without need. A version in each batch would end that, at the price of a change to the log's format.

**Which log leads.** The members start one by one, longest log first, until they are a bare majority. That can elect nobody without the longest log's vote. A member that runs
already has a process beside it, which reads its write-ahead log and tells the others how far it reaches.

**Forgotten votes.** An original disk forgets none. A snapshot may, and A and B can then elect a second leader in a term that C led. The bookmarks have shown that what C logged in it was never
acknowledged. When C returns, it catches up where no node can reach it, and its keys are compared with the others'. If they differ, it sets its data aside.

**A member that returns with a longer log.** Without an old disk its tail was never committed, and Raft overrules it. If it knows of a committed batch that the others still lack, it
[refuses to join](etcd-deletes-the-newest-log.md). After another full stop it [stands back](etcd-cold-start.md), since it lacks the batches that they have committed since.

## What is given up

History 2 is not caught if A's etcd and nodes go back by snapshots that keep the inodes, no machine but A and C had noted the lost writes, and the archive has no pulse from after the first of them.
Pulses come every 2 s, so those are the writes of the last 2 s or so, unless the archive took no pulses then or goes back too. Every disk that is there, and the archive, is then the same as in history 1, so no rule can both start and
catch it. 0.4.0 caught it only by never starting. `ColdStart.AMajorityStartsUnlessAnOldDiskMayHaveLostAWrite` tries every set of machines that logged, noted, went back or stayed away, for three
and five, and finds just this case.

## The first rule lost writes

It had only the first two conditions, and we claimed that no rule could do better. A tester, a model, showed otherwise before the release. It put A back by 10 s, and let C and the archive boot 30 s late.
The nodes served old cells and wrote on the old log, where 0.4.0 lost nothing. With the archive there, the nodes stopped, but etcd had begun a term on the old log and refused C for good.
That was the first of the options below, which we had ruled out ourselves. The archive had the trace all along, and nobody waited for it.

## Nodes that are long gone

The nodes had the same wait, for all machines but one. Two that had died on different days, and that nobody had drained, stopped every full restart. Each node now keeps on its disk
which nodes it has seen the log go on without for ten failure timeouts. To note a commit, such a node would have had to register again, and the others' bookmarks would be past the end of a log that lacks that.
They are left out only if the archive agrees with the log and two machines speak from original disks.

## Options

These were ruled out by reasoning, and not built.

| Option | Why not |
| --- | --- |
| Start etcd on any majority, and leave the proof to the nodes | They would stop, but etcd would have begun a later term on the old log. The late member could then not join, where now its return mends everything. |
| Bookmarks alone | A machine that is left alone acknowledges edits with one bookmark. |
| The mark on the directory alone | It misses a snapshot of etcd's own volume, which is a usual way to back it up. |
| Ask a running member for its head through etcd | One that started without a quorum answers no client, and one that lost its leader shows only what it has applied. |
| Commits wait for all members, or for the archive | Writes would stop in a far more common case. |
| Leave out every node that is down at the log's end | After an orderly stop that is nearly all of them. |

**Cost.** Members wait 5 s for latecomers, and need the nodes to be started too. Clusters that share an etcd still wait for all members, since one cluster's nodes cannot speak for another's.

**Tests.** `tests/unit/etcd/cold_start_test.cpp`, `tests/scenarios/long_gone_test.cpp` and `tests/cluster/test_etcd_succession.py`.
