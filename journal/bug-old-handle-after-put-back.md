# Open: after a whole cluster is put back, an old handle means another array

**Found** by a tester, which was a model, in the unreleased 0.4.0.

**How it shows.** A stopped cluster's directory is copied, and later put back. A program keeps its handle to an array that was made in between.
Somebody makes another array of that shape, and the handle reads and overwrites it, with no error. Through `recover` it raises `NotFound`.

**Cause.** Ids come from a counter, which goes back with the log. The cluster's id and life stay the same, so the connection is accepted.

**Fix.** None has been tried. Ids could jump by a random amount at each start after a full stop, as they do in a recovery.

**Test.** `test_a_handle_means_no_other_array_after_all_disks_are_put_back` in `tests/cluster/test_restored_clients.py`, expected to fail.
