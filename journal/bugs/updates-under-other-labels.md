# Updates put cells under other labels

**Found** in 0.3.0 by testers, which were models: `aminus_flipped_latitudes`, `aminus_reordered_stations`, `coords_add_changes_height`,
`coords_add_ignores_inherited_labels`, `coords_rplus_relabels_stations`, `rplus_short_data_lands_at_start`, `rplus_last_days_replace_first`
and `restore_array_under_other_dates`.

**How it showed.** Flipped latitudes were appended, short data landed at step 0, and variables that were not written got other labels.

**Cause.** Each mode of `to_upwell` had a comparison of its own, each with a gap, and `restore` had none.

**Fix.** One rule says what a label is, and [one comparison](../updates.md#one-comparison) refuses what differs. It costs a listing for each group above.

**Tests.** `tests/python/datasets/test_updates.py`, and `test_an_array_joins_only_the_labels_that_it_had` in `test_restoring.py`.
