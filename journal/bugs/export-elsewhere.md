# Exports failed on other file systems, or read otherwise than their source

**Found** in 0.4.0 by a tester, which was a model. NFS and the lack of `flock` are imitated, in its scripts and in the tests.

**NFS.** The export removed its folder while its lock file there was open, which NFS does not allow. Closing the lock first would let a second
export into a folder that is being removed. So the folder is renamed under the lock, and removed after it. What cannot be removed
then, because a reader has the replaced store open, gives a warning, since the export is whole.

**No `flock`.** Going on without the lock would let two exports mix their blocks. A lock made with `mkdir` outlives a crash, and only a guess could
break it. So each export has its own folder there. A failed one renames it to a known name, from which the next takes it with another rename.
A crash leaves a folder that the user must delete.

**Empty over HTTP.** A web server lists no folders, and the store had no consolidated metadata. Every group now has it. It is written
with the other metadata, before any cell, so a crash cannot tear it in a store that is resumed.

**Blank flags.** The `_FillValue` of bytes was dropped. xarray 2026.9 opens no store in which bytes have one, and no value of JSON
equals bytes. So such arrays get a `missing_value` and an `_Encoding`, and xarray reads them as text. The first version did that to every
array of characters, and an existing test showed words changing their type though none was missing. An export now looks at words first.
`upwell serve` describes an array without its cells, so it always adds the encoding.

**Tests.** `tests/python/exports/test_export_places.py` and `test_missing_characters_stay_missing_in_zarr`.
