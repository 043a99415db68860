# A series whose files had integer scales was attached unscaled

**Found** before 0.4.0 by a tester, which was a model (`attached-series-ignores-integer-scales`).

**How it showed.** Two files had int16 cells, with a `scale_factor` of 2 and of 10. `attach` gave the bare counts. The test then showed
that `import` let large values wrap, and failed if the variable had a `_FillValue`.

**Cause.** Upwell unpacks as xarray does, and xarray computes in the scale's own type. The nodes unpack only to floats, and the plan for
them left the factors out for any other type.

**Fix.** An integer scale counts as a float64. That could round 64-bit counts, so those stay integers, and `attach` refuses to join them.

**Cost.** Such a series is joined as float64, and `upwell serve` now unpacks such a variable too.

**Test.** `test_each_file_is_unpacked_by_its_own_integer_scale` and the test after it, in `tests/python/files/test_file_meanings.py`.
