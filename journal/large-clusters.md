# Costs that grew with the square of the nodes

## The problem

0.4.0 held 256 nodes, but some events cost each node work for every other node. The scorecard's rows `scale/*` show them, with a network
namespace for each machine, TLS, and data in memory. Each cause was then found by a count: calls by method in the simulator, or a
profile of 64 real nodes. `tests/scenarios/scale_test.cpp` keeps those counts.

## The causes

Each figure is the one that its change aims at, but most were taken with several changes made together.

| Event | Cause | Change | Count before | After |
| --- | --- | --- | --- | --- |
| A commit | It waits for a second node's bookmark, and that node polled for the log only every 0.3 ms for each member. | A node that is asked for its bookmark polls without a pause. | 28 ms at 96 nodes | 5.1 ms |
| A full restart of 256 | Each node asked every witness, ten times a second. | The first witness asks all, and the others ask the first four, which pass on what they have heard. | 173,087 calls | 8,613 |
| The same | Each node read the whole log, and each read goes to all three members of etcd. | Nodes pass pages of the log down a tree. | 28 GB from etcd's machines | 1.2 GB |
| The same | With no committer, all nodes raced to append their registrations, and so did the candidates. | Nodes take turns. A candidate that loses appends again at once. | A committer 1.08 s after the first registration | 0.69 s |
| 64 nodes join 256 | Each newcomer asked every witness. | As above. | 18,140 calls | 192 |
| The same | Each change of members gave every node three other subjects to observe. | A node keeps its subjects for 8 ms for each member. | 3,641 watches | 1,482 |
| An election | A candidate greeted every node, within a quarter of a timeout. | All candidates poll the same 33. | 254 handshakes | 33 at most |
| A step of 12,032 ranks meets a takeover | Each rank staged again, and came to the new committer alone. | Its combiner repeats the request there. | 11,819 commits, 2.1 s in the simulator | 705, 1.6 s |
| The same | Each commit's wait for its bookmarks looked through all members, whenever it woke. | A batch's commits share one wait. | A fifth of the simulator's profile | Not among its first 14 functions |
| 1,500 new processes read from 64 nodes | A late handshake brought a probe, on a second connection. | The probe waits for the connection that is being opened. | 193 connections for each process | 69 |

## Why a page from another node is safe

A starting node takes all batches but the last of its barrier from its parent. The last comes from etcd, and has the checksum of the one
before, which has that of the one before it. So a page of another log stops the node before it testifies, registers or answers. A
running node never uses pages.

What a witness said is passed on only between nodes whose logs end in the same batch, with the same checksum.

## Options that were not built

| Option | Why not |
| --- | --- |
| Send the batch with the request for a bookmark | The standing poll already carries it at the same moment, needs no new field, and also serves a committer of 0.4.0. |
| Pass the finished state down, in place of the log | Each node builds its own lists of pieces from the records. It would need a second way to reach them. |
| Keep the whole log on the relays, for newcomers | It may be 512 MiB. A page is kept for ten seconds, and only if somebody has asked for it. |
| Resume TLS sessions without a new key exchange | It would save much of a handshake, but a stolen node key would then open recorded traffic. |

## What went wrong

A candidate's second append changed the timing of an old scenario, which then failed. A node whose clock had stood still took over a log
that had been put back, and compared it with the archive only two seconds later. By then the log had outgrown the archive's newest pulse.
The race was there before. A node now compares them as soon as it takes over.

Another scenario then had a write wait 3 s, although its dead members were expelled after one. Both nodes from which its client followed
the map had failed together. A follower now leaves its first silent node after 1.5 s, and that write takes as long.

## Measurements

These are rows `scale/*` on one machine of 32 cores that ran nothing else, with 0.4.0 and these changes in turn. Every run is given, and
most rows ran only once. No cell was wrong.

| Figure | 0.4.0 | Now | Target |
| --- | --- | --- | --- |
| A commit at 3, 16, 64, 96 and 256 nodes, ms | 3.2, 4.3, 18.4, 28, 4.7 | 4.1, 4.0, 4.4, 5.1, 5.3 | Within 1.5 times that of 3 |
| A restart of 256 nodes after 120,000 commits, s | 27.3, 32.2, 29.9 | 10.0, 14.8, 9.2 | 10 |
| Its connections for each node | 299, 469, 480 | 38, 260, 46 | |
| The longest read while 64 nodes join 256, s | 1.13 | 0.15 | 0.25 |
| 1,500 new processes read from 64 nodes, s | 25.8 | 7.9 | 8 |
| Eight threads with 1,024 files, at 256 nodes | All failed | None failed, with 761 files open | None fails |
| A calm step of 12,032 ranks, s | 2.29, 2.24, 2.54 | 1.51, 1.54, 1.46 | |
| That step with the committer cut off, s | 6.6, 5.3, 4.9 | 5.1, 4.0, 4.3 | 2.5 |

The commit at 3 nodes was slower than 0.4.0's in that one run. Against 0.4.0's 3.2 ms, the one at 256 nodes takes 1.6 times as long.
Before the combiners repeated their requests and the waits were shared, one more pair of runs gave 2.4 and 2.0 s for the calm step, and 7.6
and 5.2 s with the cut.

## What is left

The step with the committer cut off misses its target. It takes 1.6 s in the simulator, of which 1.1 s pass before the takeover. On one
machine the calm steps before it fill all cores, which [stretches the failure timeout](relay-tree.md). That is the likely cause, but it was
not measured. In one of those runs a second node was taken out too, and its log was not kept.

One restart opened 260 connections for each node, and the cause was not found. One suspect is the canvass, which widens while the first
witnesses are still reading the log.

Each node still reads the log's snapshot from etcd, and applies every record. That is work for each node that grows with the cluster's
load, but on separate machines it is done side by side.
