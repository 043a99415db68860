# Where a busy disk's bytes go

**Problem.** Behind one disk of 400 MB/s, `forecast` at four times its pace stalled 20 to 43% in 0.7.0. Nodes loaded about
twice what [a replay](busy-disk.md) had shown to be possible, and nobody knew why.

**The collapse comes from spreading and shedding.** They sent a tenth of all reads of chunks to nodes that did not own them.
Those copies evicted recent steps, which were then loaded again, so more readers were late and more were moved.
Without them the same seed stalled 2.6%, and not 35%. **The target of 1% is still missed.**

## The account

Nodes logged every read, load, eviction and write of the cache (f2b3eb84). These are single runs of the row `disk/busy`
with seed 11, on 32 cores that ran nothing else, counted from 15 to 45 s. No value was wrong in any run on this page, and no call failed.

The last column has the first form of [the new rule for spreading](full-cores.md), and a trial that was withdrawn (fc9aa28a). Its host was disturbed.
The code that was kept differs from it in both respects, and was not traced.

| | As 0.7.0 | No spreading or shedding | The same, and fewer copies to the disk | The new rule, and the trial |
| --- | --- | --- | --- | --- |
| **Stall, %** | **35.4** | **2.6** | **1.0** | **2.6** |
| In first reads of recent steps | 1.6 | 0.23 | 0.15 | 0.25 |
| In their later reads | 28.6 | 1.6 | 0.52 | 1.8 |
| In reads of history | 5.1 | 0.70 | 0.31 | 0.51 |
| **Through the disk, MB/s** | **386** | **355** | **326** | **343** |
| Blocks read | 265 | 236 | 219 | 219 |
| Blocks from the archive, written | 55 | 65 | 54 | 60 |
| Pieces read back from the journal | 26 | 16 | 17 | 23 |
| The journal's writes | 20 | 20 | 20 | 20 |
| Write-back's blocks, written | 12 | 13 | 13 | 13 |
| Mirrors, at both ends | 8 | 5 | 3 | 8 |
| **Loaded from the disk or the archive, MB/s** | **421** | **368** | **357** | **372** |
| History; recent steps; new steps | 193; 198; 30 | 264; 85; 19 | 261; 76; 20 | 259; 88; 25 |
| Belady's, for the owners' reads and the room that they had | 170 | 235 | 233 | 239 |
| By nodes that did not own the chunk | 65 | 13 | 1 | 4 |
| Evicted again before any job wanted it | 123 | 54 | 43 | 51 |
| Evicted less than 1.5 s before | 61 | 30 | 32 | 36 |
| Prefetched to the disk, and read back | 10 | 19 | 17 | 24 |
| An excerpt lacked the cells | 8 | 6 | 6 | 10 |
| **Copied from other nodes, MB/s** | **130** | **14** | **3** | **3** |
| **Read from the archive in the whole timed run, GB** | **5.1** | **4.1** | **4.3** | **4.7** |
| Images; buffers, MB of 4,295 | 3,753; 135 | 3,778; 86 | 3,793; 70 | 3,762; 120 |

The causes of loads overlap. Late jobs read less, which is why Belady's figure is lowest in the first column.

- **The figure of 190 MB/s was too low.** It assumed 330 chunks on a node, and no guesses. A node holds about 312: the process takes 6% of the cap,
  and an image's mask and its index take another 6%. During a step the number falls by 20 to 50. In a replay of seed 1, Belady's loads rose
  from 133 to 152 MB/s for that room, and to 173 with clients' opening guesses and those past the end of a sweep. Seeds differ too: Belady needed 170 to 240.
- Calm nodes load 1.5 times Belady's bytes, as they do in `upwell simulate`. Seven tenths of that are for the three jobs that sweep history.
  Each of their reads is as large as one chunk, and cuts across nearly four.
- Mirrors, write-back and buffers are minor. It was a wrong guess that they, or the opening guesses, explained the excess.

## What failed

| Trial | Result |
| --- | --- |
| Copy nothing to a busy disk, with spreading as it was | 20% instead of 35, but the archive gave 6.1 GB instead of 5.1. Without spreading it gave the third column, for 4% more from the archive. One run cannot tell that gain from noise, so it was left out. |
| Prefetch 400 ms ahead, to outlast a step's writes | 1.1% instead of 1.0. Chunks waited longer in memory, and 54 MB/s more were read from the disk. |
| The same, and load on a chance of 0.6 instead of 0.9 | 1.9%. |
| Load from the archive while the disk is over 100 ms late and the archive is quicker (4e6c2aa2) | In the simulator, a read behind stuck disks took under 0.3 s instead of 2.7. But behind an overloaded disk, lateness made loads again, and the archive gave up to twice the bytes. |

That last trial had the new rule for spreading too. At full size, seeds 21 to 23 stalled 3.2, 2.1 and 8.3%. After a pause of 2 s,
seeds 24 and 25 stalled at most 0.56% in each 5 s, from 5 s later on.

These runs have a quarter of the bytes in each chunk, cache and rate, on six cores of a machine whose load average was 40 to 160.
The cores were often a limit too. The first and third rows ran in turn, and the others afterwards, the last on a calmer machine.

| Stall, %; from the archive, GB at full size | Seed 41 | Seed 42 | Seed 43 |
| --- | --- | --- | --- |
| 0.7.0 | 18; 4.7 | 66; 5.5 | 62; 6.8 |
| The new rule alone | 31; 5.4 | 17; 4.3 | 61; 6.7 |
| The new rule, and the trial | 2.6; 5.0 | 26; 8.9 | 54; 13.9 |
| **The code that was kept** | **6.1; 4.4** | **4.4; 4.5** | **35; 5.7** |

So **the first form of the new rule did not end the collapse here by itself.** Other nodes still answered 1,600 to 4,600 reads in a run.
With it alone, the stall from 5 s after a pause was up to 1.7% in one run. Neither row was run at full size without the trial.
The code that was kept does better, but seed 43 still collapsed with half of the cores idle, and other nodes answered 3,277 reads.

A form of the trial that passes only a disk that has been silent for far longer than any step takes may be worth having. It was not tried.

## What stands in the way of 1%

Even calm nodes keep this disk 80 to 90% busy, and a step's writes alone fill it for 250 ms. So any burst makes a queue that drains slowly.
In quiet spells of 5 s the stall is 0.4 to 0.6%, and the mean is set by a few spells of 3 to 15%. In the run of 8.3%, a fortieth of the reads
still went to other nodes. Whether hedges or shedding sent them was not traced.

The largest savings left were not built:

- Loading only the wanted part of a block would save up to three quarters of history's loads. It needs checksums within blocks, and so a new format.
- A tile's images could share one mask, which would give room for 6% more of them.
- A new step could stay in memory until it is archived, which would save the pieces that are read back.
