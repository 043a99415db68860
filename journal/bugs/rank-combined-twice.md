# A rank that two combined parts named was committed twice

**Found** by a model that read the code, and reproduced by a test of the class alone. It was not seen on real processes.

**How it showed.** Parts for ranks 0 and 1, for ranks 1 and 2, and for rank 2 made a collective commit that had two parts of rank 1. So did one
part that named a rank twice. That can happen when two processes write as one rank through nodes that combine writes.

**Cause.** `Collectives::Join` kept one part for each rank, but a combined part brings the cells of all its ranks.

**Fix.** A combined part that repeats a rank, or shares one with an earlier combined part, is sent away. Its ranks then come alone.

**Test.** `CombinedRanks` in `tests/scenarios/meeting_test.cpp`.
