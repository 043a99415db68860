# The cache starved the journal on a small file system

**Found** on 0.3.0 by a tester, which was a model (`disks/cache_starves_journal_on_full_disk`).

**How it showed.** With less room than `disk`, every node said in the end that its disk had failed, although nearly all of its files
were a cache. Neither `flush`, `evict` nor a restart helped. A bulk load met the file system's end instead of slowing down.

**Cause.** The cache, the journal and the journal's segments were sized from `disk` alone.

**Fix.** `DiskShare` looks at the free room twice a second, and after each sixteenth of it that is written. The node uses seven eighths
of what it has and what is free, and the three sizes follow. A quota does not show there, so the cache is also halved whenever the
journal has found no room. A write that seems too large is still let in. If it does not fit, the disk has failed as before, and other
nodes stand in.

**Cost.** A node with little room now slows all writers to the archive's rate, where it used to be expelled. Under a quota, a bulk
load can still meet its end, and the node then takes no writes until write-back has freed some.

**Tests.** `BulkLoad.SlowsWithoutFailingOnFileSystemsFarSmallerThanTheSetting` and
`BulkLoad.GetsTheCachesRoomOnceOtherFilesOrAQuotaHaveTakenTheRest`.
