# A point or a tile was of another place or hour, or gave a number for land

Testers, which were models, found six cases in 0.5.0, all with the status 200 and no fault. The tests are in `tests/python/serving/test_series_and_tiles.py`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A forecast on a mesh gave each place another time or member. | A view gives `lon(node)` its own dimensions, and the search took `lon(time, node)` for a curvilinear grid. | `maps/grids.py` never searches along steps, cycles or members. It searches the newest copy that the request takes, and refuses a series whose cell lies elsewhere in another copy. |
| `T14:00+02:00` gave two o'clock. | The plus arrives as a space, and pandas' parser took the zone for the time. | One strict parser of ISO 8601 for all calendars, `maps/periods.py`, which is fuzzed. |
| A Pacific grid answered in the Atlantic. | Only a gap of over 180 degrees ended a grid. | Longitudes lie on a ring. A gap over 1.75 times as wide as both beside it is a hole, along latitudes too, and a NaN among the labels makes one. |
| Radians passed for degrees. | Nothing read the units. | Radians are converted, and other units are refused. |
| The default tile showed the day that came last. | It took the index -1. | It takes the greatest date. |
| Packed cells outside their valid range were numbers. | Series decoded by xarray, and the other protocols by `unpacking.py`. | All use `unpacking.py`. |

The tester suggested bounding each cell by its nearer neighbour. That would leave slivers outside every stretched grid, so I compare a gap with its neighbours instead.

The testers' leads of this kind held too, and are fixed. `datetime=` meant a cube's `init`, the later of `datetime=` and `time=` won, an integer label over 2^53 also
named its neighbour, and bounds were default variables. A dimension without labels was numbered anew once steps had been dropped. `maps/fields.py` therefore never cuts a dataset, and reads by stored indices.

Views had the last mistake in every protocol, since they know nothing of netCDF's default fill. `joining.py` unpacks such parts as they would be served alone. The test is
`test_a_view_has_the_cells_missing_that_its_cycles_have`.
