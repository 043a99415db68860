# Any node can serve: one list of holders

## The problem

In 0.2.0 a chunk was warm on one node only. Helpers served only crowds at one step, found by two detectors that
counted readers, so a popular region whose readers were at different steps stayed on its owner. The second member
was asked only when the owner was silent, and was then cold.

## The design

[The protocol](../docs/protocol.md#holders) has the rules. These were the choices.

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

`benchmarks/newest_crowd.py --steps 5`: 1,500 readers and 60 sweeps, on 64 nodes that share 8 cores, with TLS.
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

## A warm successor

192 sweeps on 8 nodes and an archive of 20 MiB/s, one run each on a quiet machine. Stall in the 10 s after:

| Disks | Planned stop | Kill | Drain |
| --- | --- | --- | --- |
| Room for two copies | 0.2% | 0.2% | 0.1% |
| Room for one | 28% | 16% | |

A planned stop could hand its hot blocks over even where the disks are full, by evicting others. That was not built.

## What an overload taught

The main job ran with 564 jobs and reads of 2 MiB on 24 machines, from four others. Those four had the bottleneck,
at about 450 MB/s each, which I saw only when I split the stall by machine: in 0.2.0 it ranged from 0.4 to 19%.
So the runs say nothing of hot owners. But the first version of holders stalled 55% where 0.2.0 stalled 7%, because
each of these added bytes to a link that was full:

- The mirror rested twice as long as each copy took, but did so for eight owners at once, which came to 400 MB/s in
  all. Now blocks come one at a time, with 24 rests while clients use the node.
- The patience before a hedge was capped at 250 ms, and a process had two free hedges a second. With a process for
  each job, that is a third of its requests. Now patience follows the usual wait, and a free hedge comes every 5 s.
- A guess was given up after 2 s, or refused by one node after 100 ms, and then travelled again in whole.

With the mirror mended the run stalled 21%, and the busiest node sent 1.6 times the mean, against 2.0 in 0.2.0. The
other two changes came after it.
