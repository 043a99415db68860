# Reads that nothing foretells, and guesses on a full archive

**Problem.** With read-ahead in the client, what remains of a job's wait is the reads that no pattern
foresees. First reads are 75% of the wait in `cold`, and about 40% in `forecast`. Pools on a shuffled queue
meet such a read at every task. And declaring did harm: on `cold` with chunks of 2 MiB it raised the stall
share from 1.6 to 5.3%, and the longest wait from 0.13 to 1.2 s.

`benchmarks/analyst_workloads.py` has workloads of these kinds. Designs and constants were chosen on `queue`,
`training`, `shorts`, `vast` and `rush`, and on the older workloads. The six from `composites` to `backlog` were
held back. Only the bug of cancelled guesses, below, was found with one of them.

Stall share in percent, in `upwell simulate`, with a client that fetches one read ahead. Means of seeds 21 to
23, which were not used for tuning. "Before" is the policy of 0.1.0, and "after" is be19da1. For `skims` the
figure is the wait over that with prefetch off: with a steady archive, a noisy one, and on 64 nodes.

| Workload | Off | Before | After | Declared, before | Declared, after | Archive bytes over off: before, after |
| --- | --- | --- | --- | --- | --- | --- |
| `queue` | 17.85 | 2.19 | 1.12 | 0.24 | 0.11 | 1.3, 1.3 |
| `training` | 10.37 | 3.22 | 1.63 | 0.09 | 0.07 | 1.5, 1.2 |
| `shorts` | 9.49 | 0.49 | 0.38 | 0.49 | 0.44 | 1.2, 1.9 |
| `vast` | 22.62 | 0.46 | 0.46 | 0.57 | 0.49 | 1.0, 1.0 |
| `rush` | 26.13 | 20.87 | 21.88 | 23.40 | 20.90 | 1.2, 1.1 |
| `composites` | 13.91 | 1.50 | 1.32 | 0.15 | 0.15 | 1.0, 3.3 |
| `floats` | 15.82 | 6.73 | 3.01 | 0.13 | 0.13 | 3.8, 4.8 |
| `mosaic` | 6.56 | 0.45 | 0.38 | 1.49 | 0.08 | 1.2, 1.1 |
| `viewers` | 7.53 | 0.49 | 0.40 | 0.18 | 0.12 | 1.3, 2.3 |
| `lagged` | 15.02 | 0.80 | 0.81 | 0.48 | 0.41 | 1.1, 2.0 |
| `backlog` | 49.21 | 38.60 | 41.17 | 43.05 | 40.56 | 1.0, 1.0 |
| `cold` | 20.26 | 0.48 | 0.48 | 0.49 | 0.42 | 1.1, 1.2 |
| `cold-real` | 9.35 | 0.30 | 0.31 | 1.11 | 0.23 | 1.1, 1.1 |
| `skims` | 1.00 | 1.20 | 1.01 | 1.00 | 1.00 | 1.2, 1.0 |
| `skims-j` | 1.00 | 1.18 | 1.02 | 0.99 | 0.99 | 1.2, 1.0 |
| `skims-64` | 1.00 | 1.60 | 1.14 | 0.99 | 0.99 | 1.7, 1.2 |

## Declared reads

A declaration has no pace at first, so its first 32 reads were all due at once. Due loads were limited by count,
to 24 on each node: with chunks of 2 MiB that is a second of the archive. Now a declaration without a pace
reaches one read, and the limit is in bytes and shrinks with the archive's slack.

## Filling the disk

| Design | Result, on the tuning seeds |
| --- | --- |
| Chunks drawn at random from between recent visits | `queue` fell from 2.1 to 0.85%, but `cold` gained nothing for twice the bytes, and `glances` lost. A read needs about four chunks on four nodes, so a disk that has a third of the chunks saves one read in 80. |
| Every node goes from the latest step down (9a46291) | A third of the chunks then save a third of the reads. Kept. |
| Also tiles that nobody has read yet | No gain, for up to four times the bytes. |
| Twice and four times the depth for a pool's copies | `training` stalled 1.4 and 1.8%, not 1.1%. The copies filled the archive, and the gauge then stopped them all. |
| Filling for long sweeps too | `cold` over 90 s fell from 0.34 to 0.26%. But over its own 30 s it rose from 0.56 to 0.65% on a cluster, since first reads queue behind the copies. So it now needs one read in 32 to be unforeseen. |
| Into memory for any tile with four quick surprises (c905788) | Popular tiles of `forecast` passed for pools: it loaded 1.88 times Belady's least, not 1.67. A pool must now have twelve, and one in 16 reads. |

## A full archive

Nodes that have only ever seen a queue take it for latency, and tolerated 40% more. That tolerance was the loss
itself, since readers who never think fill whatever is allowed. It is now at most 8 ms and 2 ns a byte. Readers
who hardly think also need more slack before a guess is loaded. Asking that of all readers cost `cold` with
large chunks a fifth more wait.

## What only a cluster showed

- **Nothing was filled at all.** A chunk that had been written and not read counted as not yet archived, and a
  benchmark writes its array just before. The simulator starts with the array in place. On a cluster `queue`
  fell from 2.1 to 0.77% once that was mended (4fc653d). My first guess, that the disk seemed full, was wrong.
- **Cancelled guesses made a full archive collapse.** When one node refuses its part of a client's guess, the
  client calls off the other parts. Their reads were already at the archive, and were thrown away just before
  the reader asked for the same chunks. `backlog` stalled 90% and read 18 GiB. Since 853d9a4 a guess's read goes
  on to the disk: 36%, and 5.6 GiB. 0.1.0 stalls 40%.
- **A first read shared the archive with the guesses that it caused.** The simulator's archive serves in
  order, and the throttled directory does not. Holding those guesses back for one latency cut the median first
  read of `cold`, with chunks of 2 MiB, from 62 to 35 ms.

## What is still short

- A read that nothing foretells takes a round trip even if its chunks are in memory, and often the disk besides.
  At 1 ms for each 100 ms of thought, `training` and `floats` cannot reach 0.8% unless they declare.
- A pool that starts on a cold range must wait while that range is copied, at the archive's rate.
- On a full archive the simulator shows `rush` and `backlog` a little worse than before, though far better than
  with prefetch off. That is the price of the shorter queue.
