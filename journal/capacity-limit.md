# Why a machine does not serve twice the jobs

On 32 idle cores, 0.6.0 served 576 jobs of `forecast` at a stall of 1%, and a765bce7 served 864. The target is twice 0.6.0's, and [the last attempt](cheaper-reads.md) blamed the work for each request.
This entry counts that work, removes some, and says what is left. No value was wrong in any run.

The trials had ten cores of a virtual Xeon (Emerald Rapids), whose other cores ran builds and tests. They ran `real` with 112 steps in place of 192, 20 job processes and files in memory, for 21 s.
The script's own check of the cells never changes, and yet took 0.22 to 0.33 ns a byte. So it shows how fast the cores were in each run. Commit d6b2b33c has the switches.

## The roofline

A read has 2.2 MB. It made 3.3 requests, and threads of the nodes, of etcd and of the clients' I/O slept 18 times for it. `perf` watched 544 jobs with batches of 8 MiB and no spreading. These are ns for each delivered byte.

| | Measured | What bounds it |
| --- | --- | --- |
| AES, at both ends | 0.16 | The processor |
| The kernel's copies, and its clearing of socket pages | 0.20 | TCP |
| Other copies, mostly into and out of TLS records | 0.23 | OpenSSL's interface |
| The node cuts an answer | 0.16 | Cold memory. A bare loop takes 0.13. |
| The client puts it in place | 0.20 | Cold memory. A bare loop takes 0.16. |
| **Touching the bytes** | **0.95** | |
| Deciding threads | 0.24 | |
| The jobs' threads, with Python, and notaries | 0.22 | One round trip for each read |
| TCP's stack, wake-ups, loading, steps and the rest | 0.48 | |
| **All** | **1.89** | |

## Each change alone

These are single runs with 480 jobs and seed 1, one after another. The check took 0.23 to 0.25 ns in each.

| | Nodes and jobs, ns a byte | Deciding threads | Requests for a read | Loaded, MB/s | Stall, % |
| --- | --- | --- | --- | --- | --- |
| The start, first and last | 2.08, 2.04 | 0.33 | 3.3, 3.4 | 360, 367 | 1.1, 1.4 |
| **Batches of 8 MiB** | 1.96 | 0.26 | 2.2 | 402 | 0.53 |
| No spreading of sweeps | 2.01 | 0.32 | 3.3 | 240 | 1.1 |
| Nodes lend no socket to another thread | 1.97 | 0.89 | 3.3 | 401 | 1.2 |
| Waking the thread that slept last | 2.03 | 0.33 | 3.3 | 340 | 1.2 |
| One guess after a first read, not six | 2.04 | 0.33 | 3.3 | 394 | 2.5 |
| The threads and bursts of a machine with 32 cores | 2.05 | 0.33 | 3.4 | 384 | 1.5 |
| Cutting 96 KiB and sealing 128 at a time, not 256 | 2.16 | 0.34 | 3.3 | 373 | 4.3 |

Without lending, a node would be limited to one core. Batches of 16 MiB saved nothing beyond those of 8. Then these ran in turn with 544 jobs and three seeds. Each row adds to the one before.

| | ns a byte | Over the check's | Loaded, MB/s | Stall, % |
| --- | --- | --- | --- | --- |
| The start | 2.00, 2.25, 2.14 | 8.7, 9.4, 8.9 | 435, 485, 478 | 0.80, 2.9, 1.3 |
| **Three slices at a time, up to 8 MiB** | 1.92, 1.98, 1.97 | 8.3, 8.6, 8.2 | 478, 491, 494 | 0.53, 0.25, 0.46 |
| Guessing up to 400 ms early, not 140 | 1.89, 2.00, 2.00 | 8.2, 8.3, 8.3 | 454, 487, 517 | 0.32, 0.76, 0.43 |
| **Less spreading while memory has room** | 1.80, 2.10, 2.31 | 8.2, 8.4, 7.7 | 350, 405, 418 | 0.43, 0.84, 2.7 |

