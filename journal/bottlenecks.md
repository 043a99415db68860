# Where the main job's time goes

## The driver itself

At the baseline, `upwell bench` showed a stall share of 1.47%, and reads during a step waited 41 ms
against 0.33 ms otherwise. That looked like the nodes' write path. It was the driver: its eight
connections had equal settings, so the client library gave them all one I/O thread, and reads queued
behind 384 writes. The Python driver, with separate processes, showed 0.54% on the same machine.
Readers and writers now have separate threads (`5c354dd`).

## Waking up

With 99.8% of requests ready, the median read still took 0.5 ms on a quiet machine. It took 0.3 ms on
a loaded one, though with other processors. `perf` on the nodes found a flat profile: about 45 µs for
each of a read's 3.7 requests, of which sending is 18%, the scheduler's switches 13% and copying
cells 9%. So the suspect was waking idle virtual processors.

The test was to poll for a while before sleeping in `Poller::Poll`, as a patch that was never
committed. It ran a 27 s `forecast` of 64 steps through Python, on the quiet machine at `2730cf9`:

| Polling | Read p50, ms | Stall share | Busy cores |
| --- | --- | --- | --- |
| None (two runs) | 0.53, 0.55 | 1.03%, 0.96% | 3.9, 4.0 |
| Clients, 0.5 ms | 0.47 | 0.84% | 3.7 |
| Clients, and nodes for 2 ms | 0.30 | 0.70% | 9.9 |

Sleep explains nearly half of the median. Polling on the nodes was rejected: it takes 2.5 times the
cores, and nodes often share a machine. Fewer requests for each read did not help
([placement](placement.md)), and [direct reads](direct-reads.md) avoid them where they can.

Polling in clients alone was then measured read by read, in turn, through Python over TCP on a shared
machine. Cells give the median and the p99 in µs, of 1,500 reads each:

| While it waits, a client | Small read | The main job's read | Small read, 6 busy loops on 4 cores |
| --- | --- | --- | --- |
| Sleeps | 79, 145 | 221, 432 | 23, 1,216 |
| Polls, and yields in between (`33ef44f`) | 45, 85 | 164, 323 | 24, 3,864 |
| **Polls** | 44, 93 | 191, 372 | 24, 1,636 |

Yielding gives a whole time slice to a busy neighbour. Not yielding can hold up a node that was woken
on the same processor: on 2 cores the main job's read took 622 µs instead of 342, until `Vigil` backed
off after each call that outlasts the polling. Polling costs a small read a third more processor time.

On the quiet machine, polling took the small read from 143 µs to 63, but did nothing for the main job over
TCP: 0.92% against the baseline's 0.90% in the same run. Its reads take 0.6 ms there, so `Vigil` presumably
stops polling.

## Copying rows

Placing a read's cells ran at 3.6 GB/s, against 17 for the same copy in cache. The processor does not
foresee rows of 100 bytes with gaps between them. A second cursor now runs 2 KiB ahead and prefetches
both sides (`8a6697d`). Random cuts of 8 × 64 × 64 cells, one run each, in GB/s:

| | Cold source | Cold target | Both | In cache |
| --- | --- | --- | --- | --- |
| Plain | 4.0 | 1.9 | 1.5 | 17 |
| Prefetched | 5.1 | 5.3 | 3.6 | 18 |

AVX2 for every second cell was tried outside the tree: 8.5 against 6.4 GB/s from memory. The nodes do
that cut side by side, in an estimated quarter of the read's time, so it was left out. Checksums and codecs
choose their vector instructions at run time.

## The committer at 256 nodes

One node peaked at 471 MiB with a cap of 64. Reading the relay showed that the committer copied up to
4 MiB of batches into each of 255 answers, and again into lease renewals. They are now shared
(`83d1743`). With that and other bounds on memory, the peak fell to 134 MiB, but a step only from
2.6 to 2.4 s. [The profile](step-bursts.md) found the rest.
