# A mirror differed from an export

**Found** in 0.5.0 by three testers, which were models. The manual admitted the last row.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Tromsø became TromsÃ¸. | Bytes with a marker were always declared as Latin-1. | The mirror asks the export's function. A follower reads the words again only once they are written. |
| xarray rounded integers over 2^53 after a drop. | The `_FillValue` for the gaps makes it use floats. | An array that proves to have such values is sent again without that attribute. |
| `--recheck` kept what a reset of Icechunk had brought back. | It looked only where the ledger knew of cells. | It replaces all of a foreign commit, and lists a plain store's chunks. |
| A user who may read only the group deleted the copy's coordinates. | Hidden arrays looked like deleted ones. | The update is refused. A first copy or an export by that user says that coordinates may be lacking. |
| A power cut could lose an Icechunk directory's newest files. | Icechunk syncs nothing. | The snapshot is written and synced, and only then does the branch move. |

xarray cannot both mask a gap and keep such integers, so one had to give way. A gap that holds the type's most extreme number is plain to see, and a rounded id is not.
The first try at the rights expected a listing of the parent to be denied. It succeeds, and shows only what the user may see.

**Cost.** A mirror that is run anew reads its arrays of words that have markers. An update of an Icechunk directory lists it three times. Neither was timed. Icechunk replaces the small file that names the tip before that is synced,
so a power cut in that instant can still damage it on a file system that does not order a rename after the data. No real power cut was tried.

**Tests.** `tests/python/exports/test_mirror.py` and `tests/cluster/test_mirror_faults.py`.
