# Open: a writer that overwrites and drops steps fails behind a slow archive

**Found** by a tester, which was a model (`overwrites-with-drops-time-out-behind-slow-archive`).

**How it shows.** A writer goes round a ring of steps faster than the archive takes them, and now and then drops the oldest. If one shard's backlog
takes longer than its timeout to upload, it fails with "the archive is behind". No data is lost. With 2 shards it failed, and with 24 and 64 the
tester's slowest writes took 24 s and 7 s.

**Cause.** A slice of write-back omits dropped chunks, so it may not end before the last piece of one that builds on earlier cells. Such chunks
can span a whole backlog, and no room comes free until all of it is uploaded.

**Still open.** No fix was tried. Ending a slice there would remove a guard against wrong cells, the one that `slice-dropped-chunk` tests.
A fix would have to upload dropped chunks too, and free them with a later root.

**Test.** `tests/known_bugs/disks/overwrites_with_drops_time_out_behind_a_slow_archive.py`, expected to fail.
