# An int64 with a `_FillValue` read back rounded

A tester, which was a model, saw it once in 0.3.0. `to_upwell` took 2^60 + 1, and xarray read 2^60.

**Cause.** The cell was stored exactly, but xarray makes floats of integers that it masks. The encoder read back only
packed numbers and times.

**Fix.** It refuses a 64-bit integer with a marker if float64 cannot hold it.

**Cost.** Such integers need an encoding without a marker, or a plain handle.

**Test.** `test_integers_that_xarray_would_round_for_their_marker_are_refused` in `tests/python/datasets/test_values.py`.

**Neighbours that were left.** Five more silent values had been admitted, and each is what the manual promises. Plain
assignment truncates as NumPy's does. netCDF's undeclared default fill is data, and a cell that equals `_FillValue` is
missing, as xarray reads the same file; `to_upwell` refuses to write such a cell. C's and Fortran's reductions return
doubles, so an exact sum past 2^53 is rounded to one. The labels and the first text cell of dropped steps read as
missing through xarray, which could not open the dataset otherwise.
