# A writer that overwrote and dropped steps failed behind a slow archive

**Found** by a tester, which was a model (`overwrites-with-drops-time-out-behind-slow-archive`).

**How it shows.** A writer goes round a ring of steps faster than the archive takes them, and now and then drops the oldest. If one shard's backlog
takes longer than its timeout to upload, it fails with "the archive is behind". No data is lost. With 2 shards it failed, and with 24 and 64 the
tester's slowest writes took 24 s and 7 s.

**Cause.** A slice of write-back omits dropped chunks, so it could not end among the pieces of one: a read under way would lay the later ones over fill.
Such chunks can span a whole backlog, and no room comes free until all of it is uploaded.

**Fix.** A piece that covers its chunk builds on nothing, so a slice may now end before one. The tester's script, which writes whole chunks, passes.

**A second fix, for parts of chunks.** We had thought that dropped chunks would have to be uploaded too. But the guard can stand where the harm is: `Recipe::Choose` refuses to lay pieces over a root that
no reader of the newest checkpoint has kept the chunk in. So a slice may end anywhere, and `slice-dropped-chunk` removes that guard instead.

**Tests.** `BulkLoadOfOneShard.ThatOverwritesARingAndDropsStepsSlowsWithoutStopping` and `ThatOverwritesPartsOfChunksAndDropsStepsSlowsWithoutStopping`.
