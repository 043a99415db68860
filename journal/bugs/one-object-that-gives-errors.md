# One object of a backup that gave errors stopped every backup, and a read

**Found** on 0.5.0 by a tester, which was a model (`one_object_that_gives_errors_stops_every_backup`, `open_archive_ignores_parity_for_an_object_that_gives_errors`).

**Cause.** S3 reports an object that it has lost like an outage. A backup gave up on that in its destination. And `open_archive` retried each request for 30 s, so its nodes saw a hang and not a failure.

**Fix.** A backup stores such an object again, but only from an original that is whole, since it may merely be out of reach. Such parity gets a successor. The viewer's nodes use the archive as other nodes do.

**Tests.** `Parity.AnObjectOfABackupThatFailsAsInAnOutageIsReplacedByTheNextBackup` and `test_a_backup_on_s3_is_read_past_a_pack_that_keeps_giving_errors`.
