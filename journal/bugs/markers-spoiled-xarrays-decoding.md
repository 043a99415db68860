# Two kinds of value did not read back through xarray

**Found by** two checkers that testers, which were models, wrote for 0.5.0. They were run once more before they were deleted. 0.7.0 has both bugs.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Counts with a `scale_factor` of 3 and no offset were stored, but each read raised "cannot convert float NaN to integer". | Packed integers get a marker. xarray unpacks to the scale's own type, and cannot mask an integer. | xarray is given that scale as a float, unless it is asked not to unpack. |
| A cftime date in the year 1 lost up to 4 µs. The stored count was exact. | xarray hands cftime floats, which hold microseconds only within 285 years of the reference date. | Counts beyond that are decoded again as integers. |

We first blamed the marker for the second too, but the dates were as wrong without it.

**Left.** An export keeps both the whole scale and the marker. By reading, xarray fails on that file as it does on any such file.

**Tests.** `tests/python/test_exact_decoding.py`.
