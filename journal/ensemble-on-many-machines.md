# The write path on separate machines

## The questions

On one machine, nodes and clients share their cores, and no link is ever full. So it cannot answer these.

1. **Does the rate grow with the nodes?** The ensemble runs with all 155 members, 7,440 writers and 2,880 readers, on 16 nodes and then on 64. A node's rate should hold
   within 20%. With two machines cut off at the peak, no call may fail.
2. **Does the real step of 23 GB come within 1.3 times bare TCP** on the same machines, while readers' 99th centile stays under 100 ms?

**All four targets are missed.** No cell was wrong in any run.

## Method

Each node had a virtual machine of 2 cores, and 4 GiB of `memory`. Clients had machines of 4 cores, 16 of them for 16 nodes and 32 for 64. Each ran writers and readers, as threads of 43 processes,
and each thread connected by itself. The archive was SeaweedFS on 5 and 14 machines. All had TLS and three copies. The network is a tunnel on the machines' own cores, and hosts took up to 70% of single
machines' time ("stolen"). Each case is one run. The scripts are on the branch `machines-rig`.

Fields had 1 MiB, so they took the bulk path. All members began each step together, and every step was kept. The code was a765bce7, except in the last two runs. Those had 8028aa3b, whose
collective writes wait for a rank that queues.

## The ensemble

| Nodes | A step, and its period | Steps, s | Result |
| --- | --- | --- | --- |
| 16 | 1.95 GB, 15 s | 8.8, 7.0, 7.5, 20.1, 14.4 | No call failed. |
| 16 | 7.8 GB, 35 s | 72 | **19 members failed** in the next two steps. No node was taken out. |
| 64 | 7.8 GB, 15 s | 9.7, 18.8 | Two healthy nodes were put in quarantine amid the third step. Then **152 members failed**. |
| 64 | 7.8 GB, 25 s | 10.1 | The committer and etcd's leader were cut off 3 s into the second step, for 20 s. **All 155 members failed.** |
| 64 | 7.8 GB, 25 s | 16.7, 15.3, 11.0, 22.2 | No call failed. Two healthy nodes were put in quarantine amid the last step. |

In the two runs with no failure, all 2,880 readers woke within 0.55 s of the last save. The target is 0.5 s, and 0.6.0 took 5 to 12.

### The rate

The first row and the last three give each node the same 366 MB in a step.

| A node takes in, MB/s | 16 nodes | 64 nodes | Change |
| --- | --- | --- | --- |
| Over the best step | 52 | 38 | -28% |
| Over the median step | 42 | 24 | -43% |
| Over the worst step | 18 | 16 | |
| The median node, in a step's first 6 s | 64 | 47 to 59 | |
| Bare TCP, until the last machine is done | 108, 130 | Not run | |

**A step lasts as long as its slowest machine.** A member commits when its last field is on three nodes, and each member has fields on most nodes. The two slow steps on 16 nodes came while one host
stole 63% of its node's time. That node took in 24 MB/s. Among 64 nodes and 32 machines of clients, several were always starved like that, while the median node was 44 to 58% idle.
So the loss of rate may belong to these machines, and no run tells that apart from a limit of the store.

| Candidate | What was seen in a step's first 6 s |
| --- | --- |
| A node's cores | Upwell took 25 to 40% of one core on the median node. The kernel, with the tunnel, took about a third of both. |
| The links | They have no rate of their own, and carried twice as much bare TCP. |
| The disks | They were 10 to 14% busy. |
| The archive | On 16 nodes one of its machines was full, but no writer had to wait for room. |
| The committer | Its machine was among the four busiest in each run with no failure. It answered 2.6 commits for each part, since a gathering sends its ranks away to ask again. That work grows with the ranks, and no further node shares it. |

**Extrapolated, not measured:** 256 such nodes would save 2 to 3.2 GB/s if they held the rates of 64, and less if the fall goes on. The full ensemble needs 200 GB/s. It has the same ranks as here, so the
collapse below would meet it too.

### A rank that queues failed its member

