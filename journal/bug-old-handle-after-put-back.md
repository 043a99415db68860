# After a whole cluster was put back, an old handle meant another array

**Found** by a tester, which was a model, in the unreleased 0.4.0.

**How it shows.** A stopped cluster's directory is copied, and later put back. A program keeps its handle to an array that was made in between.
Somebody makes another array of that shape, and the handle reads and overwrites it, with no error. Through `recover` it raises `NotFound`.

**Cause.** Ids come from a counter, which goes back with the log. The cluster's id and life stay the same, so the connection is accepted.

**Fix.** Whenever a known node registers again, the counter jumps by a random amount below 2^26, which the registration carries. A copy cannot
run without that. The log cannot tell a full stop from other restarts, so all count.

**Cost.** One field in a registration, once all nodes run 0.4.0. So a copy from before that upgrade is not covered. A given old id recurs with a chance of about one in 67 million for each new array.

**Test.** `test_a_handle_means_no_other_array_after_all_disks_are_put_back` in `tests/cluster/test_restored_clients.py`, which failed before.
