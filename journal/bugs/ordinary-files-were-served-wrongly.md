# Ordinary files were served wrongly, or not at all

**Found by** a tester, which was a model, with the files of 19 kinds of ocean product.

| How it showed | Cause | Fix |
| --- | --- | --- |
| GDAL took land for 1e20. | Its metadata had a fill only for a `_FillValue`. | A `missing_value` serves too. |
| A curvilinear map whose rows were unlimited was drawn from its first row. | The rows became the steps, and each passed for one copy of a mesh. | Coordinates with two dimensions are a map, unless one of those has dates or a step's name. |
| HYCOM's `tau`, in "hours since analysis", stopped all series and tiles. So did a time from the year 0, and a scalar with a dimension's name. | xarray was asked to decode the whole dataset. | Such a time stays numbers, and such a scalar is left out. |
| GRIB's wave spectra became hundreds of variables. | Direction and frequency only told variables apart. | They are dimensions, as in cfgrib. A dataset that was split goes on so. |

**Cost.** A mesh that moves along undated steps with an unusual name is now searched as a map. A program that imports spectra anew finds one variable in place of many.

**Tests.** The last three of `tests/python/test_series_and_tiles.py`, and the last of `test_grib.py`.
