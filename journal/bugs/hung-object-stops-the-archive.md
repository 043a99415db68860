# One hung object stopped a node's other reads and its write-back

**Found** on 0.3.0 by a tester, which was a model (`disks/one_hung_object_stops_the_archive`).

**How it showed.** Opening one pack hung, as on a storage target that is down. After a few tries by one reader, another array
could not be read, and `flush` hung. With more threads for reads the script passed in some runs and failed in others.

**Cause.** A read that hangs kept all that it had been given, for up to a minute: its turn in the node's window, its memory and a
thread. The next read of that object then took its place. Compaction also failed the shard's write-back if its pack did not answer,
and an index page's twin was not tried.

**Fix.** `HungReads` examines an object once a read of it is late. If a read of one byte stays unanswered while the archive passes
two looks, the object hangs. Its reads then fail at once with `Unavailable`, and their clients try again until it answers. Compaction
passes over it, an index page comes from its twin, and `status` names it.

That alone still left a node with 298 threads after one window of such reads, and it could not exit. So a directory archive now starts at
most 16 reads of an object before its next answer, and on closing leaves behind the threads that have not ended within 2 s.

**Cost.** Each hung object still holds turns for about four seconds, and keeps about 20 of a node's 1,024 threads. So some fifty
at once still stop that node's use of the archive.
An object that always takes over four seconds, among quick ones, is read only at the second try.

**Tests.** `HungObject.*` and `HungPack.*` in `tests/scenarios/archive_hangs_test.cpp`, and
`DirectoryArchive.AnObjectThatHangsStopsNeitherOtherReadsNorClosing`.
