# A day of drops froze all nodes, and filled their memory

**Found** by a tester, which was a model. After 4,320 drops each further one stopped the nodes for 18 s. And 1,400 drops of 300 variables took nodes of 256 MiB to 720.

**Cause.** Several loops visited every moment or every former entry, for each chunk or name. Nothing compared those entries with `memory`.

**Fix.** Between two reverts an array only grows and drops, so `FindReadable` bisects its entries. The archive's sweep leaps to the next view that may see a chunk. A read in a snapshot, a listing
in a moment, and the search for a name's newest viewer each take a few look-ups. The disk cache's sweep also yields by time.

A node tells the log its `memory` once history takes a twelfth of it. From a sixth on, moments of successive drops are joined, if the earlier has all the steps. So the cells can still be
brought back. From a third on, the top-level name that holds the most loses its oldest. That name also pays for the limit of 10,000. `status` and the audit say so.
Sharing more between entries would not have been enough, since their places in three maps remain.

Trying ten times the pace, and nodes of 8 GiB, showed two more faults. One purge of 520,000 entries held another user for 17.7 s, so clients now purge in slices, and moments expire in slices.
And each shard's write-back held its own views of 10,000 moments, so they share them.

**Measured** on a busy machine, with the tester's scripts: the other user's longest call took 0.6 s after 8,640 drops, with no expulsion. Nodes peaked at 178 MiB after the 858 drops of the group that fitted in its 70 s.
With slices, the purge of 390,000 entries held the other user for 1.9 s. That was at a load of 240 on 32 cores, and one node was expelled at some point of the run; we do not know why.
With shared views, nodes peaked at 127 MiB with 8,600 moments, against 291 with 10,000 before.

**Tests.** `tests/cluster/test_history_cost.py`, and three in `moments_test.cpp`. `AnySnapshotOrMoment.*` compare each new search with a look at every snapshot. No test times them.

**Cost.** A time between joined drops is refused. Deletes of more than about 55,000 arrays a day shorten history at the default `memory`. At first one such delete lost its undo with the next moment, so the largest change does not count. A large purge is several commits, and a client of 0.5.0 still sends it as one.
