# An update took another projection, other flags or another direction

**Found** in 0.5.0 by a tester, which was a model (`clients/update_joins_or_replaces_another_projection`, `update_changes_what_flags_and_levels_mean` and `index_of_station_names_is_not_compared`).

**How it showed.** Appended ice read as sea. `mode="a"` moved the variables that it did not write by six degrees, and turned depths into heights. Values that were indexed by stations' names went to other stations.

**Cause.** `to_upwell` compared cells and units, but no other attribute. Only imports did. Assignments looked only at indexes that have their dimension's name.

**Fix.** The imports' comparison has moved to `_meanings.py`, and `to_upwell` uses it too. A label with another meaning counts as a label that differs. Only `mode="a"` stores attributes, so only it may replace a
meaning, and only with all the cells that depend on it. Assignments compare every index that has a stored array of its name.

**Tests.** `tests/python/datasets/test_stored_meanings.py`.
