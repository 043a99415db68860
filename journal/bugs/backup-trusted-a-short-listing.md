# A backup deleted or spoiled an earlier moment whose objects were out of sight

**Found** on 0.7.0 by a tester, which was a model (`archive/backup_deletes_a_moment_whose_point_is_away`, `archive/backup_overwrites_sound_packs_with_cut_ones`). The deleted parity was found by reading.

**How it showed.** With both copies of a point left out of one listing, a backup deleted that moment and succeeded. With its own copy of a pack left out, it stored the archive's cut one over it.

**Cause.** A stamp without a point passed for a leftover, and an object that was not listed for one that did not exist.

**Fix.** Stamps are deleted before their point, so a stamp alone counts as a moment that cannot be read, and nothing is freed. Nor is anything freed in a run in which no moment expires.
Bytes that are not a whole object replace an unseen copy only if `MomentNeeds` shows that no moment would lose a block. Bad parity stays until its successor is stored. [The design entry](../freeing-takes-proof.md) has the options.

**Cost.** What a failed run has left stays until a moment expires, or the destination is full. If the archive's pack is damaged beyond its parity and the backup has lost its copy too, the backup names the pack and does not store it.

**Tests.** `Backups.KeepAMomentWhosePointOrStampsAreOutOfSight`, `BackupsOfDamage.ReplaceNoSoundCopyThatIsOutOfSight`, `Parity.OfABackupStaysWhileItAndOneOfItsPacksAreNotFound` and `SickBackups.*`.
