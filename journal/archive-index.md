# The archive's index: two trees for each shard

**Problem.** A billion chunks fit neither in etcd nor in a node's memory. Each archive request costs about
20 ms. Dropped steps and old versions must be freed without reading the index at every checkpoint.

**Choice.** A copy-on-write B+tree of images for each shard, in the archive, and a second tree that counts
each pack's live bytes. A page is an array of fixed-width records, shuffled and compressed like any block,
so it needs no parser and is searched in place.

Generated with the shipped code, 1,000 shards, the images' bytes thrown away; 20 ms a request, 16 MiB of cache:

| | A million chunks | A billion |
| --- | --- | --- |
| Bytes for each chunk, both copies | 18 | 18 |
| Lookup with nothing cached | 20 ms | 60 ms |
| Lookup of a random chunk after preloading | under 1 ms | 20 ms |
| Peak memory of the process | 43 MiB | 53 MiB |

A whole cluster was later started over such an index (`benchmarks/large_index.py`). From a million chunks
to a billion, a node's peak went from 42 to 48 MiB, and its start, its first read, a flush and etcd's size
stayed as they were. That archive has few objects, since most of its chunks are fill.

## Collecting garbage

A collection lists a shard's folder and deletes what the root does not need, so it also finds what a
crashed or deposed owner left. Two things were wrong with doing that once after each recovery point.

- A deposed owner's upload can land later, and stayed until the next write-back. Each collection is now
  repeated at doubling intervals, up to a day.
- By arithmetic, a petabyte is 22 million objects, all listed every 90 s. A shard now rests in proportion to
  its objects, which holds it to 20 listed a second, and frees space there up to 35 minutes late. Comparing
  two roots would be cheaper still, but needs a second mechanism for the orphans.

## Options that were reasoned out, not built

- **A table of packs in the root.** At Brinewater's pace a shard gains a pack with every step, so the table
  would reach megabytes and be rewritten at each checkpoint.
- **All pages riding in packs.** A leaf outlives the images written with it, so it would pin dead packs, and
  counting pages as live bytes makes the second tree depend on itself. Only the top pages ride.
- **Sweeping whenever the views change.** Every snapshot would then read the whole index. Instead each link
  keeps a digest of what the views need within its keys and versions. A new snapshot leaves it unchanged.

## Wrong guesses

- One copy of each page, at 9 bytes a chunk, looked enough, since images have one copy too. But a lost top
  page took the whole shard, and stopped its write-back, which in time stops all writes. Pages are now
  stored twice, at the price of one more object in each update.
- Preloading checked the cache's room before its loads had landed, and so evicted its own upper pages:
  lookups still took 60 ms. It now counts the pages on their way.
- Recovery first spared every object of an older era, which would have kept dropped steps for ever. It now
  holds just the revisions that its point does not cover.
