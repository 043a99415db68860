# Observers, quarantine and crashes

0.2.0 reacted only to silence and to slow disks. One node at a tenth of its speed stalled the jobs by 45 to 70%, and one
that clients could not reach stopped every step. A crash cost a step 2.2 s: one timeout, and then the lease.

## Who judges

| Option | Why not, or why |
| --- | --- |
| Clients report their waits | A read's time depends on where its cells lie, so a cold node looks sick. Old clients report nothing, and any user could accuse. Not built. |
| A node times its own heartbeats | It cannot see that nobody can connect to it, and a sick committer makes everyone late. Not built. |
| The committer asks about suspects | This was 0.2.0's way. It needs a suspicion first, and does not scale to asking about everyone. Removed. |
| **Three standing observers for each node** | One mechanism gives second opinions, slowness, blocked ports and crashes. It costs each node 16 small calls a second. |

Clients report only that a node is out of reach, which no peer can see. A sick node is expelled rather than given a new
state, so routing, relays and old clients needed no change.

## Does a write need a particular node?

A late piece could simply go to another node. But a member answers reads from its lease because every write passes it, so
a writer that skips a member in good standing would put a barrier on every read, or a second list of holders into the log.
That was not built.

A write does skip a member as soon as it is expelled. The log counts the cells written in the newest step, and settles the
step once it is whole. Leases cover only settled steps, so the step that is being written waits for none. "Its tile has
not been written at this step" would not do, because ranks share tiles, and "it lies after the newest published step" fails
for arrays that never publish. At first this held only after a proved crash. Extending it to every expulsion removed a kind
of record, and took a new step after a silent failure from 2.0 s to under 1.4 s in the simulator.

## A choked link

The first version let steps take up to 12.9 s. Logging the committer's evidence at every tick showed these causes.

| Cause | Change | What it gained |
| --- | --- | --- |
| Ranks waited for a combiner that had been expelled, since it still answered their probes. | A probe fails for a node that is no longer a member. | In network namespaces a step had taken 22 s, 18 of them after the verdict. On separate machines, steps have since ended within 1.5 s of it, unless the link was etcd's leader's or the node was first expelled as silent. |
| The node counted bytes as it queued them in its sockets, and averaged them, so a choked link passed for a full one for 1.5 to 2 s. | It reads its machine's interface counters, eight times a second. | By itself it lost. With a limit of 26 MB/s, verdicts took 4 to 9 s, against 2 to 4, because an interface also counts the packets that are dropped further on. With 40 MB/s in one direction, seven of eight took 1.4 to 2.5 s, and one 4.0. |
| Handshakes with ranks used a fifth of a core, which was more than on other nodes, and excused it. | A loop excuses lateness only if it wakes late itself. | Not measured apart from the last. |
| It was expelled as silent, registered again, and got its shards back. | A node that returns without a restart is on trial. | A step had taken 6.2 s, with the second verdict after 5 s. |
| A slow committer could not judge itself, and its late answers kept it in office. | An answer that is late without excuse counts as none. | Simulated, it is replaced after 1.4 s instead of 2.0. With the trial, steps are calm after 3 s instead of 9. |
| A writer looked for a silent node every 800 ms instead of every 400. | It counts from the last answer. | Up to 0.4 s. |

A thin link that never queues used to pass unnoticed. Padding every probe would cost an idle node 30 MB/s, so an observer
pads one after a small answer that was slower than another's, once in ten seconds at most.

## Healthy nodes that were taken out

- In a step of 5.85 GB to 16 nodes every link was full, so nobody did more than the median, and three or four nodes were
  taken out within a minute. Now a full link excuses a node, and so does the lateness of most others.
- "Clients cannot reach it" came 2 s after a restart. Idle clients found their old connections dead one after another, and
  the new run had no clients yet, so one complaint was enough. Starved clients complained too. Both have a story now.
- Two nodes on each of four machines of two cores were taken out 17 times in five minutes. Padded probes were compared after
  an allowance had been taken off, which made nearly any difference threefold, and a node that waited for a core seemed
  idle. With both mended, eight nodes and their clients on four cores ran for three minutes, and five on four or eight cores
  through 30 restarts, with no verdict. Nor was there one in five minutes on those four machines. The price is that a node under a processor quota now counts as busy.
- A stricter limit for coming back from quarantine kept a healthy node on a crowded machine out for three minutes. It now
  applies only to the trial.
