# Antarctic GRIB grids were laid out round the north pole

A tester, which was a model, found it by comparing with PROJ, in `testers/connectors/grib_antarctic_grid_is_misplaced.py`. A small grid was 3.6 degrees off.

ecCodes takes the pole from the sign of the true latitude, and ignores the message's flag. GRIB 1 has no such sign, so setting it would mend only GRIB 2.
The import therefore asks ecCodes about the grid's mirror image in the north, and mirrors the answer back. Either the flag or the sign makes a grid southern.

`tests/python/files/test_grib_poles.py` projects the stored places by the textbook formula, for both editions and all four directions.
