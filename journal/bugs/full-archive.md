# A full archive could not be freed

**Found** on 0.3.0 by a tester, which was a model (`storage/full_archive_cannot_be_freed`).

**How it showed.** After the archive had filled, deleting arrays freed nothing.

**Cause.** Objects are collected only after a new recovery point. That needs room for itself and for each shard's new index pages, and
write-back had taken all of it.

**A wrong guess.** The script passed once [failed tries removed their objects](failed-write-back-fills-archive.md). That was luck.
With 64 shards, small chunks and one array that stayed, the archive still filled to its last block and stayed so.

**Fix.** An update that adds cells counts only if the file system still has a reserve free afterwards. Otherwise it fails, and its objects
are removed. Once something has been deleted, half of the reserve is open to the writes that the next point must include. A shard that has
run out of room does no compaction at its next try.

**Cost.** One `statfs` for each root. With 64 shards, 6 MiB of the file system stay unused.
[Some cases stay open](full-archive-behind-a-backlog.md).

**Test.** `FullArchive.IsFreedByDeletingAnArray`.
