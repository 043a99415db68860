# A Zarr array that 0.2.0 attached could miss a change

A model drew this from 0.3.0's manual (row 15 of its list).

**How it showed.** A chunk is rewritten, and gets a time before that of attaching, as on a file server whose clock lags. Reads gave the new cells
where they should fail with `DataLoss`.

**Cause.** 0.2.0 recorded only the moment of attaching. It kept no sizes, stamps or checksums of the chunks.

**Fix.** A store that was changed in this way, and one that held those cells from the start, leave the same files and the same manifest. So a release must read both or refuse both.
0.4.0 read both, on the argument that old data must open. But only the user can know whether the store was rewritten, and the files themselves are not lost. Nodes now load no cells
from such a store, and the error asks for `--refresh`, which is the user's word for it. Checksums that were taken meanwhile do not lift the refusal, since they may be of the changed cells.

A refresh used to look only at an array's first part. It now finds such a store behind other files too, which would otherwise have been refused for good.

**Cost.** One step after the upgrade. Cells that were written meanwhile wait in the archive with a hole under them, as when a source is away. An array that only a snapshot or a backup
still has must be restored before it can be refreshed. Chunks that an earlier release has cached are still served.

**Test.** `test_a_chunk_that_was_rewritten_under_an_earlier_time_is_refused` and `test_a_store_that_is_pinned_by_time_gives_no_cells_until_it_is_refreshed` in `tests/cluster/test_stored.py`.
