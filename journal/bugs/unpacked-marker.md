# An unpacked series declared no missing cells

A tester, which was a model, found it in 0.3.0 (`files/unpacked_series_loses_missing_marker_for_cdo`). CDO's means
were NaN, through `/dap` and from an export.

**Cause.** Unpacking turned missing cells into NaN and dropped `_FillValue`.

**Fix.** The array gets a note. An export to netCDF and `/dap` then give netCDF's default fill for NaN, and declare
it. A stored `_FillValue` of NaN would not do for NCO, and would have made appends to older attached series look like
another packing.

**Cost.** A series that 0.3.0 unpacked has no such note, and must be imported again for this.

**Test.** `test_an_unpacked_series_is_exported_with_a_marker` in `tests/python/files/test_file_meanings.py`.
`test_cdo_knows_the_missing_cells_of_an_unpacked_series` is in `tests/python/serving/test_open_clients.py`.
