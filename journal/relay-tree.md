# Past 256 nodes: relays, and who is expelled

## Why healthy nodes were expelled

Nodes now log why they expel. To provoke it, 256 nodes and 12,000 ranks ran on one machine of 8 cores, four
times as crowded as where it was first seen.

**The judge's own lag.** Three runs expelled 59, 0 and 119 nodes, every one for silence. In the first, 56 went
in one tick, and those that we looked at had been silent for just the same 1,026 ms. Members do not fail in
step, so the committer had not got round to their heartbeats. It discounted its own stalls, but not a backlog
on its sockets, during which its timers still run. Now it asks two other members to reach the suspect, and
waits four timeouts unless one fails to. Their answers queue where the heartbeats do, so a backlog delays the
verdict too. They are asked after half a timeout, so a real failure is found no later than before.

**Load taken for a bad disk.** A disk was judged against the 75th percentile of all members' lag, and an idle
member has none. So when a load fell on under a quarter of the nodes, any that lagged by 2 s was expelled.
This was the first suspect. The simulator shows it, but no real run did. Disks that lag in company now get 10 s.

**Not a fault at all.** After a restart with 2.9 million unarchived commits, a node was expelled as "silent for
25 s". By the code, that is the last committer's *previous run*, whose silence is counted from when its successor
replayed the record of its election. The message now says so. The run was not repeated.

**What is left.** With these changes, three runs at 256 nodes on 8 cores expelled 0, 5 and 0, and eight at 128
expelled 3 in all, in one preload. The old code expelled none in ten runs at 128. The five had not been
heard by a new committer. Observers could not reach the three either, so they had probably had no CPU for a second. From outside, that is a hang. Waiting longer
whenever several members have lately been late might help, and was not tried.

## The collapse, in the simulator

Each message now keeps its sender and its receiver busy, and etcd takes calls one at a time. The test makes
the committer of 256 nodes 0.7 s late, once, while a client writes. The cells give the slowest write from 4 s on.

| etcd's time for a call | No spacing of direct barriers | Spaced, as in 0.1.0 | Relays |
| --- | --- | --- | --- |
| 1 ms | under 100 ms | under 100 ms | under 100 ms |
| 2 ms | 573 ms | under 100 ms | under 100 ms |
| 4 ms | 1,521 ms | 1,577 ms | under 100 ms |

An idle cluster recovers in every case. The writer matters, because each barrier then needs a read as well.

## The tree

Groups go by a node's place among all nodes, up or down. Dealing the living members out to relays would move
every connection whenever one failed. A follower waits longer for its relay than the relay does for the
committer, so a late committer sends only the relays to etcd. Progress is passed on member by member. The least
of a group would be shorter, but is wrong if two nodes disagree about who is in it.

In the simulator, with 256 nodes and 100 µs a message, 100 writes in a row take 0.76 s with relays and 11.9 s
without. On 64 machines of 2 cores, 512 nodes with TLS missed no barrier, where 4,037 were missed on one machine
before, and none was expelled.

**But a step there still took 6.1 s**, against a target of 2. All 12,000 ranks and 1,500 readers were on one
client machine of 8 cores, behind a tunnel. That machine is the suspect, and the run was not profiled.
On the crowded machines, steps at 128 nodes took 13 to 38 s with relays, and 3 to 21 s before. Relays make more
polls in all, which costs where all nodes share the cores. Other changes lie between those builds too.
It did not come back with 64 nodes held to 4 cores: steps took 2.1 to 2.3 s before, after, and with relays forced on.

## What breaks next

This is arithmetic. Heartbeats still go to the committer, eight a second from each member. At 40 µs each they take
a third of its thread at 1,000 nodes, and all of it at 3,000. Every node also gets every commit. The run above sent
1 GB between nodes for each step, and that grows with nodes times ranks, so a relay sends its group about 30 MB a step.

## Brinewater's real step

`benchmarks/real_step.py` wrote 23.4 GB from 3,000 ranks on 16 machines to 64 nodes of 2 cores, with TLS. Bare TCP
moves the two copies in 4.5 s there, and the slowest disk syncs its share in 1.7 s. Alone, the step took 8.8 s, with
the nodes' cores 60 to 95% busy, mostly in the kernel. With 384 jobs sweeping it took 24 to 40 s, and they stalled 11
to 28%. That was not profiled. The S3 server was overloaded by then, and later ran out of memory and disk.
