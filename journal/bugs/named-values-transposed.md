# Values with named dimensions were stored transposed

A tester, which was a model, found it in 0.3.0 (`python/labelled_value_lands_transposed`). `a[0, :, [0, 1]] =
DataArray(lat, lon)` was stored transposed, and a value with only `lat` was spread along `lon`.

**Cause.** The names were compared with the array's order, but NumPy lays the value along the selection, from its end.

**Fix.** `Plan.selected_axes` says which dimensions vary along each axis of the selection. A value, or one in a list, is
refused if a dimension would lie along another.

**Cost.** A transaction now refuses such a value at its commit, and not in `write`.

**Test.** `test_named_values_land_where_xarray_puts_them_or_are_refused` in `tests/python/datasets/test_values.py` tries every
order against xarray.
