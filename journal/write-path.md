# A step from thousands of ranks

## The problem

In 0.2.0 every rank sent each piece to both members, and then committed by itself. A real step took several times
as long as bare TCP, and the rank waited for all of it. A small tile cost about ten messages, ten handshakes in the
first step, and a commit.

The figures of the next two sections are from `benchmarks/suites/real_step.py`, with TLS and 30% land, on virtual machines whose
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
are random. Forwarding has not been timed without compression. At full size it [lost](#the-real-step-at-full-size), so
only a lone writer still uses it.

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
Why going straight to the members was slower than in 0.2.0 was not found. With the larger tiles of
[the main job](#the-main-jobs-step) it is not.

On many nodes that share too few cores, combining gains nothing. With 64 nodes on one overloaded machine, one run
each, the nodes took 52 core-seconds for a step in 0.2.0, and 77 with the design above: the writes came so slowly that
batches stayed small. Letting a batch fill until the one before it has committed brought that to 58. The table was
measured before that change.

The collective row has two Python threads for each rank, 24,000 in all, and its clients used three times the
processor time. [Later runs](#twelve-thousand-ranks) have a process for each rank.

## The main job's step

It had become slower than in 0.2.0: 148 to 169 ms against 127 to 142. Its 384 ranks are threads of 32 processes, with
tiles of 176 KB, and its 8 nodes share one disk.

**The disk is the limit.** Bare direct writes of both copies, 128 MiB in 8 files, take 65 to 74 ms. With land left out
they are 96 MiB, and take 46 to 55. The ranks need about 10 ms to wake, and a commit is two syncs in a row, so the
roofline is about 90 ms with plain journals, and 70 with compressed ones.

A trace of every write showed the cause: those tiles were combined. A node's first batch had one write, and all the
others waited for its commit, so the disk was idle for the first 50 ms. That trace had no jobs, and so no leases.

These are medians of 13 to 19 steps in ms, with no jobs. The clusters of one column ran side by side and took turns, on
a machine that others were using, so only a column compares. Single steps ranged from 77 to over 1,000.

| Design | First | Second | Third |
| --- | --- | --- | --- |
| 0.2.0 | 115 | 163 | 193 |
| Combined, one batch at a time, plain journals | | | 202 |
| The same, with pieces kept compressed | | 166 | |
| And a batch of 1 MiB waits for nothing | 113 | 178 | |
| And no such tile waits (ce31cde) | 116 | | |
| **Threads go straight to the members** | | 160 | 167 |
| The same, and straight to the committer | 103 | 171 | |
| The same as in bold, but nothing is compressed | | 161 | |
| The same as in bold, but chunks are merged at once | | 164 | |

So only the route's gain stands out from this noise. Compression writes 27% less, but gained no time that could be shown here.
With its jobs, on a machine of its own, the whole main job took 123 ms against 0.2.0's 126 for seed 601. For seed 602 it
took 281 against 141, but the host withheld 592 core-seconds from that run and 50 from 0.2.0's.

**What is left is the committer's loop.** In the run of 123 ms, all pieces had arrived after 41 ms and were synced after 67.
The last receipt left at 83, the last commit arrived at 96, and it was synced at 113. Syncs end in lumps, so the committer
answers its 300 stages, takes 384 commits and answers those, all after the disk has finished.

### Processes are not threads

Going straight to the members was first made the rule for all such tiles (3af7636). With a process for each rank, on
virtual machines, that won only where neither the ranks' machines nor the committer were busy. Steps are in seconds.

| Ranks of 178 KB | Combined | Straight | 0.2.0 |
| --- | --- | --- | --- |
| 750 on four machines, 16 nodes, no jobs. First step, then the median of six. | 0.38, 0.25 | 0.49, 0.19 | 0.77, 0.24 |
| 375 on one machine, 8 nodes, with jobs | 0.27 | 0.62 | 0.55 |
| 1,500 on two machines, 26 nodes, with jobs | 0.7 to 1.1 | 1.1 to 14.8 | |

In the last row a batch for each tile (ce31cde) took 1.4 to 3.3 s: it has all the messages of one way and the hop of the other. So
processes combine, and a process that has had four writes under way at once goes straight, unless its pieces are tiny.

## The real step at full size

This is 23 GB from 3,000 processes on 16 machines of 8 cores, to 64 nodes of 2 cores, while 1,500 more processes sweep. Each job
reads 2 MiB every 2 s. Write-back was put off. The network is tunnelled and shared, so bare TCP ran straight after each
trial, with the same jobs. The jobs' p99 is that of reads that began in a step's first 5 s: the median of the 16 machines, and the worst.

| Design | Steps, s | Jobs' p99, s |
| --- | --- | --- |
| 0.2.0 | 34.9, 31.6, 34.3 | 6.3 and 13.4 |
| The owner forwards (1bf04f9) | 34.7, 23.5, 11.7, 12.3 | |
| **Ranks send both copies** | 9.2, 6.4, 7.0, 8.1 (15 machines) | |
| **The same** | 9.0, 7.0, 9.5 (3 machines) | 0.63 and 2.0 |
| Bare TCP after that | 9.1, 6.4, 7.6 | 0.36 and 2.6 |
| **The same, ten minutes later** | 15.4, 8.7, 10.3, 10.0 (14 machines) | 1.2 and 8.2 |
| Bare TCP after that | 11.1, 9.8, 10.2 | 1.9 and 2.9 |
| Ranks keep a third under way, not an eighth | 10.1, 7.0, 9.4 | 0.71 and 2.1 |
| Nodes keep no pieces in memory, and let in an eighth as many | 10.8, 9.5, 11.4 | 0.48 and 2.7 |

Where fewer than 16 machines are named, the others had not reported when the trial was ended. The reason was not recorded, but
[some of their ranks had probably failed](#ranks-fail-at-this-size), so those times may be of steps that were never whole. In the
runs where all did report, they mostly ended within a second of each other. A step that overran its period, 12 s or 32 s for 0.2.0, delayed the
next. Forwarding's first step also put two nodes in quarantine, and the network was busier then.

**The slowest node's processors are the limit**, and the ranks' machines are mostly idle. At first page faults were 30% of a node's
time, half of them in merging images. After the changes below they were 7%, encryption 11%, and the tunnel 38%. Sending through it costs more than
receiving, which is why forwarding loses. Each change was tried alone at a quarter of the size, one run each:

| Change | Steps, s | Jobs' p99, s |
| --- | --- | --- |
| None, and no jobs. Bare TCP took 3.3 to 5.6. | 7.2, 4.4, 5.0 | |
| Huge pages for the nodes (not kept) | 6.0, 4.0, 4.6 | |
| Nodes keep their freed pages (not kept) | 6.2, 4.1, 4.7 | |
| Pieces stay compressed, in messages, in memory and in the journals | 4.7, 4.3, 3.6 | |
| And merging waits for the end of the burst | 4.7, 4.0, 3.6 | |
| The same with jobs. Bare TCP took 4.6 to 6.2. | 8.7, 6.1, 8.2 | 2.2 to 3.7 |
| And a rank keeps an eighth of its bytes under way | 7.1, 6.0, 5.2 | 0.12 to 0.23 |
| And sends both copies itself | 8.0, 4.2, 4.1 | 0.22 to 0.47 |

Without the window, nodes staged a tenth more bytes than the step has: ranks gave up on healthy nodes and sent their pieces again.

A compressed piece still takes its whole room in the journal. Otherwise whether a write fits would depend on its values, and
reservations could not be exact. The first node decompresses each piece once just to check it, and a merge does so again.

### Ranks fail at this size

The code of 6631b48 ran twice more on one new set of such machines, with the same jobs, three steps a trial, and every process's errors
kept. No fault was injected. **Neither trial wrote a whole step.** A rank that raises an error never reports, and so neither does its machine.

| Trial | What failed | Steps, s | Jobs' p99, s |
| --- | --- | --- | --- |
| First, a step every 15 s | The writes of 104 ranks, on all 16 machines | No machine reported | 0.39 and 0.75 |
| Second, every 20 s | `connect`, in 69 ranks and 177 jobs | 18.6, 9.6, 17.3 (12 machines) | 0.44 and 0.91 (4 machines) |
| Bare TCP after that, every 12 s | Nothing | 6.6, 6.0, 14.4 | 1.7 and 8.4 |

- **Writes gave up after 30 s**, 85 in the first step and 19 in the second. The errors say that a node does not answer, or that it closed the
  connection, and 72 of them name the committer. Its machine was saturated for 50 s: over that minute it was 81% busy, of which 15 points were
  stolen, and the median node's was 45% busy. It holds as many shards as any other node, and it had 231,000 requests from peers where
  another had 18,000. No node logged a warning. Why those writes made no progress for so long, while others did, was not traced.
  One guess, from the code: a busy node misses a probe of 400 ms, and its writers then send all of its pieces again by a
  detour, which loads it more. The committer's machine received 6 GB in that trial.
- **`connect` gave up after its 4 s**, when 4,500 processes started together and all had the same three addresses. The first trial
  started in the same way and had no such failure. Nor had the later runs, which had fewer processes and gave each machine other addresses.
- Neither memory nor open files ran out. In the first trial, a node's machine had at most 10,600 files open, against a limit of 20,000 for a process, and
  at least 5.8 GB free.

All six steps were read back in whole. No cell was wrong, and no tile was written in part. The tiles that still held the fill
value were those of 104 ranks in the first trial and 69 in the second, as many as had failed.

In the second trial the median rank was done after 7.3, 5.1 and 5.2 s, and the committer was again the busiest node. During its third
step, one node was expelled because its disk lagged by 6 s. Write-back then began, and the S3 server ran out of memory and died, so
the nodes were retrying it while bare TCP ran. In the last round of bare TCP one machine took 14.4 s, and the others at most 6.2.
The first two steps took 2.8 and 1.6 times as long as bare TCP, which is a **miss** of the target of 1.3.

## Twelve thousand ranks

One run each of `huge`, from 8 machines of 8 cores to machines of 4 cores, and of `brinewater`. No jobs swept. The first step has the
handshakes, and with 12,000 processes some were still starting during the first two.

| Ranks | Nodes | Steps, s | As a collective write |
| --- | --- | --- | --- |
| 12,000 threads in 256 processes | 8 | 1.7, 0.68, 0.48, 0.54, 0.44 | 1.4, 0.79, 0.74, 0.81, 0.70 |
| 12,000 processes | 128 on 16 machines | 5.8, 1.9, 0.47, 0.57, 0.47 | 8.8, 5.7, 2.2, 1.1, 0.95 |
| 12,000 processes | 8, or 512 on 16 machines | Out of open files | Out of open files |
| `brinewater`, 3,000 processes | 64 on 16 machines | 1.0, 0.61, 0.66, 1.1, 0.67, 0.86 | 1.2, 0.68, 0.77, 0.86, 1.1, 1.9 |
| The same, going straight (3af7636) | 64 machines of 2 cores | 1.1, 0.60, 1.0, 0.72, 0.66 | 1.3, 0.45, 0.68, 0.50, 0.47 |
| The same in 0.2.0 | 64 machines of 2 cores | 3.5, 0.73, 0.61, 0.61, 0.61 | |

A collective rank was blocked for 0.2 ms. Its Python costs twice the processor time of a plain write, and the whole step is applied only
after its last part has come.

## A load that is faster than the archive

With writes of 3 MiB, the slowest took over 8 s in 4 of 30 seeds, and 11.6 s at worst. A node that had had the archive to itself went on
cutting large slices, and fell behind. At the checkpoint's end, the others' writers then waited for it. Letting its estimate of the
rate halve with each slice, and not fall by a tenth, made the worst 7.0 s. Resetting the estimate at each checkpoint changed nothing.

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

**Open files break first, at about 12,000 processes.** The machines allowed a process 20,000. Eight nodes ran out of them, and so did
512 nodes of which 32 shared a process. Ranks then fail to connect within their 4 s, or steps do not end. A rank keeps each connection that it
has opened, to the addresses that it was given, to those that it has asked for the map, and to members.

The rest are worked out from the limits, and not measured.

- A collective step is one change, which may touch 250,000 chunks, counted once for each rank. The real step has
  243,200, so a sixth variable needs a second collective write.
- One change takes 30,000 ranks.
- Every node still reads every box of every commit, so that work does not fall as nodes are added.
- All ranks of one chunk meet at one node, so a step whose small tiles lie in a few chunks uses a few nodes.
