# A second site that the first cannot harm

## The problem

All since the last backup was lost with the site, and writing again needed a full copy: by arithmetic 13 hours for
48 TB. A backup also went through one node, which carried 97% of it. The targets were a standby at most 60 s behind at a
cost of under 5%, a take-over within 60 s at any size, and a first site that can do no harm afterwards.

## The fence

A node can be paused between any check and the request that follows it. So no check, lease or clock can stop a late
deletion. These designs were compared on paper only.

| Design | Why, or why not |
| --- | --- |
| A lease that the take-over waits out | It trusts clocks. |
| Conditional requests | S3 cannot make deleting one object depend on another, and nor can a directory. |
| The take-over copies or renames what it needs | Its time grows with the size. |
| The first site never deletes | The standby fills. With a moving window it does so in days. |
| A process at the second site deletes | It must then run, and be fenced itself. |
| **Late requests are made harmless** | Chosen. |

The archive already has the rule that is needed: an object that a root does not need, and that is older than the root,
is never needed again. So a deletion is safe for ever once no take-over can begin from an earlier point. The committer
stores a point and then looks for the fence, and the take-over stores the fence and then looks for points. One of the two
sees the other.

The first draft had a fence object of its own. It let a cluster that had just been recovered claim the place while
another took it over, with both in one era. Using the pulses for claim and fence alike closed that, and it also ends the
old nodes on the way back, with no new code.

Two things looked usable and were not. The archive's stored point may have been lightened in a full archive, and later
roots need pages that such a point does not. So the standby takes the log's roots. And `recover` chooses its point before
its fence and backs off if that changes, which a live first site can make it do for ever.

The way back keeps a gap. The old site was deleting in its own archive by later points than the second site has, and no
order of requests helps there. Closing it needs new names, and so a copy of everything. We ask for the old nodes to be
stopped instead, and compare all shards every ten minutes.

Users are not suspended, as they are after `recover`. A site that must deliver at once cannot wait for each to be
resumed. The price is that a revocation within the lag is lost like any other change, which the command says.

## The copy

The limit is one read of each new byte from the archive and one upload, after a checkpoint that comes every 20 s. The
backup's copier read the whole index each time, and read every pack back from the destination to make parity. It now
walks only the tree of packs and the pages that are newer than the oldest missing object, and takes the archive's parity.
In the simulator a first copy reads 0 bytes back.

A backup stops all collection while it runs. Rounds follow each other without a gap, so that would have filled the
archive. With no holding back at all, a round that is slower than the checkpoints never ends. So an owner holds back just
the shards that it has yet to copy, for six intervals at most.

What went wrong on the way:

- The simulator found one point stored with two contents, in 4 of about 170 runs. Nodes that began from different
  snapshots knew different lists of decided writes. The standby's point now has none.
- A first copy that outlasted its point said "has lost its index", and `--wait` failed. That is now just another round.
- While writers waited for the archive, the copy read as much there as they stored: 1.8 MB against 2.0 MB in the
  simulator. It now reads a twentieth of the time while writers wait, and copies under 0.2 MB there.
- That was too much. Low writers wait from half a journal on, so one research job stopped the standby, and a tester's backup had not ended after 500 s. A backup now takes its
  turns and never rests, and the standby rests only for writers above low priority. Beside a simulated flood, a backup of 34 to 42 MB took 2 s instead of 286 to 370 s. In 40 s beside low
  writers, the standby got 61 to 73% of what the archive had, instead of nothing. The simulated archive's reads take nothing from its writes, so the cost to writers was not measured.

## Figures

SeaweedFS stood behind a relay that delays each answer by 80 ms. Everything ran on six cores of a busy machine, with
files in memory, and eight nodes.

The main job ran at the size `demo`, with 96 jobs for 70 s, by `replay.py --store upwell-standby`. These runs are from
before the copy took turns with readers.

| Run, with one seed | Stall share | Median step | Longest step | Longest lag | Read from the archive |
| --- | --- | --- | --- | --- | --- |
| No standby | 3.1% | 212 ms | 620 ms | | 564 MiB |
| A standby | 3.0% | 272 ms | 382 ms | 17 s | 630 MiB |
| A first copy of 2.2 GiB amid the run | 2.1% | 266 ms | 461 ms | 32 s | 3,164 MiB |

The lag meets its target. **The cost of under 5% is not shown.** Another seed with no standby stalled 1.5% with steps of
157 ms, so single runs differ by far more than that. The S3 server and the sampling of the lag also shared the six cores,
and only in the runs with a standby. Two later runs met other work on those cores: one with a standby stalled 6.3% and
lagged 18 s, and one without stalled 80%.

| Take-over by `up --take-over`, one run each | Until it is up | Until a step is read |
| --- | --- | --- |
| 8 MiB, 64 shards | 3.6 s | 4.0 s |
| 2 GiB, 64 shards | 3.1 s | 3.7 s |
| 512 MiB, 2,048 shards | 15.5 s | 16.3 s |

In a backup of those 2 GiB, the busiest of the eight nodes copied 1.00 times its share.

## Left open

`backup` still has its path through the command, for a destination that nodes cannot write to and for nodes of 0.6.0. It
now reads each shard through its owner. Nothing scrubs the standby. Uploading to both places from memory would spare the
read from the archive, but would tie write-back's memory to the standby's pace.

## One failure is no trouble

A tester, which was a model, found that `standby --wait` failed after one node's death, for as long as the next round took. A failure had counted as lasting by the time since it began.
It now counts once it has happened again, at least five seconds later.
