# Open: cache starves journal on full disk

**Found** on 0.3.0 by a tester, which was a model.

**How it shows, and why.** If a node's file system has less room than `disk`, the cache takes it all, and writes fail for
good.

Here `disk` is 256 MiB on file systems of 320 MiB, on each of which another program keeps 130
MiB. The cache's file only grows. It takes whatever the journal frees, and gives nothing back
when the journal meets ENOSPC. In the end every node says that its disk has failed, although
nearly all of its files are a cache of what the archive has. Neither `flush`, `evict` nor a
restart helps.

**Fix.** None has been tried yet.

**Test.** `tests/known_bugs/disks/cache_starves_journal_on_full_disk.py`, expected to fail.
