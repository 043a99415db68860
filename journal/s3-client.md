# S3 through AWS's libraries

0.1.0 signed requests with libcurl, on 16 threads for reads and 4 for writes. libcurl 8.14 refused its
options, and it knew only static keys. Now aws-c-s3 carries up to 128 requests at once.

## What stays ours

| Part | Why |
| --- | --- |
| Splitting an upload, and judging answers | Journals are freed on the word of a put, so it must have S3's receipt. The library's own splitting also keeps a large pool of buffers. |
| Rewriting the shared files before they are parsed | The library's parser is case-sensitive, and AWS's command line is not. |
| Choosing the source of the key | The default chain falls through to another identity when one fails, and probes the metadata address on any machine. |
| The web identity's exchange | The library reaches STS only on port 443 of a bare host name. |

## Speed at 50 ms

`benchmarks/distant_s3.py` ran two nodes, 4 GiB in chunks of 1 MiB, and SeaweedFS behind a delaying relay, all
on one 32-core machine, in memory, without TLS. These are three alternating runs, in MB/s for each node.

| | 0.1.0 | Now | Half of what one bare client got |
| --- | --- | --- | --- |
| Write-back | 72, 78, 77 | 316, 241, 194 | 590, 590, 367 |
| Cold reads | 301, 298, 275 | 703, 670, 290 | 885, 616, 617 |

The host took much CPU time from the machine in the third round. The server, not 1 GB/s, was the limit.

The new client alone did nothing for write-back: 54 MB/s on a busy machine. A shard takes about a dozen
round trips, and large shards went one at a time, for the readers' sake. Now up to 32 go at once, and a shard's
packs overlap, when no reader has needed the disk or the archive for five seconds or when writers are waiting.

## Where write-back's time went

Counters sampled during a flush showed four things.

| Seen | Cause | Change |
| --- | --- | --- |
| The first 448 MiB took 4 s, and the next 1,600 took 3 | The server was cold. The bare client gets 250 MB/s from a fresh one, and 1,124 from a warm one, but only ever ran second. | The benchmark warms the server. This was a fault of the measurement. |
| Nothing was sent while the packs were built | Each block went to the disk cache before it joined its pack. | That write runs beside the upload. |
| Within 5 s of any cold read, a node sent 58 MB/s | Shards went one at a time, however idle the archive. | `UploadWidth` adds a shard for as long as each goes about as fast as before, and halves their number when they slow down. |
| A flush ends with 1.4 s in which nothing moves | Uploads and the recovery point are each confirmed beside a new pulse, which takes some twenty round trips. | None. It is the price of [safety](archive-owner.md), and is paid once for each checkpoint. |

[Performance](../docs/performance.md) has the figures. The server spends about 11 s of processor time on each GiB, so
whether a node can send 1 GB/s could not be shown with it.
