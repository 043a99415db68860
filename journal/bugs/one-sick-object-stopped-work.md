# One sick object stopped write-back, flushes, repairs or backups

**Found** on 0.7.0 by testers, which were models. The scripts are named below. No cell was lost.

| What happened | Cause | Fix |
| --- | --- | --- |
| Nothing was archived while the latest pulse failed or hung (`one_sick_pulse_stops_all_write_back`). | Each pulse was a copy of the logged one. | After a failure the next is copied from an older one. It counts if one page of a listing shows it beside the logged one, which proves the place just as well. A spare would not do, since it is a copy of the sick pulse. |
| The same after a restart, for the note of the place. | It had to be read. | A listing will do. |
| Each flush hung for an old point (`one_hung_old_recovery_point_holds_up_every_flush`). | Deletions had no time limit, and the first failure ended a round. | `Removals` waits some seconds, once for each object, and `status` names it. `RemoveEach` goes on past failures. |
| An index whose two copies gave 500 could not be repaired (`lost_index_that_gives_500_cannot_be_repaired`). | Only a missing or damaged page was lost. | `lost`, `repair` and any rebuild take an object that keeps failing for lost. Write-back does not, or a throttled prefix would put whole shards in doubt. |
| Cells stayed lost after their objects were well (`cells_stay_lost_after_their_objects_return`). | A doubt was tried again only if the listing changed. | It is also tried after 30 s, and at doubling intervals. |
| `lost` was silent for minutes (`lost_ignores_its_timeout_while_the_archive_is_sick`). | It first read every listed chunk. | While the archive is sick, it answers after 5 s from what is known, and says so. |
| One copy of a manifest, or a held pack, failed every backup (`one_sick_manifest_fails_every_backup`, `one_sick_undone_pack_fails_recover_and_backups`). | Only a loss led to the twin or the parity. | Any failure does, and nodes tell a backup at once that an object keeps failing. The scrub stores the manifest again. `recover` names an undone object that it cannot read. |
| A node did not start while the archive's mount hung (`node_cannot_start_while_the_archive_hangs`). | The main thread opened the archive, and resolved paths in it. | `LookAhead` does both on another thread, and waits 3 s. Attached files in directories wait until the paths are resolved. |

**Cost.** A sick pulse delays write-back by some seconds. Each retry of a doubt pauses the shard's write-back, for at most a fiftieth of the time.

**Tests.** `SickObject.*`, `SickObjects.*`, `LostManifests.ACopyThatKeepsFailingStopsNoBackupAndIsStoredAgain` and `RecoveryTest.NamesAnUndoneObjectThatCannotBeReadAndListsTheRest`. The hung mount takes root, so only its script shows it.
