# Buffers, wake-ups and a job's second read

## The problem

`forecast` at the `real` size stalls 0.1%, and the floor is estimated at 0.02%. The driver's calls were sorted by their
place in the job. A minute has about 326 first reads and 15,600 later ones.

The roofline of a later read is 15 µs: a look at each session's socket, and a NumPy array around cells that are there. A first
read of 2 MB from memory needs 1.0 to 1.7 ms to cut, seal, send and open.

## Each change

These are single runs of seed 31, with TLS and land, on 32 cores that were shared with builds (25 to 32 of them busy). The
first two ran side by side. Each row adds to the one before, and gives % of the jobs' time.

| | First reads | Second | Third | Later, under 1 ms | Later, over 1 ms | All | Archive reads, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 0.063 | 0.024 | 0.002 | 0.0186 | 0.005 | 0.119 | 6,841 |
| Recycled buffers | 0.057 | 0.018 | 0.002 | 0.0185 | 0.003 | 0.103 | 6,909 |
| Six guesses, and no wake-up, on a busier machine | 0.073 | **0.003** | 0.004 | 0.0184 | 0.005 | 0.111 | 6,936 |

- **Recycled buffers** took a tenth off the reads that wait, which is within the noise of one run. The pool that messages had
  was behind a fork-safe lock, and slices are freed under another such lock, so it is now made of atomic slots.
- **Six guesses after a first read** removed five sixths of the second reads' wait. The archive was asked for no more.
  The next three steps cost little, since a forward sweep reads them anyway.
- **No wake-up.** The fetch loop looks by itself while it holds its last slice, so that the read need not wake it. The
  median of second and third reads fell from 75 to 85 µs to 54, which is that of later reads. Those did not change.

## Wrong guesses

A prototype had halved later reads by reusing buffers. Here they took 55 µs before and after: this driver frees its arrays on
another thread, outside the timed call.

A process stops making opening guesses when few come true. At first only the forward guess was scored while it had stopped, so
a process of backward sweeps never resumed. The test showed that only when other tests had run before it. Now all six are scored.

## What is left

First reads are two thirds of the stall. In a loop of new handles they take 2.9 ms from memory and 6 ms from the disk.
Keeping more of the working set in memory, and cheaper TLS, are what would shorten them.
