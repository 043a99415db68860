# Holding resident memory to the cap

A node promises its `memory` plus 64 MiB. Its buffers were counted, yet `forecast` with TLS and S3
peaked at 330 MiB for a cap of 256. jemalloc's statistics, printed at every 64 MiB allocated, showed
where. These are the largest of each over the run, so they do not quite add up:

| What | MiB |
| --- | --- |
| Allocated: the cap, and 15 of copies, TLS, curl and bookkeeping | 271 |
| Pages in use beyond that, mostly a page of random offset for each image | 11 |
| The allocator's own tables | 6 |
| Freed pages not yet returned, at the peak | about 24 |
| Code and libraries | 20 |

The guess was that uncounted copies were to blame. They were the smaller part. And the sum hid a worse
case: jemalloc rounds a chunk of 132 KiB up to 160, which grows with the cap, so no fixed margin covers it.

| Option | Why not, or why |
| --- | --- |
| Count each copy, and take a margin off the cap | Misses rounding and libraries, and shrinks the cache for all, always. |
| Return freed pages sooner | [Tried before](allocator.md): more faults, and the same peak. |
| **Measure** | The cache reads its resident size after each MiB that it reserves, and every 50 ms. Near the bound it returns freed pages, and evicts only for what remains. |

Debian's jemalloc refuses the setting that would drop that extra page, so it stays. A piece read from the journal no longer keeps its sectors,
and write-back reserves room for chunks that are larger than a pack.

The worst node's peak in MiB, one run each, on a machine whose load average was 50 to 240. A flood is
200 readers and 256 writers that never pause. The builds differ by other commits too, but for the loop's.

| Load | Nodes | Cap | Bound | Before | After |
| --- | --- | --- | --- | --- | --- |
| `forecast`, TLS and S3 | 8 | 256 | 320 | 330 | 311 |
| Flood, chunks of 128 KiB, TLS and S3 | 3 | 64 | 128 | 123 | 116 |
| The same | 64 | 64 | 128 | | 102 |
| The same, chunks of 132 KiB | 3 | 512 | 576 | 691 | 570 |
| The same, chunks of 4 MiB | 3 | 64 | 128 | 142 | 114; 132 without write-back's change |
| A smaller flood, chunks of 16 MiB, TLS | 3 | 256 | 320 | | 304 |
| A smaller flood, chunks of 5 KiB, TLS | 3 | 256 | 320 | | 312 |
| Loops over 1.2 times memory | 3 | 256 | 320 | 309 | 304 |

The cache lost next to nothing: the loops loaded 1.128 times Belady's bytes before, and 1.134 after.

## The margin

Runs then peaked 51 to 62 MiB over the cap, and a leak was suspected. There was none: the loop aimed at
44 to 50, and bursts added the rest. A 256 MiB node in `forecast`, by `/proc/PID/smaps` and jemalloc's
statistics, held beyond its cap: 20 MiB of code and libraries, 8 in the extra page of each image, 7 of small
objects, 4 of the allocator's tables, 2 in its thread caches, and the freed pages.

Aiming lower is not free: what the allowance does not cover comes out of the cache, and a loop over 1.2 times
memory feels each MiB. Starting images on a page leaves the extra one untouched. That first seemed to save only
2 MiB, because the disk's read buffers, of another size, kept shifting the images about in reused memory. Once
those had [their own pool](cold-reads.md), it saved 8. `thrash` cut to three nodes of 256 MiB, one run each:

| Headroom, MiB | Images start on a page | Peaks over the cap, MiB | Loaded, over Belady |
| --- | --- | --- | --- |
| 14 | no | 52 to 54 | 1.42 |
| 18 | no | 49 to 51 | 1.48, and 1.49 |
| 22 | no | 45 to 47 | 1.57 |
| **18** | **yes** | 47 to 49 | 1.34 |

One arena and smaller thread caches saved 2 MiB more at rest, and nothing at the peak.

With chunks of 2 MiB, one run in three still peaked 65 MiB over the cap, and small chunks reached 64. The
guess was that several loads are reserved together, while a check counted only the last as coming. It now counts
three more. Six runs with 2 MiB chunks then peaked 52 to 57 MiB over the cap, and six with small ones 49 to 55.
`thrash` loads 1.24 times Belady's bytes, against 1.22.

## Limits

It is a control loop, not a proof. Each kind of buffer may hold one whole chunk whatever its share, so
chunks above about a sixteenth of the cap are untested and can pass the bound. So can thousands of TLS
connections on a small cap, since eviction stops at a quarter of it.
