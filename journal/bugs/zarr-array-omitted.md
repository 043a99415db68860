# A Zarr array that lacked its metadata was left out

A tester, which was a model, found it in 0.3.0 (`files/zarr_import_omits_array_that_lacks_its_metadata`). `import` and
`attach` exited with 0, without the variable.

**Cause.** A folder without metadata was taken for no part of the store.

**Fix.** A folder that holds chunks but no metadata is refused. So is a store that lacks an array or attributes which
its consolidated metadata lists. The summary is not used in their place, since it may be stale.

**Cost.** A store from which an array was deleted must be consolidated again, or needs `--skip`. Each listed file is
looked for once more.

**Test.** `test_a_store_that_lacks_an_arrays_metadata_is_refused` in `tests/python/files/test_file_meanings.py`.
