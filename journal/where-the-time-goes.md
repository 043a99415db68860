# Where the time goes

## The question for separate machines

One machine of 32 cores cannot hold 64 nodes, 3,000 ranks and 1,500 jobs as processes without becoming the limit itself, and it has no network.
So: at Brinewater's counts, where does a job's wait and a step's time go, how far is each from the hardware's limit, and what gives way first at four and eight times the pace?

## Method

`forecast` at the size `brinewater`, by `driver.spread`, `driver.sample` and `driver.phases` in `benchmarks/`. It had TLS, land, two copies and default settings.

| Machines | Cores each | What they ran |
| --- | --- | --- |
| 64 | 2 | One node each, with 640 MiB of memory and 6 GiB of disk. Three also ran etcd. |
| 16 | 4 | 3,000 rank processes, which write a step of 537 MB every 5 s |
| 24 | 4 | 1,500 job processes, which read 2 MB and then think for 2 s |
| 10 | 4 | SeaweedFS, as the archive in S3 |

The counts of nodes, ranks and jobs, and the chunks of 2 MiB, are Brinewater's. **The bytes are not:** the array has 103 GB, because each machine had 24 GB of disk. It is still 2.4 times the nodes' memory.
The machines are virtual. Their network is a tunnel that runs on their own cores, and hosts took up to 64% of single machines' time ("stolen"). Each case is one run, and the first 30 s are not timed.

**The limits were measured on the same machines.** A read that trusts no clock needs one round trip. Bare UDP exchanges from the jobs' machines to the notaries', during a second run at the same load, took 5.7 ms on average
(median 3.4, 99th centile 38). That wait before each read would be a stall of 0.30%. For a step, the ranks' machines sent the same packed bytes, twice, over bare TCP with no TLS, sync or commit, five times, while no jobs ran.

## Before the speed work (5317a989)

No read was wrong in any run, and all steps of the first were read back whole.

| At the usual pace | Measured | Limit | Ratio |
| --- | --- | --- | --- |
| Stall share | 0.89% (1.1% in a second, shorter run) | 0.30% | 3.0 |
| A step, until half of the ranks' machines are done | 711 ms | 116 ms | 6.1 |
| Until the last is | 822 ms | 667 ms, set by one slow machine | 1.2 |

| Ms after a step is due, median of 25 | Half the machines | 90% | The last | Worst step |
| --- | --- | --- | --- | --- |
| Bare TCP | 116 | 287 | 667 | 820 |
| Ranks' writes are saved | 711 | 806 | 822 | 929 |
| Waiting jobs are woken | 892 | 924 | 1,004 | 1,181 |
| They have the cells | 918 | 975 | 1,102 | 1,719 |

| Reads | Count | Median, ms | 90% | 99% | Longest | Stall, % |
| --- | --- | --- | --- | --- | --- | --- |
| All | 86,140 | 5.5 | 39 | 179 | 1,259 | 0.89 |
| Between steps | 68,047 | 5.0 | 24 | 121 | 864 | 0.49 |
| While a step is written | 13,184 | 9.3 | 85 | 376 | 683 | 0.27 |
| A job's first | 1,159 | 72 | 174 | 608 | 1,259 | 0.07 |
| Of the newest step | 3,750 | 8.1 | 73 | 175 | 665 | 0.06 |

| Share of the cores' time, % | Programs | Kernel | Stolen | Idle | Upwell's node | Disk busy | Sent, MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Median node, during a step up to the 90% | 11 | 22 | 12 | 54 | 16 | 6 | 35 |
| Median ranks' machine, then | 9 | 13 | 12 | 66 | | 0 | 31 |
| Median node, whole run | 6 | 13 | 11 | 70 | 8 | 3 | 23 |
| The three with a notary and etcd, whole run | 16 to 19 | 31 to 34 | 7 to 12 | 35 to 44 | 9 to 13 | 5 to 7 | 12 to 29 |
| Median jobs' machine, whole run | 6 | 12 | 9 | 76 | | 0 | 0.1 |

Sending has no column of its own: it is most of the kernel's time, and the tunnel's process, which `perf` put at 14 to 17% of a node's machine.

**The machines mostly waited, and for each other.** Of 316,000 requests to nodes, 99.9% found their chunks in memory, and all their waits for disks came to 4 s, of the jobs' 1,465.
86% of the reads had their cells already, and waited only for the notaries. Each notary took 2,350 datagrams a second for 720 reads, which is 3.3 for each.
A step's commits took 180 ms on average, at a round trip of 3.5 ms. Which of the step's waits is the longest was not measured.

