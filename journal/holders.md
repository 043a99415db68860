# Any node can serve: one list of holders

## The problem

In 0.2.0 a chunk was warm on one node only. Helpers served only crowds at one step, found by two detectors that
counted readers, so a popular region whose readers were at different steps stayed on its owner. The second member
was asked only when the owner was silent, and was then cold.

## The design

[The protocol](../docs/internals/mechanisms.md#holders) has the rules. These were the choices.

- **A helper follows the log.** In 0.2.0 it had a cache and a read path of its own, and compared versions chunk by
  chunk with the owner. Every node already keeps all unarchived commits, so a helper can list a shard as a member
  does. Its copies then share the main cache and its policy, instead of a sixteenth of the memory.
- **A holder never waits for another node's archive.** It sends the reader to the owner instead. That keeps the
  owner's fair shares and deadlines in force, and loads each block once.
- **All that a read wants of one shard goes to one holder**, picked by its first tile there. Picking for each chunk
  turned one map into as many requests as it has tiles.
- **Blocks are mirrored, not images.** They are compressed and check themselves, so the copy needs no freshness,
  and costs the owner no memory and no decoding.

## A crowd at the newest step

`benchmarks/generators/newest_crowd.py --steps 5`: 1,500 readers and 60 sweeps, on 64 nodes that share 8 cores, with TLS.
Two runs each, on a quiet machine.

| Version | Stall, % | Skew | Between nodes, MiB |
| --- | --- | --- | --- |
| 0.1.0 | 0.78, 0.57 | 18, 20 | 19 |
| 0.2.0 | 1.44, 1.65 | 6.5, 4.4 | 169, 136 |
| 0.2.0 with `helper_nodes` off | 0.32, 0.38 | 59 | 1 |
| Holders, with guesses sent to helpers | 11.0, 9.2 | 10 | 968, 881 |
| No guesses in a crowd, and few holders | 0.77, 0.81 | 8.6 | 206, 218 |
| Widths from the cluster's mean | 1.20, 1.13 | 2.2, 2.4 | 1,154, 1,208 |

So the cause of 0.2.0's regression is the helpers themselves. Where all nodes share a few cores, a detour adds
processor time and frees none: a check with the owner, a copy of each image, and TLS handshakes between new pairs
of nodes. Without TLS the same runs stalled 0.5% with helpers and 0.2% without. This workload did not reproduce the
50% that was reported from another.

I expected read-ahead to hide the detour. But all guesses came at the instant of the commit, and each then asked the
owner for a lease, which brought the crowd back there. A lease that a helper passes on would mend the second part,
and was not built. Since the last row, a crowded tile gets at most half of the nodes. One run of four steps on a
busy machine then had a skew of 2.5, and its copies had hardly fallen, to 873 MiB.

No seed caught two planted bugs reliably: a member that copies an image before it has reached the position, and a
helper that overlooks the commits from before it began to follow. A copy carries its version, so the first matters only if
the missed write is archived while the copy travels, and the second only after a read at an older version.
`single_rules_test.cpp` tells both stories.

### Reading ahead at a helper

The next round ran on one virtual machine of 8 cores, whose speed changed by a factor of two within the hour. So each
figure is one run, beside a run of 0.1.0 over TCP from about the same time.

| Change, on top of those before | Stall, % | 0.1.0 | Skew | Between nodes, MiB a step |
| --- | --- | --- | --- | --- |
| As above | 0.52, and later 0.79 | 0.37, 0.81 | 2.5, 2.3 | 195, 222 |
| Guesses go to the helpers, get no lease, and are checked there when they are read | 0.35 | 0.37 | 2.8 | 208 |
| Shedding stays among a tile's holders | 0.32 | 0.37 | 3.2 | 136 |
| The same on a slow machine, with followers that fetch before the step settles | 0.77, 1.77 | About 0.8 | 4.1, 3.7 | 137 |
| The owner lets one follower go each millisecond, and widths count double | 0.56, 0.46 | 0.81 | 3.5, 3.7 | 152 |
| Advice that came with a guess also holds for the step before | 0.53 | 0.78 | 3.4 | About 170 |
| Widths count four times, with three seeds | **0.47, 0.48, 0.36** | 0.78, 0.76, 0.63 | **2.1, 2.1, 2.2** | 160 |

- With helpers off the crowd stalls 0.05%, since the owner leases every guess. A read at a helper still takes two round
  trips, to the helper and to the owner, and these are most of what is left. A lease that is passed on would save both.
- With shared memory, which 0.1.0 had for clients on a node's machine, it stalled 0.26% beside its 0.37%.
- All guesses at once made a burst that outlasted the first readers' arrival whenever the machine was slow.
- I blamed hedges for 200 requests a step at the owner, but more patience changed nothing. They were reads of one
  step whose advice had just been replaced by that for the guess of the next.

## Hot owners

`forecast` with 1,500 jobs that think for 1 s, on 51 nodes of one machine, with chunks of 288 KiB. One run each:

| Version | Busiest node over the mean | With what it sent to peers | Copies, MiB | Sent to clients, MiB |
| --- | --- | --- | --- | --- |
| A node sheds readers, in proportion to its excess, to further helpers | 1.52 | 2.01 | 1,562 | 22,913 |
| It sheds whole steps, or to holders that have the tile, until it is near the mean | 1.44 | 1.42 | 131 | 22,912 |

A read wants a quarter of each chunk, so a copy pays only if it is read four times before its eviction. The few
readers that were shed to a new helper never did that, and the copies cost the owner most of what it had shed. Nor did
it count those copies as load, while it did count a request for a lease alone as if it carried the cells. These were
changed together, so their gains are not known apart.

### On separate machines

This is half of `brinewater`, with its think times halved: 750 jobs and 1,500 ranks, each a process, and 26 nodes of
2 cores with 640 MiB each. The jobs ran on eight machines, and read 1.4 GB/s in all. On an idle cluster a job's first
read takes 25 ms and a later one 11, so first reads and followers alone would stall about 0.08%. Runs last 120 s.

| Seed | Stall, % | Longest read, s | Busiest node over the mean | With what it sent to peers |
| --- | --- | --- | --- | --- |
| 1, while another cluster ran on the same network | 2.20 | 12 | 1.51 | 1.57 |
| 1 again | 0.26 | 1.5 | 1.63 | 1.65 |
| 2 | 0.23 | 0.37 | 1.36 | 1.45 |
| 3 | 0.20 | 0.39 | 1.31 | 1.28 |
| 2, with **0.2.0** | 0.17 | 0.30 | 1.81 | 1.81 |

So two runs of four meet all three targets. **At half the size 0.2.0 is not overloaded, and stalls less.** These runs show
the better balance, and not that the collapse on 51 nodes is gone. Why seed 1 stayed over 1.5 is not known.

In the good runs, two thirds of the wait is each job's first two reads. In the bad one, all jobs of one machine at a time
stalled for seconds while its processors were idle. An earlier run like it stalled 6.3%, and such a machine could then take in
only 150 MB/s of its usual 450. Hedges cannot help there, and add to the traffic. Not hedging while all of a read's
nodes are late might be better, and was not tried.

Earlier runs stalled 0.42 to 0.55%, and showed two other causes.

- **Followers** were 0.17 of 0.55%, since their guesses waited for the whole step. They now fetch as soon as their
  own chunks are full, and are 0.03%. They also read less at once on eight machines than on five, so not all of that
  gain is this change's.
- **A committer that cannot keep up** renews every node's lease late, so that guesses come without one. While ranks'
  writes were not combined, steps took 2 to 15 s and sweeps stalled 0.2% more. It still serves its full share of reads.

The calm main job, on one machine of 8 cores, before and after this round's changes to the whole read path:

| Size | Stall before, % | After | With helpers off | Archive reads before, GB | After |
| --- | --- | --- | --- | --- | --- |
| `real` | 0.139, 0.298 | 0.124, 0.152 | 0.108 | 1.78, 1.69 | 1.73, 1.76 |
| `small` | 0.119, 0.087 | 0.088, 0.075 | 0.083 | 1.18, 1.19 | 1.19, 1.20 |

At `real` the nodes still send each other 4 GB, against 9 before and 0.6 with helpers off, since its disks have no room
for a mirror.

### At full size

This is all of `brinewater`, with its think times halved: 1,500 jobs on 12 machines of 8 cores, 3,000 ranks on 4, and 51 nodes of 2 cores
with 640 MiB each. Their disks of 16 GiB were warm, and the archive was spread over 14 more machines. The code of 6631b48 ran first and 0.2.0 next, on the
same machines, with seed 1, for 150 s. There was time for **one run of each**, and the network and the hosts were shared.

| | 6631b48 | 0.2.0 | Target |
| --- | --- | --- | --- |
| Stall, % | **10.9** | 22.8 | 0.3 |
| Stall on each machine of jobs: least, median and most, % | 2.3, 6.2, 28 | 0.4, 1.0, 86 | |
| Longest read, s | **20** | 62 | 1 |
| Step: median and longest after the warm-up, s | 1.2, 3.6 | 1.7, 2.7 | |
| Busiest node over the mean | 1.37 | 3.29 | 1.5 |
| With what it sent to peers | **1.88** | 3.28 | |
| Reads that failed, and that were under way when the run was stopped | 0, 1 | 40, 302 | |
| Jobs that could not connect | 0 | 14 | |

No read returned a wrong cell. The new steps read back right, though with 0.2.0 one of the 16 machines had not finished checking its share.

The load on the nodes is balanced, but **the targets for stall and for the longest read are missed by far**. The clients' machines seem to be
the main limit. Each took in about 270 MB/s, and the stall differed tenfold between machines that read from the same nodes. On the worst one, the intake
fell to 200 MB/s just when its jobs stalled and its host took more of its processors. The nodes' machines were 50% busy at the median and 75% at most, and the nodes
waited 0.25 ms for their tiers in the mean read. That machine was also 0.2.0's worst, and lost up to five of its eight cores then, so the totals do not compare the releases fairly.

The clients' machines do not explain everything. **On the seven where 0.2.0 did best it stalled 0.64%, and the new code stalled 4.8% on the same seven.** That choice
favours 0.2.0, whose stalled machines also left more of the network to the others. But the new code stalled more on ten of the twelve. The nodes sent
1.07 times the bytes that the jobs read, and 1.09 times with 0.2.0, so extra bytes to clients are not the cause. They sent each other 22 GB, against 0.4. The cause was not found. A run with
more machines for the jobs would tell whether the new code meets its targets where the clients have room.

## Spreading by waits

At twice Brinewater's load 0.3.0 stalled 19.6%, and one node, probably a second member, sent three times the mean. A
node shed readers by its bytes, whether or not anyone waited. Hedges had a budget of their own, and a hedge that won
got its share back. Machines differ in speed, and a full link's queue lies in sockets and switches, where the node
cannot see it. So each request now says whether the node's last answer was late, and the node sheds until few are.

| | 0.3.0 | Now |
| --- | --- | --- |
| Reasons to leave a holder | Its bytes, and apart from that a hedge that won | One share that it sheds. A hedge that wins sets it to all. |
| Budgets for second tries | Hedges had one, and resends none | One, never refilled by a try |
| Reasons to widen a tile's list | A popular tile, a crowded step, a first crowd's backlog | The same |
| Lines in `holders`, `load_meter`, `spreader`, `copier` and `voucher` | 806 | 931 |

So the goal of one rule in fewer lines is **not met**. Widths still come from load, because a helper that works sees no
waits, and the advice would lapse. The added lines are the next section's.

In the simulator one of eight nodes owns four popular tiles, which need a third more than its link carries. The mean wait is
308 ms with hedges alone and 38 ms with shedding, and 1.04 times the needed bytes move. 0.3.0's rule was not run on this
case. With the usual failure timeout, that node was put in quarantine for its full link of 2 MB/s, and then its heirs were.
The first controller added to the shed share, and swung at three times a node's capacity. It now scales the share that is kept.

The row `load/pace-2` stalled 0.095%, 5.7% and 43% in three runs, while the machine's load from other work was about 100, 200 and 200.
The last also met a nearly full disk. The code before these changes stalled 26% in one run, just before the first of those. No call
failed. So the row needs a quiet machine before it shows anything. `load/choked-node` stalled 0.34% in one run.

Slow links had seemed to multiply the traffic by 8.9. The test counted a message again whenever a client looked
whether its node was alive. Counted once, five crowds on links of 3 to 130 MB/s move at most 1.1 times their need.

## A crowd of small reads

In `rush`, 1,500 readers take 5 KB at a time from chunks of 128 KiB, at the newest step and at three older ones. A step is
as large as a node's memory. If each chunk were copied once, the eight steps would need 2.1 GB of copies.

These are single runs on 8 cores with TLS and the disks in memory, on a machine whose load was 40 to 200. So trust the counts
more than the waits. The first row already sheds by waits.

| Change, on top of those before | Mean wait, ms | Skew | Step, s | Requests | Barriers | Copies, GB |
| --- | --- | --- | --- | --- | --- | --- |
| All that a read wants goes to its first tile's helper | 309 | 3.6 | 2.4 | 159,000 | 27,000 | 7.3 |
| Patches of 2 by 2 tiles; advice for several steps; a helper waits for the archive | 123 | 3.5 | 1.6 | 187,000 | 43,000 | 4.0 |
| No guesses for small reads; helpers copy the next step themselves; advice belongs to one reader | 88, 151 | 3.2, 3.3 | 1.4, 2.0 | 125,000 | 8,900 | 4.8 |
| A node expects a crowd at the step after one that it has seen (removed again) | 155 | 3.3 | 2.1 | 128,000 | 8,500 | 5.3 |
| Each batch of 24 readers is judged by its own pace; a tile keeps its helper from step to step | 187, 187 | **1.8, 1.8** | 2.1, 2.2 | Not counted | Not counted | Not counted |

- The last row met the highest loads. Whether its longer waits and steps come from that or from the change is not known.
- A crowd gets no leases, so each guess was followed by a request anyway, and a guess at an unwritten step took a barrier.
- The skew stuck above 3 because an owner called a step crowded only after it had served twice the mean itself, and those
  readers came back to the next owner. I first blamed the dealing of patches, and then guesses that moved the advice ahead.
- The first three steps have most of the wait. The crowd is not yet known then, the older steps are only in the archive, and
  readers make about 10,000 wrong guesses a step until their process learns better.
- Each read still costs a request and a check with the owner. A lease that a helper passes on would save both, and was not built.
- A further 3 GB between the nodes is the mirror.

## A warm successor

192 sweeps on 8 nodes and an archive of 20 MiB/s. Stall in the 10 s after, in percent, of three runs:

| Disks | Planned stop | Drain | Kill |
| --- | --- | --- | --- |
| Room for two copies | 0.1, 0.1, 0.1 | 0.1, 0.1, 0.1 | 0.6, 0.8, 1.0 |
| Room for one | 0.1, 0.1, 0.1 | 0.1, 0.1, 0.1 | 31, 17, 10 |

Each run did the three in that order, so its kill met seven nodes, 25 s after the drain.

With room for one copy, a planned stop had stalled 28%. The owner now has the second members copy its blocks before it
says that it is stopping, which brought that to 0.1%. A drain still stalled 32%, for another reason: new homes put the
cold second member ahead of the old owner at once, and the new home then mirrored that cold disk. Adding a node did the
same. The owner now stays first until its new home serves. A node that came back also waited, for up to minutes, for
the leisurely copies of shards that it would not own.

An image that is in the owner's memory but no longer on its disk is not handed over.

## What an overload taught

The main job ran with 564 jobs and reads of 2 MiB on 24 machines, from four others. Those four had the bottleneck,
at about 450 MB/s each, which I saw only when I split the stall by machine: in 0.2.0 it ranged from 0.4 to 19%.
(That blame was at least partly wrong: the stall at twice the load came back with twice as many machines for the jobs, and one node then sent
three times the mean.) So the runs say nothing of hot owners. But the first version of holders stalled 55% where 0.2.0 stalled 7%, because
each of these added bytes to a link that was full:

- The mirror rested twice as long as each copy took, but did so for eight owners at once, which came to 400 MB/s in
  all. Now blocks come one at a time, with 24 rests while clients use the node.
- The patience before a hedge was capped at 250 ms, and a process had two free hedges a second. With a process for
  each job, that is a third of its requests. Now patience follows the usual wait, and a free hedge comes every 5 s.
- A guess was given up after 2 s, or refused by one node after 100 ms, and then travelled again in whole.

With the mirror mended the run stalled 21%, and the busiest node sent 1.6 times the mean, against 2.0 in 0.2.0. The
other two changes came after it.
