# A series that 0.2.0 attached could not be followed

A tester, which was a model, found it in 0.3.0 (`upgrade/series_attached_before_upgrade_cannot_be_followed`). `attach
--append` compared the dataset with its first store.

**Cause.** 0.2.0 did not note the last store in the catalog, and an empty note meant the first.

**Fix.** Unless the note shows a series, following asks a node for the array's files.

**Cost.** One more request for each array of a single store.

**Test.** `test_a_series_whose_last_store_was_not_noted_is_followed` in `tests/cluster/test_source_guards.py`. It
hides the note, since no stored cluster of 0.2.0 has a series. The script uses the real release.
It passed in a copy that upgrades by way of 0.3.0, since 0.4.0 does not run beside 0.2.0.
