# Reductions counted land that xarray masks

**Found** in 0.4.0 by a tester, which was a model, with xarray 2026.12.

**How it showed.** float32 cells of 1e20 had the float64 `missing_value` 1e20. `Array.reduce` counted them, and xarray did not.

**Cause.** `reduce` copied the older xarray, which compares exactly. The newer one first casts the marker to the cells' type.

**Fix.** Following whichever xarray is installed cannot work for C and Fortran, and nobody declares a marker that no cell
can equal on purpose. So `reduce` casts, and so does `cf_attrs`, which makes every release of xarray agree with it. As in xarray, a
marker that is too large for the type does not mark infinities. A netCDF export keeps the attribute as it was given.

**Test.** `test_a_wider_marker_marks_the_nearest_cells`.
