# Full cores must not make more work

**Problem.** With 1,024 jobs on 32 cores, `forecast` stalled 47, 1.4 and 1.1% in three runs of 0.7.0. In the bad run it served 1,502 reads a second at 10.9 ms of processor time each.

All runs here are the row `capacity/32` or `capacity/64`, with counters read every 5 s and `perf` beside them. No value was wrong, and no call failed.
The commit "Add a trial's switches and probe" has the probe. Unless it says otherwise, a figure is of one run on 32 idle cores of an AMD EPYC without AVX-512, with files in memory.
"Before" is the code of 0.8.0 with only the cheaper masks, copies and sending loans described below.

## There are two collapses

**The run of 47% was most likely the disk.** Its figures multiply to 16 busy cores of 32, so the cores were not its limit. With the files on the machine's disk, the same picture came in the first try:
38%, at 1,535 reads a second and 10.6 ms each. For 15 s, 9 to 17 cores waited for the disk, which at its worst gave 54 MB/s where it had given 900. A second run, with no spreading and no hedges, met a longer stall of the disk.
Nothing in this entry cures that.

**Taking cores away gives the other one.** The row `capacity/disturbed` leaves a quarter of the cores from 20 to 25 s.

| Stall in %, from | 15 s | 20 s | 25 s | 30 s | 35 s | 40 s | Detours a second, after 30 s | Copied, MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 2.6 | 71 | 21 | 22 | 25 | 25 | 900 to 1,020 | 240 to 320 |
| Batches, guesses received by the loop, and a first rule for spreading | 1.6 | 61 | 10.5 | 7.2 | 7.2 | 7.5 | 86 to 155 | 120 to 190 |
| **Now** | 0.6 | 67 | 4.6 | 1.3 | 1.2 | 2.3 | 2 to 5 | 4 to 7 |

Part of the slow recovery is the workload's. New jobs start on time while the delayed ones still run, so for the length of a job there are up to a fifth more of them.
The old code could serve about 3,000 reads a second, which is just what the calm load asks, so it never caught up. The new one served 3,640.

Undisturbed, five seeds of `capacity/32` now stalled 0.52, 0.64, 0.34, 0.36 and 0.40%, at 6.5 to 8.2 ms a read. The last four had the final code; all other figures on 32 cores
lack the rule of a 64th and the allowance for a distant cluster. 0.7.0 did not run in turn with them.

## What turned lateness into work

| Loop | How it showed | Change |
| --- | --- | --- |
| Sweeps were spread while memory was still filling, and stayed spread, since a spread tile's load is counted for all of its holders. Each holder then needs all of the tile's steps. | A tenth of all requests were detours, even when calm. | Sweeps are spread only if their node is behind, or if all their steps take under a 64th of a memory that has room. Readers who share steps are spread as before. |
| When all nodes were late, all shed readers to each other, and each detour cost a copy and an eviction. | At 64 jobs a core, 1,150 to 1,730 detours a second in most periods. | Nodes trade the part of their readers that find them late. A node sheds only for what it has above the median, and not at all if the median node is behind too. |
| A first read is followed by six guesses, of which at least three are in vain. | 6% of the bytes when calm, and a fifth while jobs start. | While a process's guesses are late, it makes one. |

A node of 0.7.0 reports no lateness, and as committer gives no median, so a mixed cluster sheds about as it did.

## Where the time goes

These are percent of 32 cores, by `perf` and the kernel's accounts. The limit for the bytes is what AES and the kernel's copies take, which is 16% of the cores at this load.

| Calm, at 2,900 to 3,000 reads a second | Before | Now |
| --- | --- | --- |
| Nodes | 41 | 37 |
| Jobs, with the check of their cells | 35 | 33 |
| Idle | 20 | 27 |
| Requests for a read | 2.9 | 2.3 |
| Loaded from disk; copied between nodes, MB/s | 698; 232 | 516; 6 |
| Stall, % | 2.6 | 0.6 |

