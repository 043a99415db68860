# A view gave a cycle what only others have

A tester, which was a model, found the first three, and suspected the fourth. The last was a known issue. The tests are in `test_views_of_parts.py`.

**A member that has not begun** (`best_passes_over_a_member_that_has_not_begun`). `"best"` took the cycle, with NaN for that member. It asked the cycle's own `lacks_members`, which knows neither members that the forecast declares nor `inner=`. A member of the view without variables is awaited, unless a count makes it a spare, or it only ever holds inner runs. So with `inner=`, a member that never gets that group must be left out with `members=`.

**Coordinates** (`view_gives_a_cycle_coordinates_that_it_lacks`). Yesterday's `lon` and today's `longitude` were never compared, and all cells got today's. A view is refused if a part lacks a coordinate and has another along that dimension which the first one's holder lacks. Refusing every lack would break forecasts that merely gain a coordinate, so a part with no rival still gets the others' coordinate, as it does in `xr.concat`. A scalar coordinate that a part lacks is missing for that part.

**A former valid range** (`open_view_masks_new_cells_by_the_old_valid_range`). An open view of mixed packing masked by the limits that it had opened. Adding them to `MeaningOf` would have ended every open dataset whenever an append widens them, although xarray does not use them. So from level 6 the log only counts their change in a packed array as a restart, by the `UnpacksOtherwise` that the server's addresses use, and only guards of views that mask by them raise `Dropped`.

**A valid range of the newest cycle alone** became the view's attribute, so netCDF4 masked older cycles by it in exports and OPeNDAP. It is kept only if all parts have it.

**A cycle that has left the reader's reach** was left out of a snapshot's view in silence, except by the server. The server's check has moved into `open_view`, where it judges the very listing that the view is made from.
