# Restarts and appends put cells under other times

**Found** in 0.3.0 by testers, which were models: `restart_new_label_keeps_old_cells`, `restart_open_dataset_gets_other_hour`,
`restart_retried_append_counts_twice`, `restart_before_window_refused`, `fortran_append_overwrites_published_step`,
`fortran_append_repeats_a_time`, `diagnostic_breaks_running_model`, `export_ships_withdrawn_steps` and `drop_date_frees_future_steps`.

**How it showed.** A new time got a withdrawn step's cells, Fortran overwrote a published step, a diagnostic stopped the model, an export
shipped withdrawn steps, and a drop freed steps still to come.

**Cause.** The log did not know which steps were written or withdrawn, and each language had an append of its own.

**Fix.** The log keeps each step's state, and one planner appends for every language. [The design](../step-states.md) has the options and the
cost, and [the notes on updates](../updates.md#drop) have drops and exports.

**Tests.** `tests/python/steps/test_steps.py`, `test_export_steps.py`, `test_steps_that_are_still_to_come_stay` in `test_dropping.py`, and
`test_fortran_runs_a_group_through_its_steps` in `tests/cluster/test_installed_tree.py`.
