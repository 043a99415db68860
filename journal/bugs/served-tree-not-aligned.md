# A served tree did not open: "not aligned"

**Found** before 0.4.0 by a tester, which was a model.

**How it showed.** `xr.open_datatree` of `/published/zarr/run` failed once a late group lagged behind the run, or one member had restarted.
After a restart, it failed at the plain address too.

**Cause.** The server cut each group by the steps of its own arrays, so groups that share a dimension got different lengths.

**Fix.** In a group's consolidated metadata, the groups that share its steps show the same ones, as `published=True` does. A chunk's
request does not say which group its client has opened, so a chunk is served if its own group or any tree above shows it.

**Cost.** A request for a chunk that its own group does not show lists each group above it. An inner group whose variables are all
ordered by another dimension keeps its own lengths, since its chunks must be the same for every client. xarray may still refuse that tree.

**Test.** `test_groups_that_share_their_steps_open_as_a_tree` in `tests/python/serving/test_open_clients.py`.
