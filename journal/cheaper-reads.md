# Cheaper reads, and the run that stalled 18%

[After the first speed work](capacity-0.7.0.md), 1,152 jobs of `forecast` stalled 4 to 12% on 32 cores, and twice 0.6.0's jobs needed 2.2 ns for each delivered byte.
Behind a disk of 400 MB/s, one seed of three stalled 18%. **The capacity target is still missed. The disk's was met in a trial.** No value was wrong in any run.

## Where a byte's time went

`perf` watched 336 jobs on twelve cores of a busy AMD EPYC (Zen 5), with half of the `real` size's memory and steps. These are ns for each delivered byte.

| | Measured | The limit |
| --- | --- | --- |
| Kernel TCP and AES, at both ends | 0.68 | 0.47 |
| Copies into and out of TLS records | 0.18 | OpenSSL needs three |
| The node sizes and cuts an answer | 0.26 | 0.06, one pass over cold memory |
| The client puts it in place | 0.19 | 0.05 |
| The rest of the deciding threads | 0.73 | |
| Loading chunks, and writing steps | 0.33 | |
| Notaries, at both ends | 0.16 | |
| Requests, hand-overs and Python in the jobs, and the rest | 0.9 | |

So under two fifths is spent on the bytes themselves. The rest is flat, and no function in it has a twentieth.

## What was changed

**Masks are handled a plane at a time,** in the code that is compiled for each processor. The portable build counted bits without the instruction for it, which I took for the cause.
But that alone took sizing only from 0.035 to 0.028. A plane's mask is 4 KiB, too short for the processor to foresee, and asking for all of it first did more.
A bare loop cut random boxes from 300 images. These are ns a byte in three runs, which ran in turn but for the last column.

| | Before | With planes | And masks fetched first |
| --- | --- | --- | --- |
| Sizing | 0.038, 0.029, 0.036 | 0.028, 0.027, 0.028 | 0.016, 0.017, 0.018 |
| Cutting the mask | 0.043, 0.031, 0.040 | 0.032, 0.032, 0.029 | 0.021, 0.023, 0.024 |
| Cutting the ocean into cold memory | 0.22, 0.16, 0.21 | 0.15, 0.15, 0.16 | 0.12, 0.13, 0.16 |
| Placing, with land restored 8 KiB at a time | 0.14, 0.08, 0.14 | 0.11, 0.10, 0.10 | 0.08, 0.10, 0.10 |

Three changes were not timed alone, since runs on the busy machine differed by more than they gain.

- `std::ranges::copy` of sealed records compiled to a loop that reads each line before it writes it. With `memmove`, that copy fell from 0.08 to 0.03 ns in the profiles.
- A client's I/O thread receives guesses itself, unless they take half of its time. Lending made each answer pass through three threads' turns and two caches.
- A socket that is lent for sending stays with the poller, which saves the deciding thread two system calls.

## On 32 idle cores

These ran in turn, with seeds 1, 2 and 3 and [the same method](capacity-0.7.0.md), with 1,152 jobs. Commit b7677eb6 has the switches and the script. Its tree also has other work of the same days.

| | Stall, % | ns a byte | Requests for a read |
| --- | --- | --- | --- |
| The start, f95c20fc | 13, 4.7, 15 | 4.29, 3.78, 4.30 | 4.1, 3.8, 4.3 |
| **The changes above, and shallower guesses at a busy disk** | 3.2, 2.2, 8.9 | 3.46, 3.49, 3.98 | 3.4, 3.7, 3.9 |
| And batches of 8 MiB, not 1 | 1.3, 3.0, 5.7 | 3.27, 3.45, 3.82 | 2.3, 2.4, 2.7 |
| Or waking the thread that slept last, with no lending in bursts | 2.2, 1.6, 19 | 3.27, 3.30, 4.21 | 3.4, 3.6, 4.2 |
| Or guessing up to 500 ms earlier | 3.0, 4.8, 18 | 3.55, 3.89, 4.47 | 3.7, 4.3, 4.3 |
| Those three and no spreading, with 1,344 jobs | 6.1, 23, 18 | 3.60, 4.03, 3.75 | 3.0, 3.2, 3.5 |
| The second row, with a session for each process of jobs | 15, 16, 17 | 3.63, 3.83, 3.84 | 3.7, 4.0, 4.3 |

