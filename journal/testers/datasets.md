# Datasets, views and nests (0.6.0, 2028dc99)

The scripts are in `journal/testers/datasets` of commit `5317a989`.

A model wrote these scripts and notes. Each script exited with 1 twice, and with 0 when
given `control`. No find needs a fault. The docstrings give the promises, and the causes, which come from reading the code.

## Finds, worst first

| What happens | Script |
| --- | --- |
| After a rerun sets new `units` of time, a window discards its first appends. With no window, old cells stay under the new dates. | `rerun_with_new_time_units_is_taken_for_the_old_times` |
| `drop` by index frees other times in a nest that has other units of leads, starts late, or has two coordinates of dates. | `drop_on_a_run_frees_other_times_of_its_nest`, `drop_goes_by_index_in_a_nest_with_two_dates` |
| An ensemble's `drop` is not refused if one member's steps become longer near the end. | `ensemble_drops_other_hours_in_a_member_that_slows_down` |
| `drop` by date frees one more hour if the times are float32 days. | `drop_by_date_frees_the_next_hour_of_float32_days` |
| `upsert` overwrites a step that is 0.2 s earlier. This passes on 0.5.0. | `upsert_of_an_exact_time_overwrites_its_neighbour` |
| `best` mixes yesterday's forecast into today's if the files counted float32 days. | `best_keeps_yesterdays_forecast_between_todays_hours` |
| A reduction of a view counts cells that the view masks. This passes on 0.5.0, which masked none. | `reduction_of_a_view_counts_cells_outside_the_valid_range` |
| The first file's valid range masks valid cells of later files in an export. | `appended_files_fall_outside_the_first_files_valid_range` |
| `publish` on a run leaves out the nest's steps of the same commit, and `resize` gives the nest a step with no time. | `publish_on_a_run_leaves_out_the_nests_new_steps`, `resize_of_a_run_puts_a_timeless_step_in_its_nest` |
| `best` takes a cycle too soon, and shows NaN. | `best_takes_a_cycle_that_has_only_coordinates`, `best_passes_over_a_member_that_has_not_begun`, `best_without_a_count_does_not_await_chosen_members` |
| A view joins different projections or grids. | `view_joins_cycles_of_different_projections`, `view_gives_a_cycle_coordinates_that_it_lacks` |
| A view misdates steps or bounds if there is a second time coordinate. | `view_takes_the_reference_time_for_the_valid_time`, `view_puts_the_bounds_of_a_second_time_in_1970` |
| What is open misses a renamed cycle, a mapping with a new name, or new labels of weights. | `open_view_gives_a_renamed_cycle_under_its_old_dates`, `open_dataset_gives_new_cells_under_its_old_projection`, `weights_of_an_open_dataset_pass_its_guard` |
| An open view masks by an old valid range. This passes on 0.5.0. | `open_view_masks_new_cells_by_the_old_valid_range` |
| The hours of a clock that is summed in float64 days are stored twice. The manual's exact rule allows this. | `upsert_stores_the_hours_of_a_summed_clock_twice` |
| An unchanged variable cannot be written back beside a second time in float64 days. | `second_time_in_float_days_differs_from_itself` |
| A Fortran `append` on an ensemble is refused after a restart. | `fortran_append_on_an_ensemble_fails_after_a_restart` |
| With a coarser member, a cycle never finishes, and `drop` is refused or does nothing. Both are in 0.5.0 too. | `cycle_with_daily_means_never_finishes`, `drop_on_a_run_counts_the_steps_of_its_coarser_member` |
| `dask.persist` of delayed blocks raises, as in 0.5.0. | `persist_of_delayed_blocks_fails` |

One of the wrong drops was reverted by hand, which worked. So they lose data for good only once history has ended.

## What held

The first four checkers ran on two nodes with no faults, and each caught its `plant`.

| Command | What it checked |
| --- | --- |
| `checker_open.py 100 300`, `1000 300` and `2000 170` | It made 1,312 changes in 98 sequences, and compared 13,304 reads of old datasets and views. |
| `checker_ensemble.py 0 60` and `100 330` | It made 2,032 appends and upserts and 325 restarts under a window, with 9,600 comparisons. It does not judge its 43 refusals. |
| `checker_reductions.py 0 90` | It compared 1,977 reductions and 659 sets of points, in 33 datasets. |
| `checker_races.py 90` | It made 4,456 comparisons and 168 updates amid 502 changes of the grid and the packing. |
| `checker_week.py 240 faults`, from the tests of 0.5.0 | It checked 91,169 steps of 46 Fortran MPI cycles, with 81 killed jobs, 16 faults of nodes and 11 reverts. |
| `checker_views.py 0 80`, from the tests of 0.5.0 | It checked 26 forecasts, with 832 selections, 392 reductions and 72 exports. |

By hand, 120 upserts from four threads and 400 collective parts from six threads stored the right cells. So did three dask upserts
that straddled a restart. On dask.distributed, 27 kinds of computation on arrays were right before and after a write.

## Leads

1. After a revert has shortened an array, an open dataset raises `IndexError` for the lost steps, and not `Dropped`.
2. `run.publish` also publishes the withdrawn hours that a restarted nest has passed over, with their old cells. This was seen once.
3. `mode="a"` publishes a new variable for a step that was withdrawn and appended again, with the same time, while it was computed. This was seen.
4. A view gives all cycles a `valid_max` or `flag_values` that only the newest has. An append takes values beyond their own `valid_max` in silence. Both were seen.
5. A cycle with a finer nest finishes, and deletes yesterday's, once the nest has as many steps as the run. This was seen.
6. By the code, the times that map a run's index to its members are no condition of the commit. That race was not tried.
7. `set_index` on a dask dataframe hung with a scheduler in the same process, but it did so for cells in memory too. So dataframes are barely tested.
8. No C or C++ program was run, nor mpi4py, data loaders, users' rights or an upgrade.
