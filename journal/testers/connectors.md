# Testing the connectors

The scripts are in `journal/testers/connectors` of commit `5317a989`.

A model wrote these notes and scripts. It tested commit 2028dc99, through the commands, the Python package and `upwell serve`.

Each script starts a cluster of three nodes. It exits with 1 while its fault is there, and with 0 under `control`. Its docstring has the promise and the cause.
Each fault was seen at least twice. The causes come from
reading the code. All files were made for these tests, and none came from a real model.

## Finds, worst first

| Script | Rank | What happens |
| --- | --- | --- |
| `export_replaces_another_users_source_behind_a_link` | Loss | `export --replace` destroys a file that a hidden dataset has attached through a linked directory. |
| `mirror_deletes_chunks_that_an_attached_store_links_to` | Loss | A mirror deletes the chunks of an attached `cp -rs` copy. |
| `mirror_writes_through_a_link_into_an_attached_array` | Loss | A mirror overwrites an attached array to which its store links. |
| `export_over_a_running_mirror_mixes_their_cells` | Wrong answer | The export succeeded, with 36 and 39 of its 400 chunks from the mirror's group. |
| `public_sees_unpublished_steps_of_a_late_variable` | Wrong answer | Series, tiles and views show a half-written step that the group's OPeNDAP address refuses. |
| `public_sees_withdrawn_steps_of_a_track` | Wrong answer | A point on a track gives a withdrawn step. |
| `grib_antarctic_grid_is_misplaced` | Wrong answer | A southern polar grid is laid out round the north pole, which put a small one 3.6 degrees off. That happens in GRIB 1, and in GRIB 2 with a positive true latitude. |
| `grib_append_takes_a_field_without_a_member` | Wrong answer | A deterministic field, or the opposite perturbation, is appended as the stored member. |
| `grib_months_have_thirty_days` | Wrong answer | Steps in months get dates that are days off. |
| `append_stores_a_float32_time_twice` | Wrong answer | Files in float32 days that share an hour are joined. |
| `dates_miss_times_in_float32_days` | Wrong answer | `--select` and `datetime=` of the hours 1 to 3 give the hours 2 to 4. |
| `series_gives_a_huge_number_for_missing_days` | Wrong answer | A missing integer in days is served as -2^63, and tiles paint it. |
| `series_gives_numbers_for_missing_cells_that_are_not_packed` | Wrong answer | netCDF's default fill and cells outside the valid range are served as numbers. |
| `sources_are_left_out_in_silence` | Wrong answer | An import omits a zipped store, and an attach an array behind a broken link. |
| `export_of_withdrawn_dates_replaces_a_file_with_nothing` | Wrong answer | A selection of nothing is not refused. |
| `degrees_west_are_taken_for_east` | Wrong answer | 140W gives the cell of 140E. |
| `grib_levels_get_wrong_units_and_bottoms` | Wrong answer | Layers in hPa are called Pa, and single levels get rounded bottoms. |
| `land_tiles_at_zero_hide_the_gulf_of_guinea` | Wrong answer | Land cells whose place is 0E 0N hide the ocean there. |

The first two were among [the leads](leads.md), but are not among the known issues.

## What held

- `checker_files.py 1 120` made 46 series with xarray, NCO and CDO. Nine were refused, and all 259 readings of the others equalled the files. They went through import or attach, both exports, a mirror and three protocols. With `100 90`, it had 28 series, 5 refusals and 161 right readings. It catches its planted fault.
- `checker_grib_grids.py` found 128 of 144 grids where PROJ puts them. The other 16 are the Antarctic find.
- `checker_claims.py 45` ran 8 races of three exports, in a directory and on SeaweedFS, and sent one of the three a signal to kill or pause it. With `90`, it ran 18 more. No store was mixed, and each next export succeeded.
- The mirror's checker of 0.5.0, as `checker_mirror.py 7000 8 20`, found no fault in 160 mirrors.
- Its `checker_rights.py 7000 60` found none in 95 changes and 3,679 reads.
- Its `checker_addresses.py 7000 60` made 76 changes and 768 requests, and exited with 1. A second run of those seeds showed three reports, all of a series that was refused after a drop because no step was left. That looks right, but was not reduced.
- The guard refused a mirror whose own array was attached, also through a link to the store and with `--recheck`. Dates in float64 days selected the right hours from four epochs.

## Leads

- `export --replace` replaced the middle link of a chain of links to an attached file, which gave `DataLoss`. The file itself stayed. This was seen once.
- `export --replace` took a store that held another group's Icechunk mirror.
- Files of different variables were put side by side although one had `time(time)` and the other `ocean_time(time)` with other dates.
- An append took a file that lacked the stored `height` or grid mapping. A series joined files that differed in `standard_name`, `cell_methods` or `coordinates`.
- A rotated grid whose axes are just called `lat` and `lon` is served as unrotated. Labels that are bytes show as `b'...'` in a series. WRF's series have indices, and no dates.
- An export gives 0 for a late integer variable's withdrawn step, where a mirror and a series give a missing value.
- These were not tried: NEMO's tiles, which were only read, imports from Icechunk, an export over a mirror in S3, claims across machines, GDAL's address, and cfgrib as a reference.