**Why the last were last.** A step has almost no tail, 16 ms from the 90% to the last, since ranks share their commits. Among the jobs' machines one was last in 21 steps of 25. Its host took 63% of its time,
and its reads averaged 58 ms, where the other 23 machines' averaged 14 to 17. That is a slower machine, and nothing that a store can move.

### Pushed to four times the pace, it collapsed

| | Usual pace | Four times |
| --- | --- | --- |
| Stall share | 0.89% | 52% |
| Median read; 99th centile | 5.5 ms; 179 ms | 173 ms; 7.6 s |
| Steps | 0.8 s | 2 s at first, and 31 s after a minute |
| Reads that failed after 30 s | 0 | 5 |
| Idle: the median node; the notaries' machines | 70%; 35 to 44% | 52%; 2 to 6% |
| Requests that passed a barrier; that notaries confirmed | 6,400; 34,600 | 169,000; 89,600 |
| Healthy nodes put in quarantine | 0 | 7 |

Eight times the pace was not run, since four had answered the question. Two more healthy nodes were put in quarantine while the array was first written.

**The guess was wrong.** Runs on one machine had pointed to disks and to the cost of each byte. Here disks were 4% busy and half of the cores idle. Every read in the cluster costs each of the same three machines several datagrams,
and those machines also run etcd. When they filled, late notaries sent reads to barriers, which go to etcd on those same machines. So lateness made more work, and more nodes would not have helped.
The order of work that follows from this: the notaries' ceiling and that loop, false quarantines, a job's first read, and then the cost of a byte.

The driver had a bug of its own: the machine that publishes left when its own ranks ended, so slower ranks' last writes counted as unfinished. It now waits.

## With a larger panel of notaries

The second question for separate machines: does sharing readers among more seats remove that ceiling, and what gives way next?

These ran on a new set of machines of the same sizes, with the panel of 16 seats and Debian 13's OpenSSL, and without the changes to disks, buffers and the combiner. No read was wrong.
The old code's run on this set is void, because the driver started it 35 s late. So **the two columns come from different machines,** and each is set beside its own limit.

| At the usual pace | Before | After |
| --- | --- | --- |
| Stall share | 0.89% | **0.29%** |
| Its limit: one bare round trip under the same load | 0.30% | 0.28% (5.0 ms; 99th centile 40) |
| Median read; 99th centile, ms | 5.5; 179 | 2.4; 57 |
| Stall between steps; during steps; of first reads; of the newest step, % | 0.49; 0.27; 0.07; 0.06 | 0.17; 0.06; 0.03; 0.03 |
| Datagrams a second at each notary | 2,350 | 300 |
| Requests that passed a barrier | 6,400 | 0 |
| A step is saved: half the machines; 90%; the last, ms | 711; 806; 822 | 939; 968; 991 |
| Waiting jobs have it: the same | 918; 975; 1,102 | 1,093; 1,198; 1,239 |
| The median node during a step: programs; kernel; stolen; idle, % | 11; 22; 12; 54 | 11; 22; 4; 64 |

The bare trip goes to one machine, while a read takes the quickest three of five. That is why a read can match it although some reads fetch cells too.
Steps were slower in this run, and took 737 ms in the run before it on the same machines, so the difference is within their spread. No jobs' machine was last in more than four steps of ten.

| Pace | Stall | Median read; 99th centile, ms | Last rank, s | Idle: nodes; jobs' machines | Barrier reads |
| --- | --- | --- | --- | --- | --- |
| 3 | 1.5% (3.9 to 5.3% while all jobs start) | 3.1; 105 | 1.2 | 60%; 53% | 0 |
| 4, begun 25 s late, so with a backlog of steps | 26% | 22; 2,900 | The backlog shrank | 41%; 14% | 15 |

No healthy node was put in quarantine. At four times the pace the jobs' own machines were nearly full, with the tunnel and the driver's check of each cell, so that row shows the rig's limit as much as the store's.

## What stands in the way

- **Reads at the usual pace are at the round trip.** Only trusting a clock would remove it.
- **A step takes six to eight times bare TCP's median,** while two thirds of the cores idle. That is coordination, and belongs to the write path. Its waits have not been told apart yet.
- **A job's first read takes 55 ms,** about 20 round trips.
- **Each read makes four requests to nodes,** one for each owner. On a network where packets are dear, that and the bytes set the capacity.
- **The committer handles 5,100 packets a second,** five times the median node's. It will be the next machine to fill.

[The real step of 23 GB](real-step-0.8.0.md) has an entry of its own.
