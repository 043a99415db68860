# A long chunk is stored in short slices

**Problem.** A chunk that is many steps long, and written a step at a time, went to the archive again at each
checkpoint. `benchmarks/long_chunks.py` writes one step of cells that do not compress between checkpoints:

| Steps in a chunk | 1 | 8 | 32 |
| --- | --- | --- | --- |
| Bytes archived for each byte written, in 0.1.0 | 1.01 | 4.6 | 16.8 |

That is (N + 1) / 2, not N, because the steps that are still fill compress to nothing. Each new step also made the
owner copy the whole image before it could answer a read of that step.

**Options.** These were compared by argument. Only the last was built.

| Option | Gain | Against |
| --- | --- | --- |
| Archive only the new steps, as a patch on the last image, and the whole once it is full | About 2 at any N | An image would depend on others, which retention, compaction, repair and remnants all assume that it never does. A mistake there loses data. |
| Leave an unfinished chunk in the journal | 1 | The recovery point and the log's trim would wait for the slowest array. |
| Lengthen the checkpoint interval by itself | Some | It quietly widens what a lost log costs. |
| Keep short chunks, and make the long ones a [second layout](second-layout.md) by itself | About 2 | It doubles the archive, and an array that is written whole, a tile at a time, would pay most. |
| **Store each chunk as short slices that share a shard** | 1 to 2.5 | A long series takes more, and smaller, blocks. |

**Choice.** Slices. Below the catalog, a slice simply is a chunk, so images stay independent and no rule of the
protocol changes. The client chooses their length when it creates the array, and the log stores it, so the choice can
change later without a new level. Write-back already sorted a pack by tile and then by step, so `MergedReads` can
take a chunk's slices in one request.

**What is left.** Slices that were written in different checkpoints lie in different packs, and compaction does not
bring them together. Chunks with under 8 KiB in a step are not sliced: 512 × 16 × 16 would become hundreds of blocks,
and lose the only thing that it is good for.
