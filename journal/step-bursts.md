# A step's burst, from 8 nodes to 512

## The problem

At 256 nodes a step of 12,000 commits took 2.4 s, and readers stalled 12%. The guess was that every
node applying every commit was the limit, and that the committer would have to judge records and filter
them by shard. `perf`, folded over the five seconds between steps, put applying at a sixth of the nodes'
time. The rest was waking processes, faulting in pages, and reads that queued behind writes.

| Found | Change |
| --- | --- |
| An application took 2.6 µs and kept about 450 bytes, so a step faulted in over a gigabyte. | One parsed message is reused, shards are worked out by dimension, and unarchived commits are packed: about 1.2 µs. |
| Tasks run in the order in which they woke, and a step wakes thousands. | Pieces and commits pass a pacer, 16 for each look at the sockets. |
| Both limits that start a checkpoint were reached inside a burst. | One that is nearly due starts when a burst ends. |
| Answering 10,000 polls a second kept the committer's thread busy, mostly in waking members. | A third as many. |
| The driver's threads shared a node's two arenas. Real ranks are separate programs. | `upwell bench` has its own allocator settings. |

Filtering was not built. It could save at most the remaining 1.2 µs, which on separate machines is 14 ms
a step, and it needs a second way to reach the log's state. Merging one process's writes into one commit
would have helped the driver alone.

`forecast` at the `huge` size with a short preload, four steps, over TCP on a quiet 32-core machine. One
run each, on machines of one kind whose speed varies.

| Build | Step, s | Stall share |
| --- | --- | --- |
| Before | 2.7 | 13.6% |
| The first three changes | 2.2 and 2.4 | 1.7% and 2.8% |
| Fewer polls, and the driver keeps its pages | 1.9 | 1.5% |
| The same, and nodes keep freed pages for 10 s | 1.5 | 1.0% |
| The same with 32 arenas instead, for the nodes too | 1.2 | 0.6% |

Nodes kept their settings, since their [bound on memory](resident-memory.md) was measured with them.

## What breaks first

**It was etcd, and for good.** With 256 or 512 nodes on 12 cores, the cluster fell over under load and
stayed down. The logs and the profile showed how. Once the committer was a third of a second late, every
node sent its own barriers to etcd, and repeated each slow call every 120 ms. etcd then had no time for
the committer's. All but 16 members shared the last turn to stand, so hundreds stood at once: 6,206
candidacies, 513 expulsions and 39,373 failed operations in one run.

Now direct barriers are spaced by the number of members, repeats wait longer while etcd is slow, and
late candidates stand eight at a time. The same run has no failover and no failed operation.

**Now it is the committer's one thread**, which sends every batch to every member. With the load of
`huge`, 384 nodes took 1.45 s a step and stalled 3%. At 512, before the driver had its own arenas, the
committer missed 4,037 barriers, and those nodes read the log from etcd: 7 s a step, a stall share of
69%, and 141 MiB on one node, though nothing failed. [Relaying through a tree](relay-tree.md) came next.

## Why steps had become slower than in 0.1.0

At 8 nodes on 32 cores, a `small` step took 128 ms against 0.1.0's 87. Profiles of just the steps showed the
committer's loop busy from the first write to the last answer, in both releases. So whatever else a loop does in
that time lengthens the step, and 0.2.0 gave it more: twice the requests, since a slice that is read ahead is also
reported, and four times as long in page faults once the cache is full. Why the faults cost more was not
found. On another machine, both releases took about the same number of them.

Half of the loop's time was system calls, TLS and the faults of inbound buffers, which need none of its state.
So in a burst it now lends the sockets of small messages, as it does those of large ones. Median steps in ms, with a
step each second or two and all cells in memory, one run each:

| Lent in a burst | `small`, 32 cores | `small`, another 32 | `real`, 32 cores | `small`, 12 cores, no sweeps |
| --- | --- | --- | --- | --- |
| 0.1.0 | 73 and 84 | | | 84 and 92 |
| Nothing | 93 | | | 102 |
| Answers without cells, eight to a trip | 76 | | | 97 |
| All small writes, to threads that linger | | 82 | 130 | 89 |
| **Small reads too** | | 68 | 115 | 101 |

Lending costs more processor time than it saves, and gained nothing on 12 cores, so it needs 16. With sweeps on
12 cores of a busy machine, a step took 178 ms against 0.1.0's 136. I blamed lending, and made it pause when a call
had waited for its thread. But with no lending at all it took 192 against 164, so the pause was removed. Where the
whole cluster and its clients are short of processors, steps are still slower than in 0.1.0.

Keeping freed pages for 10 s was tried only together with lent reads. It did not reduce the time spent returning
pages, saved 18% of the faults, and was left out.

## What did not improve

- **Reads during a step at 8 nodes.** The pacer left their p99 near 10 ms over TCP, 7 times the quiet
  one. Switch events show the driver's and the nodes' threads preempted for up to 10 and 5 ms. That
  is a suspect, not a proof.
- **The stall share on 64 virtual machines** is 3%, against 1.7% on 8. In a burst's first 100 ms a bare
  TCP echo between the same machines takes 37 to 86 ms, against 10 to 14 with 8, while a node's thread
  is 40% busy. So most of that wait is in the test's tunnelled network, and a real one may differ.
- **`huge` with its whole preload still expels nodes with no fault.** Two runs had 3 and 6 expulsions,
  and no failed operation. Only one fell in a timed run; five came in the preload of 12 GB. The
  256 nodes share one disk, so its lag is the suspect, but the log does not say whether a node was slow
  or silent. In the run with that failover, one node peaked at 141 MiB, against a bound of 128.
