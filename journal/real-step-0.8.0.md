# The real step at full size, and where its time goes

## The question for separate machines

Do 3,000 ranks write Brinewater's real step of 23 GB to 64 nodes with three copies within twice the time of bare TCP, beside 1,500 jobs, and what do they wait for?
One machine cannot say. Its copy of the case stalls packets on purpose, while real hosts take cores away, and the step of 0.7.0 was five times slower than bare TCP only there.

## Before: 0.7.0

64 nodes ran on 64 virtual machines of 2 cores, with three copies, five members of etcd and TLS, as the manual advises. 3,000 rank processes ran on 16 machines, and 1,500 job processes on 24. SeaweedFS was the archive. The drivers were `driver.spread`, `driver.phases` and `suites.real_step`. **Each case is one run, on a noisy rig:** the network is a tunnel on the machines' own cores, and hosts stole 12% of the median machine and up to 65% of a few. Neither 0.6.0 nor two copies ran on these machines.

### The first user's real step: 23 GB every 90 s

| Seconds until the ranks are done | Half their machines | 90% | The last |
| --- | --- | --- | --- |
| The limit: bare TCP of 47 GB, one stream for each pair of machines, twice | 5.7; 5.7 | 7.7; 7.0 | 16; 17 |
| **One plain step alone,** which sends 53 GB | 84.7 | 84.8 | **84.9** |
| With the jobs, and the next step due 60 s later: the first step; the second | 198; 140 | 199; 140 | **199; 140** |

| The lone step, % of the median machine | Programs | Kernel, mostly sending | Stolen | Idle | Disk busy | All nodes take in |
| --- | --- | --- | --- | --- | --- | --- |
| A node, in the first 30 s | 9 | 22 | 12 | 52 | 5 | 1.3 GB/s |
| A ranks' machine, then | 12 | 27 | 28 | 33 | 0 | |
| A node, from 45 to 70 s | 8 | 15 | 14 | 62 | 4 | 0.35 GB/s |

- **The machines mostly waited.** The median node needed 40 s for most of its share, with its own process at 12%. Nodes counted 4,876 lapsed grants.
- **The last was a slower machine.** Its host stole 63%, and it took in a steady 12 MB/s. All but one of the ranks' machines ended within 0.6 s of each other.
- The older of two steps ended no sooner than the newer.
- **Three healthy nodes were put in quarantine** in these steps, two of them since "clients cannot reach it". They were 66 to 78% idle, and their hosts stole at most 6%. The slowest node kept its shards in the lone step.
- Jobs' reads had a 99th centile of 80 to 260 ms, by machine.
- Two collective steps, begun late and just after two machines had been cut off, had not ended after about 200 s. They were stopped, and by the count of missing cells none of theirs showed. That is a lead, not a measurement.
- All nodes lost power twice. They were well after 15 and 13 s, and the two plain steps then read back whole on the 15 machines that finished the check.

### `forecast` at the size `brinewater`: a step of 537 MB every 5 s

| Pace | Stall, % | Median read; 99th centile; longest, ms | Step saved: half; 90%; last, ms | Jobs have it: the same | Idle: nodes; jobs' machines, % |
| --- | --- | --- | --- | --- | --- |
| Usual | 0.47 | 4.4; 95; 1,373 | 1,045; 1,087; 1,099 | 1,197; 1,235; 1,364 | 62; 73 |
| Three times | 5.3 | 6.2; 671; **23,984** | 1,490; 1,499; 1,518 | 1,642; 1,711; 3,934 | 49; 51 |
| Twice, with faults | 2.0 | 7.1; 198; 4,776 | 1,405; 1,503; 1,520 | 1,641; 1,677; 1,990 | 60; 57 |

