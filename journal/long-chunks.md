# A changed chunk is uploaded whole

**Problem.** A chunk that is many steps long, and written a step at a time, goes to the archive again at each
checkpoint. `benchmarks/long_chunks.py` writes one step of cells that do not compress between checkpoints:

| Steps in a chunk | 1 | 8 | 32 |
| --- | --- | --- | --- |
| Bytes archived for each byte written | 1.01 | 4.6 | 16.8 |

That is (N + 1) / 2, not N, because the steps that are still fill compress to nothing.

**Options.** These were compared by argument. None was built.

| Option | Gain | Against |
| --- | --- | --- |
| Archive only the new steps, as a patch on the last image, and the whole once it is full | About 2 at any N | A cold read takes a request for each patch. An image would depend on others, which retention, compaction, repair and remnants all assume that it never does. A mistake there loses data. |
| Leave an unfinished chunk in the journal | 1 | The recovery point and the log's trim would wait for the slowest array. |
| Lengthen the checkpoint interval by itself | Some | It quietly widens what a lost log costs. |

**Choice.** It stays. Default chunks are one step long unless a whole step is under 1 MiB, and then they hold
less than 2 MiB, so by default an array that grows re-sends at most that much in a checkpoint. The cost falls
on those who choose long chunks for large, slow steps, and the operator's guide gives them the formula.
