# With dask, points of a variable of characters could not be selected

**Found by** a tester, which was a model: `points_of_chunked_text_fail`.

**How it showed.** Selecting points of imported netCDF text raised `ValueError` when dask computed them.

**Cause.** To read only what is selected, the points were handed to xarray's lazy layers. The one that joins characters cannot take points, and says so only when it is read.

**Fix.** Points of text are left to dask. That costs reading their whole blocks.

**Test.** `test_dask_selects_from_text_that_is_stored_as_characters` in `tests/python/test_foresight.py`.