In the second row, all 48 ranks of a member began together. 30 had their parts at the committer in about 6 s, and the others had not come 30 s later. Nodes serve writes in the order in which they came,
and the guess was that this would keep a member's ranks together. But each node has its own queue, and a slow node's grows by over a timeout. Being queued counted as progress only for that rank.
It now tells the gathering that it is under way. **That case was not run again,** and the last two runs had no such queue. Some steps there took 50 s of the `write_window` of 60, which would give way next.

### A change of the map collapses the committer

This is open. In both collapses three quarters or more of the ranks failed because the committer "did not answer in time". Its machine was 80 to 90% busy or stolen for the whole time, while the median node
was 58 to 69% idle. Once the ranks had given up, the cluster was whole again with no operator.

| Seconds after the cut | What the logs show |
| --- | --- |
| 1.7 to 9.4 | 48 candidacies for committer. The first came from a starved machine. |
| 9.4 | The committer that lasts makes its first move. |
| 13.5 | It expels the old committer. |
| 25 | It expels three healthy nodes, which it has not heard since it took over. |
| 23 to 64 | Every rank gives up. No member's step has committed. |

The cause is inferred from the code, and no profile confirms it. A rank sends its commit by way of a node that it has staged on. But once that fails, or it must stage again, it goes to the committer itself.
So a change of the map sends thousands of handshakes to the one thread that all are waiting for, and each must follow the map as well. Small writes [no longer go on alone](failover.md#ranks-that-went-on-alone), and large ones still do.
The last run outlasted two quarantines, but no further step followed them.

The simulator then showed that cause: when a node joined or the committer died amid the commits, 30 of 40 ranks greeted the committer. A rank now keeps to the nodes that have its cells, tries each of them in turn,
and goes to the committer itself only after four failures. None of the 40 does so now. Only separate machines can answer the question that is left: **does the same run, with two machines cut off at the peak, now fail no call?**

### False quarantines

This is open too. In each of the two runs on 64 nodes that reached a third step, two nodes were put in quarantine within 0.4 s of each other, as out of their clients' reach. It was 6 to 9 s into a step.
The log does not say who complained. One starved machine has 230 ranks, and few other clients are at work late in a step, so its complaints alone may pass for a quarter of a node's clients.
A fifth node, whose host stole a third of its time, was put in quarantine as slow.

### The first try

That had b2795502, and fields of 512 KiB, which is the largest write that is combined. So it missed the bulk path. Members wrote as fast as they could, and ran ahead of a window of two steps.

| Nodes | A step | Result |
| --- | --- | --- |
| 16 | 3.9 GB | 23 members failed in five steps. With 0.6.0, 11 failed in two. |
| 64 | 3.9 GB | No call failed, and steps took 13.7 and 12.0 s. Readers woke 0.7 and 9.3 s late. |
| 64 | 15.6 GB | 4 members failed in two steps. |
| 64, two cut off 7 s before the first step | 3.9 GB | No write failed, and 83 reads found their step dropped. Two healthy nodes were put in quarantine. |

Single ranks starved for over 30 s while other members did four steps, since the fair queue let each newcomer start far ahead. One user's writes have waited in their order of arrival since.

## The real step

This ran once, with b2795502, from 16 machines of writers and 8 of readers. It wrote 23 GB from 3,000 ranks to 64 nodes with two copies,
in one collective write, while 1,500 jobs swept. Bare TCP sent the same bytes just before, with no jobs.

| Step | Upwell, s | Bare TCP's slowest machine, s | Its median machine, s |
| --- | --- | --- | --- |
| First | 21.7 | 10.2 | 6.1 |
| Second | 17.5 | 14.4 | 6.0 |
| Third | 11.1 | 11.8 | 5.5 |

One slow machine set bare TCP's time, and a collective step also ends with its slowest. Against that, the steps took 2.1, 1.2 and 0.9 times as long, so the worst misses the target of 1.3.
Against the median machine they took 2.0 to 3.6 times. The first step also connects. In a step's first 5 s, readers' 99th centile was 60 to 104 ms on six machines, and 171 and 2,219 on the
two slowest, one of which was as bad between steps. That misses the target too.
