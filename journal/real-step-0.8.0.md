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