| Now, with another seed | Share |
| --- | --- |
| AES, at both ends | 11.2 |
| The kernel's copies | 4.8 |
| Copies into and out of TLS records | 6.7 |
| Cutting the ocean out of images, and putting land back | 6.0 |
| The rest of the threads that move bytes | 19.0 |
| Deciding threads | 6.9 |
| Loading and writing | 3.4 |
| The jobs' own threads, of which 2.7 is the check | 10.0 |
| Notaries, etcd and the rest | 4.2 |
| Idle | 27.8 |

That run's median read took 0.5 ms, and its 99th centile 16 ms. Two fifths of the wait fell in the second after a step, and a seventh on jobs' first reads.

## A cheaper byte

These four come from an earlier trial on other machines, whose figures they are. They were not timed alone again.

| Change | Alone |
| --- | --- |
| Masks are handled a plane at a time, in the code that is compiled for each processor, and fetched first. | Sizing, cutting and placing took 0.27 ns a byte in a bare loop, where they had taken 0.39. |
| Sealed records are copied with `memmove`. `ranges::copy` had become a loop that reads each line before it writes it. | That copy fell from 0.08 to 0.03 ns a byte. |
| A client's loop receives guesses itself, unless they take half of its time. A socket that is lent for sending stays with the poller. | Within the noise. |
| Large slices travel three at a time, up to 8 MiB. | A third fewer requests, and 4 to 7% less time for a byte. |

Batches cost a job up to two more slices of memory, within the same budget, and load more in vain at a sweep's end. So large slices travel alone while over an eighth of the guesses' time goes on loads,
and small ones are guessed less far while disks queue. That also brought the story of one failing disk among busy ones within its limit, for all 16 seeds.

## What failed

| Try | Result |
| --- | --- |
| Cutting and sealing 64 KiB at a time, so that the buffers stay in the cache | The copies fell from 3.8 to 3.2% of the cores, but wake-ups rose more: 8.3 ms a read, against 7.8. |
| Guessing three times as early, with no hedges | 0.51% against 0.52%, and a third more bytes in vain. So hedges, which their budget bounds, were no cause. |
| Eight times as many spare pages in clients | I had guessed that late jobs give pages back and fault them in again. Clearing pages took about 2% of the cores at most, and under overload the faults were still there. |
| Never spreading sweeps before their node is behind | The story `BusyOwner` waited 164 ms, against a limit of 118. Its copies are tiny, hence the rule of a 64th. |

## What stands in the way

- **Calm within 5 s** is missed, at 1.2 to 2.3%. While the delayed jobs finish, the cores are 85 to 89% busy, and a step's burst takes the rest.
- **`capacity/64`** served 2,965 reads a second while all jobs ran, where the code before served 2,402. That is 81% of the best 5 s seen, 3,640, and 102% of the rate at 32 jobs a core. The jobs' processes then hold 33 to 50 GB, and fault in 400 to 700 huge pages a second.
  Nodes load up to 2,600 MB/s, of which up to 800 are prefetches that are evicted before their late readers come. So lateness still adds loads.
- The copies around TLS records need a record layer of our own, or the kernel's.

## Other workloads

These ran in turn on twelve cores or fewer of a machine whose load average was 60 to 125, so small differences mean nothing.

| | 0.6.0 | 0.7.0 | Now |
| --- | --- | --- | --- |
| `ensemble` at `real`: stall, %, for three seeds | 0.88, 0.32, 0.24 | 1.56, 0.66, 0.62 | not run, 0.39, 0.68 |
| `rush` at `small`, side by side: mean wait, ms | | 2.4, 2.0, 2.0 | 2.0, 1.8, 1.9 |
| The same, one after the other, with tests on the same cores | | 1.7 | 6.5 |
| `thrash` at `small`, side by side: stall, % | | 0.52, 0.37 | 0.50, 0.43 |
| `forecast` with 96 jobs and 80 steps: stall, %. 0.8.0 without these changes had 0.25. | | 0.33 | 0.24 |
| The same with 384 jobs: stall from 5 to 10 s after the cores are back, % | | 75, 0.4 | 0.6, 8.4 |

So `ensemble` waits about twice as long since 0.7.0, in its slowest reads. The cause was not traced. The last row shows mostly what the neighbours did.
