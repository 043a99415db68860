# xarray did not mask a mirror's gaps beside large integers

**Found by** a tester, which was a model. It is what [the fix of their rounding](mirror-differed-from-an-export.md) left.

**How it showed.** An `int64` array has a dropped step and the value 2^60 + 1. xarray reads the copy's dropped step as the least `int64`. That is the array's fill value in Zarr, and `upwell_missing_steps` lists the step.

**Tried.** Each way in which a store can speak of missing cells, read with xarray 2026.9.0:

| The copy has | xarray gives | The gap | 2^60 + 1 |
| --- | --- | --- | --- |
| Only Zarr's fill value, as in 0.6.0 | int64 | A number | Exact |
| `valid_min` | int64 | A number | Exact |
| `_FillValue` or `missing_value` | float64 | NaN | Rounded |
| `_FillValue` and `dtype="Int64"` | float64 | NaN | Rounded |
| Long doubles | Zarr has no such type | | |

**Why no copy can fix it.** xarray masks a number only with NaN, and the widest float of Zarr has 53 bits. Durations and text could hold both, but every cell would then be something else than the source's.
To cut the dropped steps off would move all chunks at each step of a window, under open readers, and would not close a gap in the middle.

**Fix.** Either copy would give a wrong answer, so the mirror refuses the array. A `missing_value` of the user's own ends that, since xarray then reads the source as floats too. A warning had left the gaps as numbers for readers who never see the mirror's log.

**Cost.** Such an array stops its whole mirror until then. If its form was about to change, a plain store lacks it meanwhile.

**Test.** `test_large_integers_beside_a_gap_...` in `tests/python/exports/test_mirror.py`.
