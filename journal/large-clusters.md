# Costs that grew with the square of the nodes

## The problem

0.4.0 held 256 nodes, but some events cost each node work for every other node. The scorecard's rows `scale/*` show them, with a network
namespace for each machine, TLS, and data in memory. Each cause was then found by a count: calls by method in the simulator, or a
profile of 64 real nodes. `tests/scenarios/scale_test.cpp` keeps those counts.

## The causes

Each count belongs to its change alone. The times further down are of all changes together.

| Event | Cause | Change | Count before | After |
| --- | --- | --- | --- | --- |
| A commit | It waits for a second node's bookmark, and that node polled for the log only every 0.3 ms for each member. | A node that is asked for its bookmark polls without a pause. | 28 ms at 96 nodes | 5.1 ms |
| A full restart of 256 | Each node asked every witness, ten times a second. | The first witness asks all, and the others ask the first four, which pass on what they have heard. | 173,087 calls | 8,613 |
| The same | Each node read the whole log, and each read goes to all three members of etcd. | Nodes pass pages of the log down a tree. | 28 GB from etcd's machines | 1.2 GB |
| The same | With no committer, all nodes raced to append their registrations, and so did the candidates. | Nodes take turns. A candidate that loses appends again at once. | A committer 1.08 s after the first registration | 0.69 s |
| 64 nodes join 256 | Each newcomer asked every witness. | As above. | 18,140 calls | 192 |
| The same | Each change of members gave every node three other subjects to observe. | A node keeps its subjects for 8 ms for each member. | 3,641 watches | 1,482 |
| An election | A candidate greeted every node, within a quarter of a timeout. | All candidates poll the same 33. | 254 handshakes | 33 at most |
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

## What is left

Each node still reads the log's snapshot from etcd, and applies every record. That is work for each node that grows with the cluster's
load, but on separate machines it is done side by side.
