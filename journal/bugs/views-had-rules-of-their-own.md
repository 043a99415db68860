# Views joined other maps, counted invalid cells, and did not await chosen members

A tester, which was a model, found these three in the first fixes of 0.6.0. Its notes are in [testers/datasets](../testers/datasets.md). None needs a fault.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A view joined cycles of two UTM zones, or of heights and depths. `to_upwell` refused to append one to the other. | The view had its own rule for attributes that must agree. It knew a mapping only by `grid_mapping_name`, and compared only the keys that both had. | It asks `_meanings.contradiction`, as updates do. So it also accepts one mapping in `float32` and `float64`, which it had refused. |
| `view.sst.upwell.mean` gave 87.5 for 10, where cycles were packed differently. | An earlier fix made the view mask counts outside their valid range. The nodes were told only the markers. | Such cells are read, and xarray reduces them. Teaching the nodes about limits would have been quicker, but old nodes would ignore them. |
| `view="best"` with `members=["m0", "m1"]` gave NaN for m1, although the older cycle had it. | It awaited no more members than the declared count, which was zero. | A chosen member is awaited by name, unless a count lets another take its place. |

Tests in `test_views_of_parts.py` show them, and each failed before its fix. The slower reduction was not timed.

The same tester then found five more.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `"best"` gave NaN once today's coordinates were stored, if they had a second one along the steps. | The view took all but dates for variables. The log leaves out labels of every kind. | A part that has only labels has not begun. If no part has more, the view shows those. |
| A view went by `forecast_reference_time`, and not by `valid_time`. | It took the first name in the alphabet. | A reference time comes last. Of the others, it takes the one that varies most, as an append does, and then the one that calls itself valid. |
| The bounds of NEMO's `time_centered` lay in 1970. | Only the bounds of the steps' own label got their part's units. | Those of every time do, and so does a climatology's. |
| An open view gave the 6th's forecast as the 5th's, after the cycle was renamed and run again. | The guard follows renames, but a cycle's name is a label. | The log counts a restart for a variable whose cycle or member is renamed, and the guard compares that path. Renaming the whole forecast ends nothing. A first try also refused a cycle that was only put aside, which a test caught. |
| An open dataset gave polar cells under its Mercator projection. | `grid_mapping` was no part of a variable's meaning, and the old mapping was still there. | It is, and so are texts such as `proj4`. |

Their tests are in `test_views_of_parts.py` and `test_guarding.py`, and failed before the fixes.
