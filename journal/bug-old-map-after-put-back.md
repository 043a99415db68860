# After a whole cluster is put back, a running program cannot write

**Found** by a tester, which was a model, in the unreleased 0.4.0. **Open.** No fix has been tried.

**How it shows.** Writes that go to several nodes fail with `Unavailable`, "this node has rejoined", even on a new connection of the same process. Nothing is lost.

**Cause.** The process keeps the undone run's map of the cluster, whose version is the higher, so nodes send it no other. Its pool of connections counts as gone back only
while the log is still shorter than it was.

**A fix to try.** Let the map's answer carry its version and the digest of the nodes' starts, and drop a map that a current node contradicts.

**Test.** `test_a_new_connection_writes_after_all_disks_are_put_back` in `tests/cluster/test_restored_clients.py`, which is expected to fail.
