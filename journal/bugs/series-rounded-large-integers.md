# A point's series rounded large integers

**Found by** reading, by a model that fixed other bugs of the server.

**How it showed.** `/edr` gave 2^60 for a cell that holds 2^60 + 1, if the array had a `_FillValue`, or the parts of a view differed or had gaps.

**Cause.** Missing cells were marked with NaN, which makes float64 of all.

**Fix.** A series has a mask of its own, so integers of 64 bits keep their type. A view joins them as long doubles, which hold them all. If other parts hold floats, a value that would be rounded is refused, as in xarray's view.

**Cost.** Such a series has the `dataType` "integer", where it had "float".

**Test.** `test_a_series_keeps_large_integers` in `tests/python/serving/test_served_values.py`.
