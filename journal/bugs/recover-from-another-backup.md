# `recover --from` gave another backup than the one that was named

**Found** on 0.3.0 by a tester, which was a model (`operator/recover_from_restores_another_backup`).

**How it showed.** After a failed try with Tuesday's backup, `recover --from monday` exited with 0 and gave Tuesday's cells.
`--from` also wrote into a backup that `archive` pointed to.

**Cause.** The copy was made as one more backup into that place, and the recovery then took the newest point there.

**Fix.** `--from` marks an empty archive as its own before it copies. It accepts no other archive than an empty or a marked one on
which no cluster has run, and first removes the earlier try's recovery points and pulse. So a try that failed after its pulse can
now be repeated too. etcd is checked before anything is copied. It costs one empty object while the recovery lasts.

**Test.** `test_a_recovery_from_a_backup_gives_that_backup_whatever_was_tried_before`. The script's first try now fails before
it copies, so the test makes one fail later.