- The limit is one round trip for each read. It was not measured here; [an earlier run](where-the-time-goes.md) has 0.28% for such machines at the usual pace.
- A job's first read takes 81 to 99 ms, and is a seventh of all waiting.
- At three times the pace, 99.7% of requests found their chunks in memory. Half of the wait fell in steps. One jobs' machine was last in 19 of 25 steps: it was 13% idle, and its host stole 37%.
- The faults were the committer and a member of etcd cut off together for 25 s, and later the power of two machines. No call failed, and the longest timed step took 2.9 s.
- Before any fault there were five quarantines for slowness, three of them of one member of etcd.

### On one machine
These are three seeds, in turn, on 32 cores that ran nothing else. A star marks a run whose host was clearly disturbed.

| Stall of `forecast` at `real`, % | 0.7.0 | Beside it |
| --- | --- | --- |
| Pace 1, by the peers' driver | 0.114, 0.118*, 0.113 | The peer: 1.18, 1.14, 1.25* |
| Pace 4, the same | 0.56, **34***, 0.76 | The peer: 5.6, 8.7, 12.2* |
| The scorecard's `main` | 0.114, 0.107, 0.124 | 0.6.0: 0.139, 0.122, 0.181 |
| `disk/busy`: pace 4, behind 400 MB/s | **23, 20, 43** | 0.6.0: 72, 80, 91 |
| `capacity/32`: 1,024 jobs | **47**, 1.4, 1.1 | 0.6.0: 34, 36, 16 |

So the same load still has two states. In its bad run, `capacity/32` served 1,502 reads a second at 10.9 ms of processor time each, against about 2,700 at 8.7 ms. The cause was not traced.

## After: 0.8.0 beside 0.7.0, on one set of machines

64 nodes of 2 cores had three copies, five members of etcd, TLS and 4 GiB of `memory`. 3,000 rank processes ran on 16 machines of 4 cores, 1,500 job processes on 20, and SeaweedFS on 10.
**Each row is one run, and the releases ran one after the other,** each on a new cluster. Hosts stole 5 to 12% of the median machine, and 40 to 63% of a few, which changed from run to run. It took 45 minutes and 240 core-hours.
The real step ran on 5504e0cb, which has [the new credit](credit-that-fills-the-link.md) and [held writes](holding-writes.md), but neither the last rules for quarantine nor [those for reads](full-cores.md). `forecast` ran on a83d0a76, which has them all.

### The real step, every 90 s, beside 1,500 jobs

| Seconds until the ranks are done, for steps in a row | Half their machines | 90% | The last |
| --- | --- | --- | --- |
| The limit: bare TCP of 47 GB, with no jobs, four times | 5.8, 4.1, 4.9, 4.7 | 9.3, 5.9, 5.8, 5.6 | 11.4, 7.3, 7.8, 7.4 |
| 0.7.0, plain | 79.4, 33.4, 26.4 | 79.9, 33.4, 26.5 | **79.9, 33.4, 26.5** |
| 0.8.0, plain | 16.7, 11.8, 10.9 | 17.9, 13.5, 12.2 | **29.3, 16.6, 13.8** |
| 0.8.0, collective | 21.0, 19.8, 28.5 | 21.0, 19.9, 28.6 | **21.1, 19.9, 28.7** |

No call failed, and no read was wrong; the jobs check the top level of each read. Two plain and two collective steps of 0.8.0 were read back whole. 0.7.0's were not read back, and it ran no collective step.
A fifth run of bare TCP took 18.6 s and is void: no machine took under 15 s, so we infer that it started late.

| Jobs' reads in a step's first 15 s, on the median machine, ms | Median | 90% | 99% |
| --- | --- | --- | --- |
| 0.7.0 | 3.0 | 8.5 | 85 |
| 0.8.0, plain | 4.4 | 17 | 139 |
| 0.8.0, collective | 3.3 | 11 | 108 |

