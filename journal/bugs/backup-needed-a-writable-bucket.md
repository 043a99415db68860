# A bucket that took no writes could not be backed up

**Found** on 0.3.0 by a tester, which was a model (`disks/backup_fails_when_bucket_takes_no_writes`).

**Cause.** A node proves that a listing on S3 is the real archive's by putting a probe in it.

**Fix.** If the probe is refused, a backup's listing goes without it, between two looks at the pulse. A backup checks every block,
and deletes nothing in the archive. Collections and rebuilds still need the proof, and so does `upwell lost`, which says that it
could not look.

**Cost.** None.

**Test.** `Backups.NeedNoWriteToTheArchive`.
