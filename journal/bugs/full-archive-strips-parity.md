# A full archive or backup deleted its own parity

**Found** on 0.5.0 by testers, which were models (`room/full_archive_strips_its_parity`, `suspects/backup_strips_its_parity_in_a_full_destination`).

**How it showed.** Another program filled the file system after a drop. Within a minute, 66 of 72 live packs had no parity, and one flipped bit lost cells.

**Cause.** To free a dead pack where there was no room, `StoreSet` deleted the set's parity and then stored the smaller one. It took the freed room for its own.

**Fix.** That path is gone. Only the collector deletes parity, and only once it sees a better set. The room for the successor comes from elsewhere:
the reserve includes the largest parity of a set with several packs, a set that frees may use the reserve, and [the ballast](../freeing-a-full-archive.md) keeps that room from other programs.
A backup that has no room for the smaller set leaves the dead packs, and succeeds.

**Cost.** The reserve grows by one pack, at most 64 MiB. If there is no room for one pack at all, dead packs that share a set with live ones stay until there is.

**A test was replaced.** `Parity.AFullArchiveIsFreedOfAnyDeadPackOfASet` demanded that packs of 512 KiB be freed with 100 KiB of room, which takes the very step that lost cells.
In that case it now adds room for one pack first, and demands the same. It also runs with history on.

**Tests.** `Parity.StaysUntilItsSuccessorIsStored` and `SizedArchive.ABackupKeepsItsParityInADestinationThatFillsAsItIsPruned`.
