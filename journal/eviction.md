# Eviction: by the expected time of next use

**Problem.** Jobs loop over 1.2 times memory. LRU evicts each chunk shortly before its turn. Readahead does
not help: a chunk is still cached when the readahead passes it, and gone when the reader arrives.

All figures are from `upwell simulate` at d351821, on seed 7, which was not used for tuning. Each cell is the
ready rate, then the bytes loaded over Belady's least.

| Workload | LRU | LRU, 32 reads ahead | S3-FIFO | Forecast |
| --- | --- | --- | --- | --- |
| `thrash`, ratio 1.2 | 35%, 5.06 | 36%, 5.06 | 62%, 2.88 | 100%, 1.14 |
| ratio 1.5 | 15%, 3.59 | 0%, 7.13 | 48%, 2.18 | 100%, 1.11 |
| ratio 3 | 0%, 1.90 | 19%, 3.40 | 17%, 1.56 | 100%, 1.06 |
| `forecast` | 81%, 2.81 | 84%, 7.54 | 87%, 2.10 | 99.6%, 1.65 |
| `scattered` | 41%, 2.31 | 42%, 2.32 | 43%, 2.12 | 45%, 1.94 |
| `scan` | 83%, 1.22 | 70%, 2.50 | 90%, 1.14 | 96%, 1.04 |
| `epochs` | 3%, 4.48 | 96%, 8.23 | 43%, 2.50 | 99.9%, 1.47 |

At ratio 1.0 the forecast loads 3.8 times Belady's least, and LRU 30 times. That least is nearly nothing
there, and pools all nodes' memory.

**Choice.** Rank by reads to expect each second. A forecast gives its chance over its delay, and popularity
gives a rate, so the two compare directly and neither needs a share of the cache.

## What was tried

Commit 39ad699 reads these constants from the environment. Seed 1.

| Change from the choice | Effect |
| --- | --- |
| 16 samples for a victim, not 48 | `thrash` loads 1.31 times Belady, not 1.17. |
| A chunk's own count alone, without its tile's and step's | `scattered` 2.14, not 2.00; `epochs` 1.79, not 1.54. |
| No discount for a step that has gone silent | After the hot set moves, `scan` is 88% ready, not 95%: worse than S3-FIFO. |
| Counts that fade eight times as fast | `scan` is 96% ready, but `epochs` loads 1.75, not 1.54. |

## Wrong guesses

- The half-life looked like the way to follow a hot set that moves. It only trades that against loops.
  Silence is the better sign: it tells at once, and a loop's steps are never silent for long.
- One hash table held every chunk. With two million, a rehash stopped the node's thread for 143 ms. Split
  in 127, the longest call in `policy_bench` took 6 ms on a busy machine, and an eviction takes 6 us.

## On a running cluster

Loops over 1.2 times memory loaded 1.7 times Belady's bytes on four nodes of 64 MiB with TLS, where the simulator has
1.09. Batched read-ahead was blamed. But a trace of the victims showed that each cache held 474 chunks, not 512, which
alone makes 1.38. The nodes had 112 threads, most of them idle since the preload, and what a thread keeps resident
[comes out of the cache](resident-memory.md).

| Change | Chunks held | Loaded, over Belady |
| --- | --- | --- |
| Before | 474 | 1.57 to 1.72 |
| A pool's idle threads end after 2 s, but for four | | 1.34 |
| And a load from the disk starts one disk's lead early, not one archive's | 501 | 1.23 |

The 11 chunks that are still missing are mostly buffers in flight, and make 1.11 by themselves. At a ratio of 1.05 they
make 1.4, so no policy reaches 1.15 there on nodes this small.
