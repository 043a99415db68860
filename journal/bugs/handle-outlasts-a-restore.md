# A handle went on, with older cells, after the cluster was restored

**Found** on 0.5.0 by a tester, which was a model.

**How it showed.** A program ran on through `recover --from`. A handle that had flushed 5 read 2, and its append left a gap that nothing showed.

**Cause.** Nodes admit a client of any earlier era, so that programs outlast a recovery. A restore began the next era in just the same way.

**Fix.** A recovery on an archive in which no cluster has stored a pulse is a restore, however the backup got there. The log's founding record keeps the era of the last one, also through later recoveries,
and nodes refuse clients from before it. The nodes decide, so it holds for older clients too. It costs nothing.

**Test.** `test_restored_cluster.py`. An older test in `test_restored_clients.py` wrote through such a handle on its way to a second restore. It now asserts the refusal, and connects again.