| % of the median machine, in the second step | Programs | Kernel, mostly sending | Stolen | Idle | Disk busy | MB/s in, or out of the ranks' |
| --- | --- | --- | --- | --- | --- | --- |
| Bare TCP, a node's, for the first 4 s of its first run | 5 | 30 | 3 | 58 | 0 | 115 |
| 0.7.0, a node's, for 20 s | 13 | 29 | 6 | 50 | 6 | 41 |
| 0.8.0, a node's, for 8 s | 13 | 37 | 11 | 34 | 11 | 99 |
| 0.8.0, the slowest node's, then | 10 | 24 | 59 | 6 | 17 | 61 |
| 0.8.0, a node's, in the next 8 s | 10 | 20 | 3 | 65 | 3 | 5 |
| 0.7.0, the ranks', for 20 s | 11 | 20 | 3 | 65 | 0 | 152 |
| 0.8.0, the ranks', for 8 s | 16 | 32 | 9 | 39 | 0 | 396 |

The median node now takes in cells at 86% of bare TCP's rate, and is done after about 8 s. The rest is the tail.

### `forecast` at `brinewater`, at three times the pace

Nodes had 640 MiB and 6 GiB, and the last 70 s of 100 were timed. No read was wrong, and all new steps were read back whole.

| | 0.7.0 | 0.8.0 |
| --- | --- | --- |
| Stall of all jobs, % | 12 | 7.3 |
| Stall on the best of the jobs' machines; the median one; the worst, % | 0.9; 1.5; 53 | 0.7; 1.0; 33 |
| Median read; 90%; 99%; the longest, ms | 5.5; 129; 1,614; 21,591 | 4.1; 68; 1,164; 11,025 |
| A step is saved: half the machines; 90%; the last, ms | 1,263; 1,304; 1,326 | 1,461; 1,610; 1,633 |
| Jobs have it: the same | 1,503; 3,590; 10,845 | 1,807; 2,291; 4,912 |
| Reads that had not ended 40 s after the run | 9 | 0 |
| The median node: programs; kernel; stolen; idle, % | 9; 21; 5; 62 | 9; 21; 4; 62 |
| The median jobs' machine: the same | 11; 29; 8; 51 | 11; 28; 6; 55 |
| The busiest jobs' machine: the same | 10; 24; 60; 6 | 13; 32; 43; 13 |

The stall follows what hosts stole from the jobs' own machines, and the worst host was kinder in the second run. So these runs do not show that reads got quicker. The small step was a fifth slower, which one run cannot tell from noise.

## What stands in the way

- **Twice bare TCP is 15 s. Only one step of six met it.** Nodes whose hosts stole over half of their cores were 6% idle, and took in 61 to 75 MB/s. They also serve their share of the jobs' reads. Nothing moves a write's copies off such a node.
- **A first step takes twice as long.** Each node shakes hands with 950 ranks, and these machines give freed pages back to their hosts, so that clearing new pages led the profile of nodes and ranks.
- **A collective step was 3 to 15 s slower than a plain one after the first.** In its third step the median node was done after 8 s. Then it took 20 s more, while the ranks' machines sent almost nothing and the two busiest nodes, both with over half stolen, were 21% idle.
  That wait was not traced. It is the best lead, since it is coordination and not processor time.
- **One healthy node was put in quarantine** for slowness in the six steps, for 15 s, before the last rules for that. None was in `forecast`.
- **`forecast` misses 1% and 2 s.** Each jobs' machine receives 183 MB/s, which takes 40% of its cores, mostly in the tunnel. The three whose jobs stalled over 10% had 14 to 40% stolen. The twelve with at most 6% stolen stalled 0.7 to 1.2%, with no read over 1.1 s.
- **Waiting ranks fetch every new map.** While shards moved in a trial run, that took a third of the ranks' cores, and 30 MB/s for each of their machines.

## What went wrong with the rig

SeaweedFS failed some uploads with the status 400. In 0.7.0's run that took nodes away from the archive and moved shards, in its first step and after its third, which may have slowed the first.
We guessed at its timeout for idle connections and raised it before 0.8.0's runs. Uploads still failed, but no node lost the archive. 0.7.0's first step also came early in the machines' lives, though after two steps of a trial.
The first trial on an eighth of the machines ran the old program by mistake, and so became a baseline: 22.5 and 11.3 s, against 4.6 for bare TCP.
