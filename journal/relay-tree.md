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
heard by a new committer. Observers could not reach the three either, so they had probably had no CPU for a second. From outside, that is a hang.

## The cure: a timeout that adapts

That was no cure. Run again on two such machines, the same load brought the cluster down for good: one run was stopped after five minutes, and
the other had 14 expulsions, 2,733 candidacies and 115,430 failed operations. The profile showed etcd with up to 28% of the
machine. Every timeout was a fixed part of one second, so once the committer was a third of a second late, members turned to
etcd, which made the committer later still. Each earlier fix had patched one of those timeouts.

Now all of them stretch together, by the delays that healthy peers have lately shown (`placement/adaptive_timeout.h`). With
that alone, 256 nodes on 8 cores were given up to three times the load that they could carry. Steps queued for up to
66 s, but three runs had no expulsion, no takeover and no failed operation.

Two machines then ran 256 nodes for an hour each, with a step of 12,000 commits every 20 s and 300 jobs. Steps took 4 to 18 s. No
node logged so much as a warning. That build did not yet have relays vouch for their followers. The one that does was given the overload
three times more. It expelled nobody, but 0, 45 and 1,950 calls failed. The 45 were writes that timed out after nodes had closed their connections.

- A longer fixed timeout was not tried. It would slow every failover, and some load would still exceed it.
- A hang in a large, overloaded cluster now takes up to 16 s to be noticed. A crash does not, since a refused connection
  is no sign of load. Under 16 members nothing stretches, so the main job's failover is as it was.
- The adaptive timeout also prevents the collapse of the next section. The planted bug `fixed-timeout` brings it back, and
  the table's cases run under that.

One verdict is still in doubt. In the run of the real step below, one of 64 nodes was expelled because its disk lagged by 2.1 s
while no other's did. Whether that virtual disk really stalled is not known.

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

But a step there still took 6.1 s, with all ranks on one client machine. That machine was the suspect, wrongly.

## Where a step's time went

**128 crowded nodes had regressed.** On one 8-core machine, the same load took 1.8 s a step in 0.1.0, 2.0 s before the relays
and 3.6 s after. Relays polled the committer and were polled in turn, so nodes woke for many small batches, and wrote a bookmark
for each. The scrub also read every fresh piece, and several loops looked through all shards at every batch. Amid a burst,
followers now poll ten times a second. The scrub leaves fresh pieces alone, and the loops know their node's own shards. That gave
2.2 s. Near the machine's limit small costs add up, because steps then overlap. That is why the earlier figures ranged so widely.
The gap is not closed, though. An hour later, with other changes in between and a busier host, three runs of each in turn gave
4.0, 21.8 and 4.4 s, against 2.8, 2.1 and 2.4 s for 0.1.0. Those runs were not profiled.

**512 nodes on 64 machines of 2 cores**, with 12,000 ranks on 16 others (`real_step.py --model huge`) and 1,500 sweepers:

| Code | Steps after the first, s | Stall share |
| --- | --- | --- |
| Before | About 5 to 16, so that they fell behind a period of 10 | 27% |
| Relays vouch for followers, and the pacer's turns grow with the cluster | About 4 to 9, with a period of 8 | 5% |
| The same, with the committer's seven neighbours stopped | 2.7 to 2.9 | 1.3% |

The other machines were half idle throughout. Between steps, heartbeats alone kept the committer's machine 60% busy. During a
step its thread spent much of its time on them too, and the pacer let 8 commits through for each round of its sockets,
however long that round was. The mean commit waited 5.8 s inside the committer.

**Must every node apply every commit?** It costs each node 1 to 3 µs a commit, or 15 to 35 ms a step, and no write waits for
it. In the profile of an ordinary machine, with its eight nodes, it was under 2% of the time. So neither filtering nor summarising
the log was built: they would save nothing on the path that matters, and need a second way to reach the log's state. What does
not scale is that every rank calls one thread. A model avoids that with [prepared parts](../docs/cycles.md), which make a step one commit.

## What breaks next

The committer's thread, by the number of ranks and not of nodes. In the last run above it was busy for about 1.8 s a step,
or 150 µs a commit, a fifth of that in sending. 256 nodes took as long as 512. So on such cores, 2 s allows about
9,000 ranks that commit by themselves. Taking commits in through the relays would be the next design.

The rest is arithmetic. Each relay sends its group the whole log, about 1 MB a step for each follower, and there are at most 16
relays. With the 10 lease renewals a second of each follower, and its polls, a relay's thread is full at about 500 followers, or 8,000 nodes.
The committer's one heartbeat a second from each member fills its thread at about the same size. Before that comes the state
that every node copies and hashes at each checkpoint, which grows with the shards, and the limit of 65,536 shards, at 8,192 nodes.

## Brinewater's real step

`benchmarks/real_step.py` wrote 23.4 GB from 3,000 ranks on 16 machines to 64 nodes of 2 cores, with TLS. Bare TCP
moves the two copies in 4.5 s there, and the slowest disk syncs its share in 1.7 s. Alone, the step took 8.8 s, with
the nodes' cores 60 to 95% busy, mostly in the kernel. With 384 jobs sweeping it took 24 to 40 s, and they stalled 11
to 28%. That was not profiled. The S3 server was overloaded by then, and later ran out of memory and disk.

A second cluster of that shape had enough disk for S3. There bare TCP took 5.9 s on the slowest client, and 2.7 to 4.6 s on the
others. Writes failed on 15 of the 16 clients, and all named one node. The jobs' array has only 32 tiles, and that node owned
the most popular. Its two cores were full before the step began, and during it the node sent 250 MB/s and received 20.

- **Turns at the transfer threads were counted, not weighed.** A turn sends a whole chunk, but receives only what has arrived. Receiving
  now has its own turns, and sending gets fewer while those are short. The same tile's owner then received 80 MB/s.
- **Chunks were merged again and again.** Some twenty ranks write each chunk over several seconds, and each merge copied the
  image into fresh pages. That was over a fifth of a node's busy time. A partly written chunk now waits for a pause.

After that no call failed and no cell was wrong, but the steps took 18.9 and 25.9 s. In the first, 13 of the 16 clients were done
in 12.7 s. Alone, 11 clients took 7.2 to 8.6 s and the other five 11 to 20 s. Three of those five were also the slowest with bare TCP; the rest is
not explained. The jobs waited longer than they computed, because they
ask more of the hot node than it has, and start on time however far behind the others are. Reading a hot tile from both of its
members is the next thing to try. This build also had a fault, since fixed, that made write-back fail now and then.
