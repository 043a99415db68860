# Partly open: a writer that overwrites and drops steps fails behind a slow archive

**Found** by a tester, which was a model (`overwrites-with-drops-time-out-behind-slow-archive`).

**How it shows.** A writer goes round a ring of steps faster than the archive takes them, and now and then drops the oldest. If one shard's backlog
takes longer than its timeout to upload, it fails with "the archive is behind". No data is lost. With 2 shards it failed, and with 24 and 64 the
tester's slowest writes took 24 s and 7 s.

**Cause.** A slice of write-back omits dropped chunks, so it could not end among the pieces of one: a read under way would lay the later ones over fill.
Such chunks can span a whole backlog, and no room comes free until all of it is uploaded.

**Fix.** A piece that covers its chunk builds on nothing, so a slice may now end before one. The tester's script, which writes whole chunks, passes.

**Still open.** A writer of parts of chunks fails as before. Ending a slice before such a piece would remove a guard against wrong cells, the one that
`slice-dropped-chunk` tests. A fix would have to upload dropped chunks too, and free them with a later root. That was not tried.

**Tests.** `BulkLoadOfOneShard.ThatOverwritesARingAndDropsStepsSlowsWithoutStopping`. And `tests/known_bugs/disks/overwrites_with_drops_time_out_behind_a_slow_archive.py`,
which now writes parts of chunks, is expected to fail.
