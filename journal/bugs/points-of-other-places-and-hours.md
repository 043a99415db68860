# A point was of another place or hour

A tester, which was a model, found the first three, and suspected the others. The tests are in `test_series_and_tiles.py`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| 140W gave the cell of 140E (`degrees_west_are_taken_for_east`) | Any units with "deg" counted eastwards. | Units that say west or south change the sign. |
| The ocean at 0E 0N was missing or outside (`land_tiles_at_zero_hide_the_gulf_of_guinea`) | Land whose coordinates are 0 stayed in the search tree. | Cells of no extent, repeats of one number as both coordinates, and latitudes beyond the poles have no place. Extent alone would keep a single column of land. |
| The hours 1 to 3 gave other hours (`dates_miss_times_in_float32_days`) | Times in float32 days were compared as xarray decodes them. | A group's labels go through `Coding.ticks`, as a view's do. |
| A rotated grid with axes called `lat` and `lon` was served unrotated | The names counted, whatever the mapping said. | Under a rotated pole, an axis needs a `standard_name` to count. |
| Labels in bytes showed as `b'cod'` | Only NumPy's own type of bytes was decoded. | They are decoded as UTF-8. |
