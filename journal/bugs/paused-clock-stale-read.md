# A pause that stopped a clock gave a stale read

**Found by** testers, which were models, on 0.3.0. The README admitted two of the cases.

**How it showed.** A reader's machine that took no packets while it was paused returned old cells in 16 of 18 reads (`paused_reader_misses_its_recall`). Two machines
that were paused together could confirm each other's leases. Four more scripts showed one pause passing for two machines: `paused_container_reads_old_cells`,
`paused_machine_with_two_addresses`, `paused_node_trusts_peer_on_own_machine` and `paused_reader_held_before_join`.

**Cause.** A lease is timed by a clock, and a hypervisor may stop that clock. [A second clock](../second-clock.md) mended the last four, but it can be stopped too. A reader
that hands over cells without asking cannot know that it slept.

**Fix.** `lease = 0` is the default. Every read then waits for a barrier, which is a write through etcd's majority that began after the request came. Cells that were fetched
early are checked in the same way. No step consults a clock.

The log of a cluster from 0.3.0 says 800 ms whether or not anybody chose that. So a node now takes a lease only if its own setting asks for one, and the log's length is only what the
others wait for. That needs no new record or level, and each node is safe from the moment that it is upgraded. Such a cluster keeps the old waits at a failover.

**Cheaper designs that I rejected.** Asking both members of a shard is wrong if both were paused and replaced, which is possible once the archive has their pieces. Asking a
majority of nodes is right only if no expulsion takes effect until a majority has applied it, and that is a second consensus beside etcd's.

**Cost.** On 0.3.0, three pairs of runs of `forecast` at `real` with TLS stalled 3.8 to 4.6% with `lease = 0`, against 0.08 to 0.09%. No read is "already there" any more. Reads wait whenever their relay (up to 0.5 s in a scenario),
etcd or the committer does. `lease = "800ms"` gives the speed back where clocks never stop, but only to a cluster that was founded with it.

**Tests.** `tests/scenarios/no_leases_test.cpp` has a paused reader that loses packets, and two machines that are paused together, in a new cluster and in one that was
founded with leases. All four cases failed with the old default. The simulator has leases off in two runs of five, and there it pauses any set of machines, and readers whose packets are lost.
The fault tests stop clocks with and without leases. Tests of leases turn them on, and so do most scenarios. With leases off, those that failed expected leases, but for
[one finding](crowd-hedges-barriers.md). A copy of the first script that founds its cluster on 0.3.0 and upgrades it also gives no old cells.
