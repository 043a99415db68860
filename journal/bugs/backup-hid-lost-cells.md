# A backup that could not be restored exited with 0

**Found** on 0.3.0 by a tester, which was a model (`operator/backup_says_nothing_of_lost_cells`).

**How it showed.** A pack was lost, and a few cells of its chunk were written. The backup named no damage, and `restore` failed. It
failed even if the backup had the pack from an earlier run.

**Cause.** Write-back had archived a remnant, which is a sound block. The backup checked only blocks, and `restore` could not read
remnants.

**Fix.** `restore` fills a remnant from its base. Before it publishes a moment, the backup reads each chunk that the log lists as
lost from the destination, with the same function, and names those that are not whole. It also names the arrays of which a
rebuilt index is in doubt.

A first form also refused a remnant over attached files that were away, which the simulator showed to be wrong: no backup holds those.
`restore` now reads them through the copy.

**Cost.** While a write is given up, a backup needs `--allow-missing`.

**Tests.** `BackupsOfDamage.NameTheCellsThatWriteBackHasPassedOver` and `KeepTheSoundCopyOfAHeldPackAndRestoreFromIt`.
