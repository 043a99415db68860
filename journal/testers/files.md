# Files, the server and mirrors

The scripts are in `journal/testers/files` of commit `5317a989`.

The tester was a model. It had under half an hour. Each script exits with 1 while its fault is
there, and with 0 if given `control`. Its docstring has the promise and the cause.

## Finds

| Kind | Script | In 0.5.0 |
| --- | --- | --- |
| Loss | `restart_with_another_time_step_misses_its_place` | Yes |
| Loss | `rerun_of_wrf_under_a_window_is_discarded` | Yes |
| Wrong | `changed_static_field_unpublishes_all_earlier_steps` | Yes |
| Wrong | `open_wrf_dataset_gives_new_cells_under_the_old_date` | Yes |
| Wrong | `grib_spread_is_joined_to_the_mean` | Not tried |
| Wrong | `series_of_grib_forecasts_is_a_day_off` | Not tried |
| Wrong | `tile_of_nemo_shows_the_oldest_date` | Not tried |
| Refusal | `one_changed_scalar_ends_all_series_of_a_forecast` | Not tried |

Three come from a variable that gains the dimension of time in an append. Four come from dates that are not in the dimension's own coordinate.

## What held

- `checker_encodings.py` drew 81 pairs from 21 encodings, in netCDF and Zarr 2 and 3, to import, attach or append. It read those that
  were accepted in eight ways. Values differed from xarray's only for int32 with a float32 scale, where xarray fails to mask the fill.
  It also prints the documented 410 of a plain address after a widening.
- Ten cases of widening a type or converting times, beside restarts, unpublished steps, late variables and mirrors.
- Restarts under a window with NEMO's zeros in `time_counter`, and repeated appends of CDO's absolute times, months and years.
- A user who may not read the parent group cannot append files with another grid or time.
- Dates selected in exports and series, for ten ways to count time, were right or refused, but for the first lead.

## Leads

- For `hours since 2027-01-01 12` in the calendar `noleap`, an export's `--select` heeds the hour, but xarray and series do not.
- A mirror and the public address of an inner group show a step that only this group has published, and not the run above it.
- CDO reads an export of GRIB along `step` with dates in the year 1.
- `--select` takes no dates for NEMO's files, and series refuse a dataset that counts in `months since`.
- Not tested: `recover`, S3, GDAL and NCO. Icechunk had one round trip.
