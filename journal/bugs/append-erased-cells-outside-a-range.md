# An append erased stored cells, and limits masked dates

**Found by** a tester, which was a model, with daily files of ice cover and of a reanalysis.

**How it showed.** `import --append` made NaN of stored cells of earlier days, in three ways: under limits in physical units, under short limits that were left on floats, and under the first file's limits that `open_mfdataset` hands on. Float64 times with float32 limits became NaT, so a repeated command stored a day twice. A Zarr export of packed cells with physical limits came back all missing. A series at a point hid full ice cover once two days were joined. Under a window, a day that was one count warmer was refused.

**Cause.** An append copied the stored array as if it were one more file, and so masked it by its range. Conversions left limits on cells that they were not written for.

**Fix.** [One module decides what a limit masks](../valid-ranges.md). Stored cells are copied unmasked, and the copy is compared before it replaces the array. An append widens the range where that is all that it needs. So does an attach, which then reads the new cells once, since it cannot mark those that lie outside. A file whose dimensions are in another order now also keeps its default fill missing.

**Cost.** An append that would make a stored cell valid is refused, where it erased that cell. A widening reads both arrays once more.

**Tests.** `tests/python/test_valid_ranges.py`, and random codings in `test_random_codings.py`.
