# Time axes, nests, views and bulletins

The scripts are in `journal/testers/times` of commit `5317a989`.

A model wrote these notes and scripts. It tested 49df8c57 through the Python client, with no faults of nodes, and ran each find on 0.5.0 too.

## Finds

Each script exits with 1 at the commit tested, and with 0 for `control`. Its docstring gives the promise, and a cause that comes from reading the code.
Nine lie in how a run's calls reach a member that has times of its own.

| Rank | Script | What happens | In 0.5.0 |
| --- | --- | --- | --- |
| Loss | `drop_goes_by_index_for_units_it_cannot_read` | A drop frees a nest's later day, for the spelling of a date. | The same |
| Loss | `index_misses_the_midnight_of_a_daily_member` | A run's 23:50 is taken for its member's midnight. | The drop is refused |
| Loss | `new_date_before_unpublish_discards_the_rerun` | Appends under a window are acknowledged, and not stored. | The same |
| Loss | `resize_after_a_restart_erases_a_members_step` | A member's withdrawn step loses its time and its cells. | The same |
| Wrong answer | `resize_gives_a_nest_steps_without_times` | A step with no time is put into a nest, and published. | It was not published where the nest was ahead |
| Wrong answer | `first_publish_skips_a_nests_means` | Five of a nest's first six steps never show. | Wrong in another way |
| Wrong answer | `publish_shows_tomorrows_mean` | An unwritten daily mean is published. | The same |
| Wrong answer | `publish_brings_back_a_nests_old_steps` | Steps of the failed run are published after the new ones. | Wrong in another way |
| Wrong answer | `unpublish_of_a_rerun_withdraws_its_whole_nest` | Freed steps of an older date count as times of the new run. | Wrong in another way |
| Wrong answer | `best_shifts_a_noon_forecast_by_twelve_hours` | Leads count from the name's midnight, against the stored start. | The same |
| Wrong answer | `best_of_cycles_with_a_nest_is_empty` | The series has no step, and there is no error. | `inner=` worked |
| Wrong answer | `bulletin_of_stored_float32_cycles_has_hours_twice` | 72 hours become 88 steps. | The same |
| Wrong answer | `times_that_miss_by_microseconds_are_stored_twice` | 55 hours become 96 steps. | The same |
| Wrong answer | `append_ignores_the_units_of_its_times` | Day 1 is stored as hour 1. | The same |
| Wrong answer | `diagnostic_of_the_failed_run_is_published` | A late variable keeps values of withdrawn cells. | The same |
| Refusal | `upsert_is_refused_for_a_time_that_stands_once` | Freed and withdrawn steps count as twins. | The script does not run |
| Refusal | `first_publish_is_refused_for_a_later_nest` | A nest with no step makes its run's publish fail. | The same |

The code seems to mean what it does for the new date before `unpublish`, and for the diagnostic. There the manual may be what needs to change.

## What held

- `checker_stories.py` ran 108 random stories with 3,183 calls: appends, upserts, regions, restarts, drops, windows, late variables, replacements and reverts. They had three calendars, six codings of time, packing, bounds, dask, cycles and two members, but no nests.
  It made about 10,500 comparisons with its model, through `published=True`, both views, copies, exports, mirrors in Zarr and Icechunk, moments, `at=` times, served Zarr, OPeNDAP, series, and datasets that were opened earlier. No cell was wrong.
  It takes on trust which steps a window has freed. Its early alarms were its own mistakes, or the first two leads below, which it now excuses.
- `checker_races.py` ran five processes for 45 s on a busy machine, with 403 calls. No reader saw a cell under another hour, a torn step or an hour twice.
- `checker_floats.py` upserted overlapping files in 144 codings, and 136 stored each time once. The other eight drift by more than the promised 0.4 ms, and are now left out.
- Dates of another calendar were refused. Reductions and streams left out a late variable's withdrawn cells.

## Leads

- After a revert has shrunk a run, an open dataset raises `IndexError` for an index or a list, but `Dropped` for a slice.
- A series has an empty row for a dropped step, if a late variable was made after the drop.
- Assigning NumPy's dates to a coordinate that counts hours stores their raw numbers, where `append` refuses them.
- With a window, a rerun for later dates loses its first steps if its times are a plain variable or text, as WRF's `Times` are. The manual counts only coordinates.
- After `unpublish`, an upsert of times that a window has freed succeeds and stores nothing, though docs/views.md says that it is refused.
- With times stored ahead and a window, one upsert of a time between them goes to the end, and frees the steps that are still to come.
- A window counts withdrawn steps, so `retain(steps=3)` may keep one published step.
- For float32 days since 1950, a view says 01:00, but `drop` and an export's `select` do not find that time.
- A bulletin with a reference time for each step cannot be upserted without its late variables.
- cftime's dates of the calendar "standard" are refused by a dataset that was made from NumPy's dates.
- With "hours since 2027-01-01 06" in the calendar "noleap", xarray ignores the hour and `drop` heeds it.
- Tiles, the public server, S3, collective writes and `retain_cycles` under races were not tried.
