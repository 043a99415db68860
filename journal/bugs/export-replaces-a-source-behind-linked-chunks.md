# An export replaced the chunks behind a store of links

A tester, which was a model, found it with
`testers/first-fixes/export_replaces_a_source_behind_linked_chunks.py`.

- How it showed: A store made by `cp -rs` was attached, an export replaced the real one, and reads
raised `DataLoss`.
- Cause: The guard resolved the folder of a Zarr array, but not the links in it.
- Fix: It also resolves every link below that folder.
- Test: `tests/python/exports/test_export_links.py`, which fails without the fix.
- Cost and limits: The guard lists the folders of all attached local Zarr arrays, which was not
timed. From reading: links of arrays that are hidden from the user are not seen, and a mirror
matches arrays, not single linked chunks.
