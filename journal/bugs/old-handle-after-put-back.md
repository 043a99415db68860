# After a whole cluster was put back, an old handle meant another array

**Found** by a tester, which was a model, in the unreleased 0.4.0.

**How it shows.** A stopped cluster's directory is copied, and later put back. A program keeps its handle to an array that was made in between.
Somebody makes another array of that shape, and the handle reads and overwrites it, with no error. Through `recover` it raises `NotFound`.

**Cause.** Ids come from a counter, which goes back with the log. The cluster's id and life stay the same, so the connection is accepted.

**Fix.** Whenever a known node registers again, the counter jumps by a random amount below 2^26, which the registration carries. A copy cannot
run without that. The log cannot tell a full stop from other restarts, so all count.

That first fix left two holes, which the next tester found. A copy from before the upgrade registers all its nodes at the old level, and after
`recover` no node is known. So the counter also jumps when the level rises, by the amounts of all the nodes' registrations, and at every registration of a recovered cluster.

My first version of that worked the jumps out from the state, and so changed how records replayed that were already logged. A cluster that the commit before had run
then read fill, as a third tester showed. Now only fields of the registration ask for a jump, and older records lack them. A new cluster's founders ask for none.
When they did, `FullLog.AShardThatCannotBeArchivedDoesNotPinIt` failed, presumably since its array's new id no longer put a chunk in the shard that it blocks.

**Cost.** One field in a registration, once all nodes run 0.4.0. Arrays that are made while a node still runs 0.3.0 are not covered. A given old id recurs with a chance of about one in 67 million for each new array.

**Test.** `test_a_handle_means_no_other_array_after_all_disks_are_put_back` in `tests/cluster/test_restored_clients.py`, whose three cases each failed before.
`Levels.IdsJumpOnlyAsFarAsRegistrationsAsk` guards the replay. It was written after that fix, which the tester's script checked.
