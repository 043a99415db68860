# Reading from the disk and the archive at their limits

**Problem.** The tiers alone looked fast enough. Through a whole cluster (`benchmarks/tier_reads.py`: three
nodes and four readers on four shared cores, a virtual disk that others also used) reads reached 49 to 68% of
fio, and 81 to 94% of a capped archive.

| Found by | Cause | Change | After |
| --- | --- | --- | --- |
| The cores were idle, and the disk's own counters showed up to 1.6 times the bytes that were asked for | The requests of one large read passed for a crowd's sweep. Its prefetches overshot, and were evicted unread. | Only a read's first request counts towards a sweep | The archive 98 to 99%; large chunks mostly over 85% |
| `perf`: a quarter of a node's thread | The checksum used SSE2, and `ranges::copy` compiled to a loop | Vector instructions chosen at run time, and `memmove` | The checksum runs at 36 GiB/s in cache, not 15 |
| At the same queue depth, each request took longer than fio's | Fresh buffers of scattered pages | `ReadBuffers`: 4 MiB of huge pages, lowest room first | 128 KiB chunks: 1,616 MiB/s against 1,178, medians of seven in turn |

The last cause was isolated with bare `pread` calls of 128 KiB from 24 threads. In MiB/s, two runs each:

| Buffers | Small pages | Huge pages |
| --- | --- | --- |
| Rotating through 240 MiB | 1,150 to 1,230 | 2,030 to 2,260 |
| One for each thread | 1,660 to 1,830 | 2,300 to 2,880 |

## What did not help

- **A deeper queue** was the first guess. With 32 read threads for 8, requests only waited longer.
- **Reusing buffers of small pages** (798fc39) gained about 5%, within the noise, for 8 MiB.
- **Huge pages for the whole heap** (jemalloc's `thp:always`) gave 1,531 MiB/s in the same seven turns, for more
  CPU than the pool.
- **Keeping a block's buffer as its image** would save a copy. It was not built: the header puts a 128 KiB
  chunk in the allocator's 160 KiB class, which would cost the cache up to a fifth.

## Left

Several huge reads at once on one handle look like a very fast sweep to that handle's own learner, and loaded
about 1.5 times their bytes.

With chunks of 1 and 4 MiB, reads reach 84 and 79% of fio, about 2.4 GiB/s. These were tried on an 8-core machine,
with five rounds each, and none moved the rate beyond its noise: twice the memory, and so twice the loads at once;
huge pages for the whole heap; and keeping the allocator from returning large buffers at once. The same four readers
get 5.8 GiB/s from memory, and no thread is saturated. Eight readers got 2.9 GiB/s from the disk where four got 2.5,
so the next suspect is that four reads do not keep all nodes' disks busy all the time.
