# Exports and mirrors destroyed attached files behind links

A tester, which was a model, found three cases. The notes are in [testers/connectors](../testers/connectors.md).

| Script | How it showed | Cause |
| --- | --- | --- |
| `export_replaces_another_users_source_behind_a_link` | A hidden dataset's only file was replaced. | For a hidden array, the nodes compared only the text of paths. |
| `mirror_deletes_chunks_that_an_attached_store_links_to` | An attached `cp -rs` copy gave `DataLoss`. | The guard named chunks, and the mirror's plan knew only arrays. |
| `mirror_writes_through_a_link_into_an_attached_array` | The array was overwritten. | Nobody followed the links in the target. |

The tester also saw an export replace the middle link of a chain, since only its two ends were compared.

## The fix

The client followed links for the arrays that it could read, and the nodes judged the others by a weaker rule. The nodes now judge all, in
`src/host/services/source_trace.cpp`. They resolve a source name by name, and so each link within a Zarr array. A name is needed if that looked it up,
or if it lies in one of the array's folders. Folders are compared by device and inode, and files by their folder and name, so a hard link may still be replaced.

The client says which names it will change, as given and with its own links followed. A mirror names the metadata and the folder of chunks of each array that
it changes, and those folders of its work that are links. For an array that it may read, the client also compares the attached paths by its own machine's mounts.

Two other designs were not built. Telling the client all traced paths would show it those of hidden arrays. A check at each write would stop a mirror amid an update.

`tests/cluster/test_source_guards.py` has the cases, each for the admin and for a user who may not read the array.

## Limits

A following mirror remembers which names an array does not need, until that array grows. So it misses a link that is put into an already attached store meanwhile.
The nodes list each attached Zarr array's folders once for an export's check. That was not timed for large stores.

## What it cost

These are seconds, from three turns with 0.5.0 on three local nodes, with two workers. The machine was very busy, with a load over 100, and the noise is larger than any difference.
The inputs were series of netCDF files. Each export replaced a file while they were attached, so it passed the guard.

| Call | 0.5.0 | With these fixes |
| --- | --- | --- |
| Import 3 files of 2 KiB of cells | 1.89, 1.33, 1.10 | 1.36, 1.26, 1.05 |
| Attach them | 0.59, 0.68, 0.41 | 0.55, 0.53, 0.37 |
| Export them | 0.31, 0.20, 0.30 | 0.29, 0.36, 0.33 |
| Import 32 files of 2 MiB | 1.06, 0.94, 1.08 | 1.15, 1.09, 1.01 |
| Attach them | 0.73, 0.84, 0.55 | 0.68, 0.61, 0.80 |
| Export them | 0.43, 0.58, 0.54 | 0.78, 0.61, 0.39 |
