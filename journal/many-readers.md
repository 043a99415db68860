# Thousands of readers on one machine

## The roofline

`forecast` with 4,096 readers asks for about 50,000 reads a second of 140 KB, or 7 GB/s. On 32 cores that allows 640 µs
for each read, for the nodes and the driver together. These are the costs that follow from the bytes alone. They are
from `perf` on a virtual machine of 32 AMD EPYC threads, which share cores and have no performance counters.

| For each read | Least, µs | Measured, µs | Why they differ |
| --- | --- | --- | --- |
| AES-GCM, both ways | 60 | 88 | OpenSSL 3.0 does 4.7 GB/s on a free core, and 3.2 beside a busy sibling. |
| TLS records and their copies | 0 | 41 | OpenSSL copies each record once on each side. |
| The kernel's two copies, and TCP | 35 | 84 | It also allocates and clears the pages, and wakes the receiver. |
| Cutting the cells, and putting them in place | 30 | 50 | Rows of 130 bytes, from and to cold memory. |
| Loading the 4% that are history | 10 | 23 | |
| The driver's check | 15 | 24 | |
| **Bytes in all** | **150** | **310** | |
| Requests, about one for each read: decisions, leases, timers and waking threads | | 305 | It is flat, and mostly cache misses. |

So the bytes alone would let 32 such threads serve 100,000 reads a second, and the whole about 50,000 if nothing ever
idled. A stall under 1% needs a third of that spare, since a job's first reads wait in every queue on the way.

## What each change gained

These are single runs of 21 s with 2,560 readers, on a machine that others were using, so only the processor times are
steady. Each row includes the ones before it.

| Change | Requests a second | Nodes' loops, cores | All, cores | Stall |
| --- | --- | --- | --- | --- |
| Before | | 5.2 to 5.6 | 21.7 to 22.3 | 6 and 30% |
| Batches span two leases, TLS reuses one buffer for each thread, and the driver keeps large buffers | 41,000 | 5.2 to 6.4 | 19.9 to 20.9 | 2.3 and 5.3% |
| Small slices earn their batches sooner. Cells are cut as they leave, and a busy loop lends every answer. | 33,000 | 4.4 | 20.5 | 2.1 and 14% |
| One late request no longer turns a process away from its node | 33,000 | 4.1 | 18.8 | 0.55% |

The last of these runs had the penalty switched off altogether, and CUBIC in place of BBR. By the profile, cutting late
took 1.1 cores from the workers and 1.6 from the loops, but the sending threads took on as much. It buys room on the
loops and no processor time.

**The collapse had two causes.** A hedge that won made the whole process pass over that node, so hundreds of readers went
to second members with cold memory, which were then late in turn. That recurred every 4 s on all nodes. And answers that
queued in a node took its memory, which evicted the working set, whose loads lengthened the queue.

These are runs with 4,096 readers, of which the machine had only 17 to 22 cores to give:

| Change | Reads a second | Images, MiB | Loaded, MB/s | The change's own gain |
| --- | --- | --- | --- | --- |
| The above | about 20,000 | 1,272 | 896 | |
| Guesses take turns in the client, 12 for each thread | 23,000 | 1,819 | 486 | The cache keeps its size, and 2 calls a second are cancelled instead of 1,677. |
| The policy learns from a sample of the readers of popular chunks | The same run | | | Its time fell from 0.81 cores to 0.27. |
| Late cells are cut into the pool of huge pages | The same run | | | The senders' page faults fell from 0.88 cores to almost none. |
| A waiting reader's loop no longer polls, and there are 24 turns | 33,000 | 1,766 | 655 | 33,000 looks a second, where they had passed 80,000 and were growing. |

## The result

These are single runs of `upwell bench --tls on` at commit `4d79ce6`, in turn with 0.2.0, whose driver writes no land. The
machine had 32 cores and ran nothing else, but it was slower than the one above, and its host was short of processors.
The workload was cut to 45 s, except where it says 90. Rates are over 10 s, while all readers were at work.

| Readers | Store | Stall | Reads a second | Loaded, over Belady | Prefetch unused | Median step |
| --- | --- | --- | --- | --- | --- | --- |
| 2,048 | 0.3.0 | **0.73%** | 23,000, which is all that they ask | 2.5 | 8% | 0.13 s |
| | 0.2.0 | 74% | 18,000 to 20,000 | 3.2 | 33% | 1.7 s |
| 2,560 | 0.3.0 | 65% | 24,000 | 2.8 | 15% | 0.21 s |
| 4,096 | 0.3.0, 90 s | 94% | 22,000 to 27,000 | 3.1 | 43% | 0.18 s |
| | 0.2.0 | 96% | 24,000 at first, then 5,000 | 12.6 | 64% | 1.9 s |
| 8,192 | 0.3.0 | 96% | 22,000 to 31,000 | 3.0 | 41% | 0.18 s |

So the rate holds at any overload, but **4,096 readers at 1% are missed by half**. An earlier profile on such a machine
put the bytes alone at 3.2 ns each, or 450 µs a read, which is 22 cores at 50,000 reads a second. The nodes' loops were at
most 54% busy there, so more nodes would not help. The one run with 16 nodes was cut off before it gave a figure. The stall
jumps past the limit because jobs start at fixed times, and so pile up. Under overload the nodes still prefetch by a pace
that leaves out the waits, which is the likely cause of the unused prefetch.

`suites/read_cost.py --jobs 1000` ran three times in turn on a virtual machine of 8 cores, at commit `a2e675c`. The target of
half is **missed**.

| Processor time for each read, ms | 0.2.0 | 0.3.0 | Ratio | With the nodes' idle use |
| --- | --- | --- | --- | --- |
| Published steps | 2.84, 2.79, 2.81 | 1.99, 1.71, 2.05 | 0.70, 0.61, 0.73 | 0.67 to 0.80 |
| Unpublished steps | 4.02, 4.07, 3.55 | 2.15, 2.12, 2.24 | 0.54, 0.52, 0.63 | 0.56 to 0.69 |

A read takes 1.26 messages, against 7.9 and 11.6. One that is already there takes 45 to 63 µs, against 32.

## Tried, and not kept

- **Huge pages for the whole heap.** Returning freed pages splits them, so a node kept only 20 MiB. The driver gained nothing.
- **Letting 20 MiB of freed pages gather, not 6.** It takes that much from the cache, and one run showed no clear gain.
- **ChaCha20.** It is no faster than AES here.
- **CUBIC.** It may save 0.3 cores of 19, which is within the noise, and it is the operator's choice.
- **12 turns.** A quarter of a quiet machine's cores then idled under overload.

## Left

- OpenSSL 3.5 has VAES, which should save most of the first row of the roofline. A record layer of our own would save the
  second, and was not thought worth its risk.
- A job of 60 reads makes about 12 fetches, half of them before its batches are full. Larger batches would waste more than
  they save at a sweep's end. Already 9% more bytes are fetched than read.
- With a process for each job, about a fifth of the processor time goes to the job's 14 connections.
- At the `real` size, in one run on 8 cores, first reads were 46% of the wait, second reads 16%, and followers of the
  newest step about a quarter. A first read of 2 MiB took 3.8 ms from memory and 10 ms from the disk. That run stalled 0.10%,
  and one of a later commit 0.15%, when that machine had become slower. Nothing here is shown to help that size.
