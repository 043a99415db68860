# A Zarr array that 0.2.0 attached can miss a change

A model drew this from 0.3.0's manual (row 15 of its list). It remains.

**How it shows.** A chunk is rewritten, and gets a time before that of attaching, as on a file server whose clock lags. Reads give the new cells
where they should fail with `DataLoss`.

**Cause.** 0.2.0 recorded only the moment of attaching. It kept no sizes, stamps or checksums of the chunks.

**Why there is no fix.** A store that was changed in this way, and one that held those cells from the start, leave the same files and the same
manifest. A later release must read both or refuse both, and refusing would break the promise that old data opens. It can only look as early as possible.
`--refresh` records the files at once. Without it, the nodes take the checksums of a source in a directory in the background, and notice any change after that.

**Test.** `test_a_chunk_that_was_rewritten_under_an_earlier_time_is_refused` in `tests/cluster/test_stored.py` is expected to fail. It changes
a chunk under 0.2.0's stored cluster.