The rows in bold were kept. The last one loads a fifth less. Its last run had the slowest cores, and it shows no gain in the stall.

**A batch has three slices at any pace.** The earlier trial took a second's worth, which would have given Brinewater's jobs nothing, since they think for 2 s.

**Batches yield to busy disks.** Behind 400 MB/s at four times the pace, they raised the loads from 276 and 238 MB/s to 291 and 266, and the stall from 0.86 and 0.95% to 1.5 and 1.2.
The existing sign of a queue, one wait of 35 ms, lapses between two steps. But the share of guesses' time that goes on loads tells the cases apart: it was under 1% on full cores, and from a quarter to four fifths behind
a disk that could not keep up. So large slices travel alone above an eighth. The loads were then 273 and 245 MB/s, and the stall 1.1% with both seeds.

**Sweeps were spread while memory was still filling.** The rule against that held only once memory was short. Before then, a tile with 0.8 of a node's mean load went to two nodes, and both loaded all of its steps.
Nodes copied 120 to 175 MB/s from each other in runs of 21 s, and 19 in the later part of a run of 39 s. Now it takes 1.5 times the mean, or readers who share the steps.

## The kept changes together

**They were not timed on 32 idle cores,** so the most jobs at 1% is not known for them. With 576 jobs on ten cores, the machine was overloaded by other work, and the check took 0.26 to 0.37 ns.
The start then stalled 25, 39 and 45%, and the new code 44, 33 and 1.5%, which says nothing of either.

The disk's runs took 33 s, so they hold more of the cold start, and met the same neighbours. The other workloads ran side by side, at `small` or at a shortened `real`.

| | The start | Now |
| --- | --- | --- |
| Behind 400 MB/s: stall, %; loaded, MB/s | 19, 2.6; 409, 273 | 9.7, 1.1; 323, 256 |
| `cold`: stall, % | 0.36 | 0.34 |
| `thrash` | 0.75 | 0.58 |
| `rush` | 1.4 | 1.3 |
| `scattered` | 0.92 | 0.91 |
| `ensemble` | 5.2, 6.9, 0.86 | 6.0, 6.4, 0.77 |
| `newest`: mean wait, ms. 0.6.0 took 10.0 and 5.2. | 8.9, 6.4 | 8.7, 5.2 |

## Wrong guesses

- **That answers should be placed as they arrive.** A bare loop placed a message that had just been written no faster than one of sixteen that had waited. The time goes on the cold memory that it is placed in.
- **That wider vectors would help.** AVX-512's own `expand` took placing from 0.16 to 0.15 ns. Fetching into the second cache gained nothing, in cutting or in placing.
- **That full cores make a byte dearer through our own work.** At a stall of 28%, a byte took 2.64 ns, against 2.00 at 0.8%. But the check slowed as much, from 0.23 to 0.33, so the cores themselves were slower.
  The script also reads the nodes' counters late on full cores, which overstates the requests for a read.

## What twice the jobs would take

From 864 jobs to 1,152, a byte must cost a quarter less. The batches give 7%. Of the rest, half is spent touching the bytes, near what memory, TCP and OpenSSL allow.

| Further change | Gain | Why it was not made |
| --- | --- | --- |
| Sealing and opening records where they lie, or kernel TLS | 7% in a prototype | It is a record layer of our own, or needs another kernel. |
| Placing all pieces of a box together, so that no line of memory is shared | About 3%, on paper | Each answer would wait for the others. |
| Sending middling answers from the deciding thread while it has time | At most 4% | Commits would wait behind them. |
| Guesses in messages of 8 MiB, not 2 | About 2%, on paper | Reads would wait behind them. |

Even all four would leave a byte about 22% cheaper than at the start of this entry. So the target needs all of them and a little more, or else fewer bytes, as when the jobs of one machine share their slices.
