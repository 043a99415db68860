# A backup replaced its sound objects by damaged ones

**Found** on 0.3.0 by a tester, which was a model (`operator/backup_overwrites_sound_copy_with_cut_pack`,
`operator/failed_backup_ruins_earlier_backup`).

**How it showed.** After packs in the archive were cut short, the routine backup overwrote its good copies with them, whether it
then failed or not.

**Cause.** An object that no index names has no known blocks, so any bytes passed for sound, and another size made them replace the
copy. With a lost index that was every object.

**Fix.** A byte in the destination is replaced only by one that was checked: by a block that passes its checksum, or by a pack that
is whole by its own listing. So two damaged copies can also make a sound one. A shard without an index is copied only with
`--allow-missing`. An object with a bad sector is read block by block, and `--quick` does not trust a copy that is too short.

**Cost.** Mending a copy holds three times its size in memory.

**Tests.** `BackupsOfDamage.*`.
