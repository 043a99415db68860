# Series and tiles gave numbers for missing cells that are not packed

A tester, which was a model, got 9.96921e36 for netCDF's default fill, -999 below `valid_min`, and -2^63 for a missing integer in days (`series_gives_numbers_for_missing_cells_that_are_not_packed`, `series_gives_a_huge_number_for_missing_days`).

Packed arrays went through `packing.Mask`, and all others through xarray, which masks less, and marks integers with units of time as it would durations. Other protocols pass the attributes on, but these two have none. They read the stored cells of every variable, and `Unpacked.masked` applies the one mask. In a view, each part is judged by its own attributes. Integers stay integers, unless parts differ in their codings.

Longitudes that are not packed ignore their valid range. Many files declare -180 to 180 and count to 360, and half their grid would vanish.

Each opening of a group makes a second, undecoded dataset of all its arrays, and not only of the packed ones. That cost was not timed.

The test is `test_what_netcdf_masks_is_missing_without_packing`.
