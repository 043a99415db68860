# A step from thousands of ranks

## The problem

In 0.2.0 every rank sent each piece to both members, and then committed by itself. A real step took several times
as long as bare TCP, and the rank waited for all of it. A small tile cost about ten messages, ten handshakes in the
first step, and a commit.

All figures below are from `benchmarks/suites/real_step.py`, with TLS and 30% land, on virtual machines whose
network is tunnelled: 16 nodes of 2 cores, and 4 machines of 8 cores for the ranks. That is a quarter of
Brinewater, so `real` had 750 ranks and 5.85 GB. `brinewater` had 750 processes on one machine, and `huge` had
12,000 threads in 32 processes. No jobs swept, and write-back was put off. Each entry is one run, step by step, in
seconds. A first step includes the handshakes.

## Large tiles

| Design | `real` |
| --- | --- |
| Bare TCP, one stream from each machine to each node | 5.3, 5.1, 4.6; on a second cluster 3.9, 4.2, 3.9 or more |
| Bare TCP, two streams for each rank | 87, 77 |
| 0.2.0 | 10.0, 14.5 |
| Compressed with LZ4 | 9.1, 7.5 |
| **Compressed, and the owner forwards the second copy** | 6.8, 4.4 |

A node's profile was flat, and mostly the tunnel and page faults. Encryption, checksums and copies together were
under a tenth of its busy time, so the copies inside a node were left alone. Fewer bytes and fewer streams were
what counted. I expected forwarding to lose, since it adds half to the nodes' traffic. It halves what the ranks'
machines send, and the second copies share a few long streams. LZ4 without a shuffle takes 0.18 ns a byte, and
removes nine tenths of the land. With a shuffle it took three times as long and saved less on these cells, which
are random. Forwarding has not been timed without compression.

With the first version of [quarantine](sick-nodes.md), the same step took 9 to 27 s. Healthy nodes were taken out
because their probes waited behind cells.

## Small tiles

| Design | `brinewater` | `huge` |
| --- | --- | --- |
| 0.2.0 | 2.8, 0.55, 0.91, 0.90 | 2.2, 1.8, 1.7 |
| Straight to the members, in the new code | | 3.9, 2.7, 2.8 |
| The same, and a node forwards the commit | | 3.5, 3.1, 2.7 |
| One node forwards each write to its members (39edef1) | 0.95, 0.43, 0.41, 0.41 | 3.3, 4.0, 2.9 |
| **One node combines the writes** | 0.83, 0.57, 0.55, 0.65 | 0.78, 0.45, 0.57 |
| The same, as a collective write | | 2.8, 2.1, 1.8 |

My first guess was that forwarded messages would share packets, because they share connections. They did not: a
node sent 40,000 packets a step. What a small write costs is spread over every layer, so only fewer writes help.
A node therefore stages all that it has under one id, and the ids that it uses up were there already for tickets.
Why going straight to the members was slower than in 0.2.0 was not found. A crowd no longer does that.

On many nodes that share too few cores, combining gains nothing. With 64 nodes on one overloaded machine, one run
each, the nodes took 52 core-seconds for a step in 0.2.0, and 77 with the design above: the writes came so slowly that
batches stayed small. Letting a batch fill until the one before it has committed brought that to 58. The table was
measured before that change.

The collective row has two Python threads for each rank, 24,000 in all, and its clients used three times the
processor time. It has not been timed with 12,000 processes.

## Ranks that exchange tiles

The other way to make fewer writes is for ranks to gather their tiles, so that a few write whole chunks. That was
tried with `benchmarks/suites/rank_exchange.py` (4e07bf3), with 32 MPI ranks and 4 nodes on one busy machine. The
medians of 12 steps, taken in turn, were 24 ms against 37 ms for a collective write. But the slowest rank was
blocked for 24 ms, against 0.5. An exchange needs all ranks inside MPI together, and does nothing for programs
without it. A model that has I/O servers already can give their chunks to a collective write, so it was not kept.

## Where a collective write meets

The usual design gathers tickets with MPI. Then the step commits only when every rank next calls the library, or MPI
has to be called from a second thread. So the committer gathers the parts instead, and MPI only hands out a key.
These are the milliseconds for which one rank was blocked, as medians of 12 steps on one busy machine. The first
step is in brackets, and pays for fresh pages.

| Tile | A copy | Python | A copy | C |
| --- | --- | --- | --- | --- |
| 176 KB | 0.06 | 0.32 (0.57) | 0.01 | 0.12 (0.27) |
| 7.8 MB | 0.90 | 1.27 (4.3) | 1.30 | 1.69 (5.9) |
| 32 MB | 3.8 | 4.7 (5.7) | 5.2 | 5.5 (26) |

## Needless doubt

Four of 100,000 simulator seeds ended a write as "outcome unknown" or as given up, though nothing had committed.

- A write was turned down until a crashed member's leases ran out, and by then it had expired. The log might have
  forgotten a copy of the request, so the doubt stayed. Answers now say where the log has no verdict on the id.
- A combiner was still staging when its writer's call timed out. It now stops after half of that time.
- A combiner took "too old" for a collective write as doubt, because the committer gave that verdict in one case where
  the try had committed. That case is now a failed call, so "too old" always speaks for the try that it answers.

Tickets and collective writes that expire after a lost answer or a restaging still end in doubt.

## What breaks next

These are worked out from the limits, and not measured.

- A collective step is one change, which may touch 250,000 chunks, counted once for each rank. The real step has
  243,200, so a sixth variable needs a second collective write.
- One change takes 30,000 ranks.
- Every node still reads every box of every commit, so that work does not fall as nodes are added.
- All ranks of one chunk meet at one node, so a step whose small tiles lie in a few chunks uses a few nodes.
