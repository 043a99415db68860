# Clients and xarray (0.5.0, f0f97230)

The scripts are in `journal/testers/clients` of commit `5317a989`.

The tester was a model. Each script exits with 1 while its bug is there, and with 0 if given `control`.
No find needs a fault. The docstrings give the promises and causes, which come mostly from reading the code. No fix was built.

## Finds, worst first

| What happens | Scripts | The rule |
| --- | --- | --- |
| An acknowledged collective write tears a published step, or stores another thread's cells | `collective_last_step_overwrites_the_step_before`, `collective_shared_by_threads_swaps_cells` | An index means the same in all parts. An open part owns its buffers. |
| A read after a write is stale on dask.distributed | `running_dask_job_makes_later_reads_stale` | Two computations share no task that reads. |
| Times are stored wrongly, and the dataset may no longer open | `append_of_a_finer_time_breaks_the_dataset`, `durations_in_float_seconds_grow_a_thousandfold` | Check a copy of the stored counts, as the reader decodes them. |
| Cells come under another projection, meaning or period | `update_joins_or_replaces_another_projection`, `update_changes_what_flags_and_levels_mean`, `append_keeps_climatology_bounds_in_their_files_units` | `to_upwell` compares and converts all that gives cells their meaning. |
| Values become missing, or the reverse | `unpacked_values_keep_their_packed_valid_range`, `undecoded_append_changes_values`, `packing_moves_a_marker_that_is_an_attribute`, `unwritten_packed_cells_read_as_their_offset` | Markers and limits are converted with their cells. |
| Dates wrap by 584 years | `dates_past_2262_wrap_in_dask` | A block has the type that was announced. |
| Weights or values go to other cells | `index_of_station_names_is_not_compared`, `weights_of_a_namesake_group_ignore_their_labels`, `weights_go_by_an_unrelated_top_level_array` | One function says what labels an array. |
| A coordinate becomes a variable | `concurrent_additions_lose_coordinates` | What a commit has read is its condition. |
| Smaller ones | `integers_are_rounded_to_a_packing`, `append_takes_values_that_it_cannot_keep`, `new_dataset_takes_dask_blocks_of_another_shape`, `stream_of_a_list_fails_for_a_step_between` | |

## What was run

Each checker takes SEED SECONDS, and caught its `plant`.

| Checker | Counts | Result |
| --- | --- | --- |
| `checker_mpi.py`, seeds 2 and 3 | 102 jobs in C, Fortran and mpi4py on Open MPI, 43 of them killed; 42 kills or pauses of nodes; 2,473 confirmed steps; 36,455 steps read | Held. Seed 1 failed by a mistake of the checker, since mended: its restarts gave later times, which pass over a last withdrawn step. |
| `checker_cpp.py` | 27,898 asynchronous writes, 397,995 reads of five kinds, 38 kills or pauses | Held |
| `checker_loaders.py` | 1,102 samples in forked and spawned workers; 23 rewrites by dask while a worker is killed | Held. Two gave `OutcomeUnknown`. Two earlier runs hung, the one that was traced in dask's wait for a new worker. |
| `checker_indexing.py` | 19,277 reads and writes, 1,623 resizes | Held |
| `checker_boxes.py` | 6,192 reads of many boxes, 2,064 weighted reductions, 38 layouts | Held |
| `checker_xarray_reads.py` | 3,986 selections, 3,954 reductions | Held. Four differences show with netCDF too, and one error was put down to dask's empty blocks. |
| `checker_xarray_writes.py` | 1,821 accepted writes | Numbers and text held. 32 differed in times: the two finds, and the first lead. |

Fortran's `values` held in 60 of 66 forms. gfortran 12 cannot compile three with `%im`. The other three are under the leads.

## Leads

- Times that are stored as floats read back up to 2 µs off, though they did not come from floats. So do microseconds that are centuries from their epoch.
- `transpose(records%x)`, and an `associate` name for `record%z%im`, store other memory with no error. The first is gfortran 12's bug, as a plain subroutine shows. The manual could warn.
- After `unpublish`, a transaction's labelled `resize` takes the first withdrawn step, but its `-1` is still the last. The old cells are then published (seen once).
- Another client's append between two ranks' parts should also give their `-1` two meanings (not run).
- `mode="w"` on an inner group takes an index that differs from its parent's, and the tree no longer opens (seen once).
- `mode="a"` with other `bounds` for the time leaves the old bounds as bare numbers. `region="auto"` rounds a label to a packed coordinate's neighbour (each seen once).
- An assignment compares undecoded times without their units (seen once).
- `reduce` masks otherwise than xarray with `_Unsigned` and two markers or a negative `missing_value`, and with a big-endian list of markers that has NaN. Its `max` of CF nanoseconds is a rounded float.
- An append of only missing text stores "" in place of the array's marker. An attribute loses its mask.
- Not run: real PyTorch, dask's dataframes, MPICH, other Fortran compilers, and the two finds in times through `upwell import`.
