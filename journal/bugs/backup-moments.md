# A backup's moments could be misdated, mixed up or ruined

**Found** in the work on 0.4.0 by a tester, which was a model. These are three bugs of the new moments.

**A moment held writes from after its time** (`moment_holds_writes_after_its_time`). The time was read before the flush, which can
take minutes, so `--at` gave cells that were overwritten later. It is now read once the point is chosen.
Test: `Backups.AMomentIsNotDatedBeforeAWriteThatItHas`.

**A cluster that was put back ruined the newest moment** (`backup_after_directory_is_put_back`). Its backup had a lower version than
one in the destination. It exited with 0, was not the one that `restore` took, and pruned what the other needed. A backup is now
refused if the destination has a later point, or another of the same version.
Test: `Backups.OneOfAnEarlierStateIsRefusedAndHarmsNoMoment`.

**A handle read another moment** (`archive_handle_reads_another_moment`). An opened archive was known by its path and version, and
all first recoveries have one version. Its address now also has a digest of the cluster, its life and its log.
Test: `test_a_handle_does_not_read_another_recovery_at_the_same_path`.

**Cost.** A cluster that was put back needs a new destination.
