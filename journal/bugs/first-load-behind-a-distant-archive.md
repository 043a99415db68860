# A new cluster's first load failed behind a distant archive

**Found** by a tester, which was a model.

**How it shows.** A cluster has never archived anything, S3 takes a second for each request, and a load fills the disks within seconds. One write then fails with
`Unavailable`, and nothing is lost. The tester saw it pass with half that latency, and after one cell had been flushed.

**Cause, in part.** In the tester's trace, the first write-back takes 35 to 45 round trips in a row, which is longer than a writer's timeout.

**Fix.** A writer waited on only while room kept coming free. Now it also does while write-back works: for 40 round trips after a slice begins or a pack is stored, unless any shard is failing.
Our first tries missed that large writes wait in another queue, the one for grants.

**Cost.** If a distant archive hangs, writers fail that many round trips later.

**Test.** `BulkLoad.SlowsWithoutFailingBeforeTheNodesKnowThatTheArchiveIsDistant`.

## Again, after an outage

The script had become a story of the simulator. Brought back on real processes, it failed twice in two runs. Its load began before the committer had marked the bucket, so write-back's first look failed.
That counted as a failing shard until a whole slice had ended, and so the writer did not wait. The same followed every outage of a distant archive.

Only a failure with the archive in sight now counts. The tests are `BulkLoad.GoesOnAsSoonAsADistantArchiveIsBack` and `tests/cluster/test_slow_archive.py`.