- At 256 nodes a busy node's load reached the committer a second late, through its relay. A change is now news.
- Probes used to be held at their subject, so that a crash showed at once. A slow clock then looked like a late answer, and
  correcting for that kept one node in 100,000 simulated runs out for good. Probes are no longer held.

## Crashes

A firewall refuses connections too, so a crash is an orderly close followed by a refusal. A killed process takes about 0.1 s
to free its memory before the kernel closes its sockets, and a probe that arrives meanwhile turns the close into a reset. A
crash was then found only by its silence. So observers keep one connection on which they send nothing. The committer's
observers take over without a vote, which took the verdict on a crashed committer from between 0.33 and 0.49 s (three trials) to
0.06 s (one).

After a crash 95% of the ranks finish within 0.45 s, but one or two took a second. Their machine lost 1.6% of its first
packets of connections, which Linux sends again only after that long. A caller now dials again after 200 ms. A test shows
that, but it was not timed on separate machines.

## Rules that were switched off in turn

Each was judged by the stories of sick nodes, large clusters and slow disks, and by 100 seeds.

| Rule | Outcome |
| --- | --- |
| No extra time for a node or committer that refuses connections; delays noted from a relay's word; a cap on the timeout's stretch; a node with more requests or processor time than the median is busy | Nothing failed. Deleted. |
| A slow disk must lag 20 times as much as the others | Nothing failed. Replaced by "unless most lag". |
| Most nodes are late; half a core is busy; no shards for 15 timeouts after a bad disk | Nothing failed, but they only ever spare a node or stop it flapping, and the first was needed on real machines. Kept. |
| Terms that double | Nothing failed. Kept, with a new story. |
| The busiest of slow links; complaints against the median; patience when most are silent; waiting for better nodes than a bad disk | A test failed. Kept. |

## Figures

`forecast` at the `eighth` size, on 8 nodes of 4 cores and 4 client machines, with TLS. One run of 585 s met all of these
faults in turn, while other work shared the network. No call failed, and no cell was wrong. Between faults the jobs stalled
0.1 to 0.4% in each 5 s, and a step took 0.3 to 1.3 s, mostly 0.6. The last two columns cover the two steps and periods of 5 s that
began 3 s or more after the fault.

| Fault | Verdict after, s | Step that met it, s | Later steps, s | Later stall, % |
| --- | --- | --- | --- | --- |
| Link cut to 100 Mbit/s, the last time the committer's | 2.1, 4.0, 2.4, 2.1 | 2.7, 2.2, 2.2, 0.7 | 0.3 to 1.2 | 0.12 to 0.30 |
| A tenth of the speed | 1.3, 2.3, 1.4 | | 0.4 to 0.7 | 0.16 to 0.50 |
| Clients cannot reach it | 2.5, 2.3, 2.0 | | 0.3 to 1.0 | 0.19 to 0.44 |
| Nobody can reach it | 2.6, 1.2, 3.0 | | 0.4 to 1.0 | 0.21 to 0.71 |
| Cut off from its peers for 45 s | 0.9, 1.0, once each | | 0.7 to 1.2 | 0.12 to 0.23 |
| A crash during a step, the last time the committer's | 0.19, 0.09, 0.10, 0.06 | 1.01, 1.03, 0.94, 0.46 | 0.3 to 1.2 | 0.16 to 0.40 |

The longest read took 0.71 s. The second choked step began 2.9 s after the fault and took 2.2 s, a miss. Probably the readers had
turned away, and the idle link passed its probes until the step came.

In three earlier runs, one of the three machines with a member of etcd stalled the jobs by 40 to 70% for 5 to 10 s when its
link was choked. The other two did not, so that was presumably etcd's leader, which every lease depends on. Nothing moves it.

With 25 seeds in place of 3, two of the 400 stories of `SickNode` miss their bound, both with a sick committer.

With clients that give up after 3 s, none of 236,000 operations failed during 30 planned stops on 8 cores. On 4 cores, where
reads took up to 14 s all along, 17 of 38,000 failed during 10 stops, all in one process of 48 threads.

## The calm main job, beside 0.2.0

The same machines ran both releases in turn, each time on a new cluster, for 80 s of which 50 were timed.

