# Appended cells fell outside the first file's valid range

**Found by** a tester, which was a model (`datasets/appended_files_fall_outside_the_first_files_valid_range`).

**How it showed.** Each day's file had a `valid_range` for its own values. After `to_upwell` had appended a warmer day, netCDF4 masked half of that in an export.

**Cause.** The array kept the first file's limits for good.

**Fix.** An append, upsert or region widens the stored limits to take in those of its values, in the same commit and on condition that nobody else has changed them.

**Not chosen.** Refusing would keep out ordinary files. Dropping the limits would make valid the cells that only they mark, such as land at -999.

**Cost.** An old cell that lay outside its own file's range becomes valid if a later file's range holds it. xarray never masked it.

**Test.** `test_a_valid_range_grows_with_the_files` in `tests/python/datasets/test_packings.py`.
