# Connecting again did not help after a whole cluster was put back

**Found** by a tester, which was a model, in the unreleased 0.4.0.

**How it shows.** While any older handle lives, a new connection of the same process is told to connect again.

**Cause.** It gets the old connection's pool, which has seen a later catalog.

**Fix.** A pool that has seen the catalog go back is not handed out again.

**Cost.** None.

**Test.** `test_connecting_again_helps_after_all_disks_are_put_back` in `tests/cluster/test_restored_clients.py`, which failed before.
