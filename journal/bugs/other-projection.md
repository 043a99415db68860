# Files of other projections were joined

A tester, which was a model, found it in 0.3.0 (`files/series_joins_files_of_other_projections`). Tiles of two UTM
zones were put under the first one's grid mapping.

**Cause.** Only the mapping's value was compared, and that means nothing.

**Fix.** Every comparison of a variable across files now compares a mapping's attributes, and which mapping a variable
names. Remarks do not count, nor does text that only one file has beside parameters that both have. Numbers count as
far as float32 holds them.

**Cost.** Two spellings of one `crs_wkt` are refused, and need `--skip`.

**Test.** `test_files_of_other_projections_are_not_joined`, and the two after it, in
`tests/python/files/test_file_meanings.py`.
