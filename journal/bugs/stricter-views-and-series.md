# Fixes of views and series refused or masked too much

A tester, which was a model, compared ordinary programs before and after those fixes. Its notes are in [testers/restarts-views](../testers/restarts-views.md), and it saw each fail.

| What the fix had broken | The rule |
| --- | --- |
| A view dropped the valid range if its cycles spelled it in two ways, so an export gave land as numbers. | It has the widest of its parts' ranges, and none only on a side where a part has none. |
| A view was refused if one cycle had `mask` and the next `area`, beside the same `lat`. | One coordinate in common settles a dimension. |
| A view was refused if `crs` had become `spatial_ref`, or stated a prime meridian of 0. | Mappings are compared by their parameters, with the defaults of CF. |
| A series was empty for floats that had kept their counts' range as `int8`. | A limit of one or two bytes does not apply to floats. |
| "degrees east (west is negative)" was taken for west, and a mooring at 0 N 0 E for a model's land. | A remark on signs is no part of the units. Zeros are blanks only beside other places. |

The tests at the ends of `test_views_of_parts.py` and `test_series_and_tiles.py` cover them.

Two changes stay. `datetime=` takes the time that a series lists, and not the one 19 s earlier that xarray decodes from `float32` days.
And an array whose deletion is undone has the usual history, if its own was shorter.