| Release | Stall, % | Of it, readers of the newest step | A job's first read, median ms | Median step, s |
| --- | --- | --- | --- | --- |
| 0.3.0 at `17ff4d3` | 0.164, 0.189, 0.165 | 0.039, 0.065, 0.049 | 43, 38, 44 | 0.33, 0.32, 0.40 |
| 0.2.0 | 0.111, 0.139, 0.098 | 0.014, 0.034, 0.010 | 33, 36, 33 | 0.68, 0.65, 0.59 |

So steps take about half as long, and **jobs stall about half as much again**. Over half of the difference is at the newest step.
There 0.2.0's median read finds its cells waiting, probably because its longer steps leave time to fetch them. Most of the rest is
in first reads, and its cause was not found. They now wait for a second clock. They were also hedged for their handshakes, but
ending that did not help. In an earlier run, helpers served 14% of the reads and the mirror moved 5.5 GB, which 0.2.0 does not do.
On one machine, a process's second read took 10 to 18 ms against 4, while it opened connections for reading ahead.

Earlier in the day 0.2.0 alone ranged from 0.08 to 0.34%, with the other traffic on the network. Clients with full links were not
measured again.

## Lateness that made work, in 0.4.0

| Problem | Change | What it gained |
| --- | --- | --- |
| Padded probes of 512 KiB filled links of 1 or 3 MB/s, and kept each other late. A read of 64 KiB failed after 15 s of rest. | Padding starts at 8 KiB, and grows only while the best link carries it in 4 ms. A busy node neither sends nor gets any, unless a subject is out. | That read takes 65 and 21 ms. |
| Two busy observers found all their subjects silent, and had a healthy one taken out. | An observer that finds all three late has no say. | The story of it passes, and fails without the rule. |
| A disk's lag included the journal's queue, which a step fills. | It counts from when the disk is handed a frame. | A test shows it. It was not timed on a real disk. |
| Complaints lasted until the next round of probes, so one pause of 0.8 s could add up to a verdict. | They end on time. | In 600 simulated pauses, no quarantine instead of 3. |
| etcd's leader stayed on a choked machine. | A node in quarantine asks the leader on its machine to hand over, at most once in 15 timeouts. | See below. |

**Padding only for nodes that are out** was built first, and was shorter. It mended the slow links as well, but a thin link that never
queues was no longer found: both `ThinLink` stories failed, with writes 4 to 14 times as slow as in calm.

**The excuse at 40 MB/s stays.** A third of a link's own peak would fit any hardware, but one burst would then make a full link look
broken, and under a steady load a broken link would look full. That was reasoned, not measured.

These are the stalls of the scorecard's row `load/choked-etcd-leader`, whose target is 0.4%. The machine was shared and busy, and the
runs are too few to rank the variants.

| Variant | Stall, % |
| --- | --- |
| None of these changes | 0.62 |
| No say for late observers | 2.53, 3.63 |
| That, and moving the leader | 1.36, 1.23 |
| At a load average of over 200, in turn: none of these changes | 91, 85, with 785 and 2 failed calls |
| And the first three and the move | 37, 43, with none |
| All of them, at a load average of about 75, and of 55 to 176 | 0.71, 50 |

Row `load/choked-node` stalled 38% at that higher load. Side by side, at 130 to 220, it stalled 71% with these changes, with 2 failed
calls and no verdict, and 64% without them, with one verdict after 30 s. Probably every node waited for a core and so was excused. Whether
a choked link is found as quickly as in 0.3.0 has thus been shown only in the simulator.

### Detectors and timers

Only the committer takes a node out. The others that still notice lateness choose whom to ask next, or report.

| Who | 0.3.0 | Now |
| --- | --- | --- |
| The committer | Silence, crash, disk, lateness, complaints | The same |
| A member | The committer in an election, its relay, peers for a barrier, a second clock, a voucher, the forwarder, a quiet connection | The first three. The forwarder serves only clients of 0.3.0. |
| A client | Probes in nine places | Probes in four, under one budget. Writers report in three, and follow the map. Sentries are new. |
| Named durations in `placement`, `rpc`, `node/member`, `node/replica`, `client/cluster`, `client/write` and the framing | 46 | 59 |

So the goal of one judge with fewer timers was missed. A barrier that its relay or the committer does not answer still goes to etcd.

The `NoFault` stories check that a crowd moves at most 1.1 times the bytes that it needs, on links of 3 to 130 MB/s, also with half of
the clients starved. At first the slow ones seemed to move up to 8.9 times as much. Padded probes were the first guess, but the test had
counted messages more than once.
