# An append of files missed what changed while it read them

**Found** in 0.5.0 by two testers, which were models.

**How it showed.** The new steps had other dates or values, or lay upside down, if somebody edited units, packing or the grid meanwhile. After `unpublish`, two runs of one append both succeeded, and stored its times twice.

**Cause.** The append checked only that ids and shapes had stayed the same.

**Fix.** It is planned again if the attributes, restarts or withdrawn steps of any of its arrays have changed, or if an array that it compared has been written to, also in a group above. The restarts that it planned on are a condition of its commit,
which covers the time while its cells are sent.

**Cost.** A few more requests for each append. It was not timed.

**Test.** `test_an_append_goes_by_the_dataset_as_it_is_at_its_commit` in `tests/python/files/test_series.py`.
