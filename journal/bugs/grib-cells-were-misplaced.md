# GRIB's cells were misplaced

**Found** in 0.5.0 by a tester, which was a model.

**How it showed.** On a Mercator grid with alternating rows, every second row was mirrored. A Lambert grid that is scanned by columns was scrambled. Lambert, polar and Mercator grids that are scanned southwards or
westwards lay on the wrong side of their first point. The new test showed the same for reduced grids.

**Cause.** The import trusted ecCodes' coordinates to be in the order of the values. ecCodes heeds other flags on each type of grid.

**Fix.** `grib_grids.py` asks ecCodes only about a grid in plain order, so it does not matter which flags a release of ecCodes heeds. It brings the values into rows itself. For the three conformal
projections it takes the steps from ecCodes' first points, in the plane of the map, and walks them in the file's directions. pyproj would have done that too, but it is a large dependency for some twenty lines.
A staggered grid is refused, since ecCodes cannot place it.

**Test.** `test_a_cell_has_its_place_however_the_grid_is_scanned` encodes one field in all 16 orders on eight grids, on the sphere and the ellipsoid. The truth is what ecCodes gives for the plain order. No real file of these kinds was tried.
