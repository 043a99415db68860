# A pack that gave I/O errors counted as sound

**Found** on 0.3.0 by a tester, which was a model (`storage/scrub_ignores_unreadable_pack`, `storage/unreadable_pack_stops_all_writes`).

**How it showed.** The scrub passed over the pack, `status` said safe, and the cached copy was evicted. One write into such a chunk
stopped its shard's write-back, and in the end all writers.

**Cause.** Only a bad checksum and a missing object were losses. An I/O error was always taken to be passing.

**Fix.** `GuardedArchive::Get`, through which all of a node's reads go, gives `DataLoss` for an object that fails three times while
the same place gives the cluster's pulse. The scrub, write-back, compaction and backups then do what they do for a flipped bit.
That also covers a file with the wrong mode, and an object that S3 denies or has moved to a cold class. The error names the cause.
A process that is out of file descriptors now gets `Unavailable` from a directory archive.

**Cost.** While a part of a shared file system gives errors, its chunks read as lost and not as unavailable. They come back by
themselves.

**Tests.** `LastCopy.OfAPackThatCannotBeReadIsArchivedAgain`, `APackThatCannotBeReadIsALossThatHoldsNothingUp` and
`AnArchiveThatGivesNoObjectAtAllHasLostNothing`.
