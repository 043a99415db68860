# `recover` took a backup for the archive, and the nodes destroyed its moments

**Found** on 0.5.0 by a tester, which was a model (`operator/recover_on_a_backup_destroys_its_moments`).

**How it showed.** An operator pointed `archive` at the backup and ran `recover`. The nodes then collected all that only its earlier moments needed.

**Cause.** `backup` refused an archive, but `recover` did not refuse a backup.

**Fix.** `CheckIsNoBackup` comes before every recovery from an archive. A place with objects in `backup/` and no pulse is a backup, unless `--from` has marked it as its own copy.

**Cost.** A copy of a backup that was put in place by hand is refused too, since nothing tells it from the only one. Seven of our own tests did that, and use `--from` now.
We considered letting a backup with one moment through. But the cluster would overwrite that moment as well, and the manual has always said to use `--from`.

**Tests.** `SizedArchive.ARecoveryTakesAnArchiveOrItsOwnCopyButNoBackup`, and `test_a_backup_under_load_restores_one_moment` for the command.
