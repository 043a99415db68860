# A restored copy lacked arrays, checksums or its own labels

**Found** by a tester, which was a model, in 0.5.0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `.staging` was deleted during a restore, which then named half a copy. | It went by name, and the log makes missing groups. | It goes by the staging group's id, and its last commit names every array. |
| A copy of a large attached array served changed cells, or refused a file with a new mode. | Checksums that are taken after attaching are stored by the array's id. | The restore records them in the copy's manifest. |
| A copy with long chunks refused such a file too. | It had no slices, and checksums go by box. | It gets the original's slices. |
| A copy that followed a Zarr store skipped steps. | Its files counted as reaching its end. | It is attached at their length, and then grows. |
| A variable came under another projection. A rename could do the same. | A grid mapping's attributes were not compared. | They are. |
| A user's restore came under new times that the user could not read. | A hidden label counted as absent. | If the copy had a label that may be hidden above its new place, the restore is refused. |

Copying the objects of checksums would need a new request, and a node would meanwhile take new checksums of a file that may have changed.

**Cost.** The copy's manifest grows by 16 bytes for each stored chunk. A user who may not read the groups above cannot restore a part that takes its coordinates from above.

**Tests.** `tests/cluster/test_restored_copies.py`, `test_an_array_joins_no_other_projection`, and `RestoreAcrossLevels.FailsIfWhatItHasCopiedIsDeleted`.
