# An export to Zarr rounded cells to float32

A tester, which was a model, found it in 0.3.0 (`files/export_zarr_rounds_scaled_cells_to_float32`). Two int32 counts
became one value.

**Cause.** Cells with a float32 scale were always written as float32, so that xarray would unpack them to the same
type.

**Fix.** That is done only for types that float32 holds.

**Cost.** xarray unpacks the wider types from such a store to float64.

**Test.** `test_an_export_to_zarr_rounds_no_cell` in `tests/python/files/test_file_meanings.py`.
