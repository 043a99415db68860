# After a whole cluster is put back, a running program could not write

**Found** by a tester, which was a model, in the unreleased 0.4.0.

**How it showed.** Writes that went to several nodes failed with `Unavailable`, "this node has rejoined", even on a new connection of the same process. Nothing was lost.

**Cause.** The process kept the undone run's map of the cluster, whose version was the higher, so nodes sent it no other. Its pool of connections counted as gone back only
once a listing had found the log shorter than it was.

**Fix.** A map's version is a position of the log. So a node that has passed that position, and has another map, proves the known one undone, and its map is taken.
A new connection gets a whole map anyway, and an old one asks for it when a node denies its role. If the node is behind what the process has seen, it may only lag. A listing then
passes a barrier and decides. If the log is shorter, old handles are told to connect again, and a new connection gets a new pool.

**Not chosen.** A digest of starts in the map's answer would need new nodes, and would not tell a lagging node from a shorter log either.

**Cost.** A few more whole maps during a failover, and a listing for a connection whose node lags behind its process.

**Test.** `test_a_program_writes_on_after_all_disks_are_put_back` in `tests/cluster/test_restored_clients.py`.