Only the second row was kept. Batches gain about 4%, but on a smaller cluster they loaded a quarter more chunks, which a busy disk cannot spare.

I had guessed that one deciding thread fills first, or that threads which linger in bursts eat the cores. The busiest deciding thread took 0.53 of a core, and lingering about one core in all.
The last row shows how much the figure owes to sharing one machine: the kernel weighs sessions equally, so there the nodes probably wait longer for a core, and the stall is several times as high with five cores idle.

## The busy disk

**The run of 18% is the tail of its cold start, which spreading prolongs.** It recurred with the same seed. Its ten periods of 3 s stalled 53, 43, 33, 13, 3.5, 2.7 and then about 0.5%.
Meanwhile the archive gave up to 358 MB/s, and nodes copied up to 68 MB/s from each other. The last row below points to spreading as the cause: a popular tile's sweeps are at different steps, so each holder needs all of them, and evicts its own.

| Pace 4, behind 400 MB/s | Stall, % | Loaded, MB/s | Detours a second |
| --- | --- | --- | --- |
| The start | 1.0, 18, 1.1 | 296, 411, 350 | 47, 82, 8 |
| With shallower guesses and the changes above | 0.91, 13, 0.80 | 264, 413, 341 | 36, 107, 6 |
| And no tile spread while memory is short | 0.76, 0.61, 0.99 | 271, 309, 347 | 49, 6, 8 |

That last rule would leave the hot step to one owner whenever memory is full. So the rule that was kept still spreads a tile that has four readers for each step in use, or whose node sheds half of its readers.
The main job's sweeps should meet neither condition, but **that form was not timed.**

After a pause of 2 s at 800 MB/s, the last row's stall was under 1% again from about 4, 6 and 6 s after the pause's end, in periods of 2 s. The target of 5 s is missed for two seeds.

**One failed disk among busy ones** stalled 18% in the story `OneBadDisk`. Once its node was expelled, loads rose from 0.9 to 1.4 for each read. Small slices travel in batches, a sweep's last batch is in vain,
and a reader waits for all of its batch. So while guesses wait for a disk, a process now guesses less far. These are the stall in % and the loads for each read, over the first 4 s in the simulator.

| Slices ahead | A disk fails | It hangs | It crawls | All take 25 ms |
| --- | --- | --- | --- | --- |
| As before | 18; 1.18 | 15; 1.13 | 5.5; 1.03 | 45; 0.55 |
| 2, and one for every 8 hits | 8.2; 0.99 | 6.3; 0.95 | 1.9; 0.86 | 34; 0.44 |
| **2, and one for every 16** | 8.0; 0.94 | 4.8; 0.90 | 1.6; 0.82 | 35; 0.42 |
| 1, and one for every 8 | 6.4; 0.91 | 6.1; 0.91 | 2.6; 0.84 | 30; 0.41 |

Loading from an idle archive in place of a busy disk was not built: it would move a node's queue to what all nodes share.

## What stands in the way

- With 1,152 jobs, nodes load over 1,000 MB/s, of which 300 to 400 are copies for detours. The new rule for spreading was not timed there.
- Full cores still make more work: requests for a read rise from 3.3 to 4.3, and a byte's cost by a fifth.
- Three quarters of the guesses that outlast their slack found all their chunks in memory. They wait for cores.
- Not tried: placing an answer as it arrives, sharing masks between steps, and sealing from a smaller buffer that stays warm. The loop above puts the last two at 0.02 and 0.04 ns a byte.
