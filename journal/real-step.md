# The real step on 64 machines, with grants

## The problem

In 0.3.0 the real step failed calls. [Grants](write-grants.md) and connecting on demand were built on one machine, so this is
their first trial at full size: 3,000 ranks and 1,500 jobs, a process each, on 28 machines, and 64 nodes of 2 cores with TLS.
Write-back was put off. The machines are virtual, and their tunnelled network uses the same cores.

The roofline is bare TCP beside the same jobs: **4.8 and 5.0 s** on the slowest machine, and 3.0 on the median one.

## Trials

No call failed in any of these, no job read a wrong cell, and no node was taken out. The last column is the jobs' p99 during a step, on
the median machine and the worst.

| Variant | Steps, s | Jobs' p99, s |
| --- | --- | --- |
| Grants (724c288) | 18.7, 9.9, 8.3 | 0.18, 1.1 |
| The same, while write-back ran | 18.1, 13.7 | 0.14, 1.7 |
| The same, under a profiler | 17.3, 12.2 | 0.18, 0.8 |
| A slow write's commit waits up to 100 ms to share its batch (c0d1b4a) | 17.9, 12.2, 11.8 | 0.28, 0.7 |
| That, and cells are packed before the grant | 21.9, 11.2, 7.7 | Not taken |
| Both, and the credit tolerates a queue of 100 ms instead of 20 (24 of the 28 machines reported) | 14.9, 9.9 | 1.0, 5.5 |

Nodes took in 1.06 times the two compressed copies. None of the three changes gained more than the noise, and the last
cost the jobs much, so none was kept.

## Where the time goes

- **A step ends with its slowest node, and that was the committer in both trials that looked.** Most nodes had their cells after 5 or 6 s,
  and the quickest machines after 2 or 3. The committer's took 9 s, with 12% of its cores idle. It answers about 2,000 requests a
  second from its 63 followers, of which over half come when nothing is written.
- An ordinary node's cores are half idle. Of the rest, the tunnel takes two fifths. Upwell's share has a flat profile, in which
  TLS is an eighth.
- **A process's first step takes twice as long.** The ranks use 290 core-seconds instead of 105, mostly to fault in fresh pages, and
  they open 22,000 connections.

## A wrong guess

etcd's machines were slow in the first profile, so we blamed one append for each commit. Batching them left the number of requests between
nodes almost as it was, at 7,400 a second against 8,100.

## Next

Relays begin at 96 members. Beginning at 16 would take most of the followers off the committer, and add a hop to each barrier. Three
attempts to try that ended when machines were lost, so it is unmeasured, and the limit stays.
