# A handle reached whatever had taken its name

**Found** in 0.3.0 by testers, which were models: `rename_group_handle_publishes_unwritten_step`, `rename_group_handle_appends_to_other_run`,
`rename_array_handle_overwrites_other_array` and `rename_array_handle_opens_other_array`.

**How it showed.** After a rename, one commit wrote one run's cells and published another's step, and `to_upwell` overwrote another array.

**Cause.** A group's handle was its name, and xarray and pickles turned an array's handle back into one.

**Fix.** Groups have ids, and handles and URLs hold [a reference](../group-rules.md#references). A handle that was opened before the upgrade
ended goes by its name for life.

**Tests.** `tests/python/arrays/test_handles.py`.
