# A flush, an import and an idle handle outlasted a recovery unawares

**Found** in 0.7.0 by a tester, which was a model, on real processes. Clients go on after a plain `upwell recover` by design, but three things that they held stood for work that the recovery had undone.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A `flush` that was waiting when etcd was lost returned with no error, though its write was gone. | A new era begins with everything flushed, and the committer took the old era's ticket. | The committer refuses a ticket that a recovery has undone. A first request has no ticket yet, so it names the process's last commit in each era. That raises `DataLoss` once. The first fix named only the very last, and a second tester hid the loss behind one more write. |
| A suspended `import` or `restore` went on, and named a copy in which 40% of the steps were fill. | Its last commit checked only that the staged arrays existed. | The commits that save progress or name the copy list one staged array, compare the cluster's life, and expect that array's shape version, which every recovery changes. So the check cannot be overtaken, and it needs no new record. A second tester found the same in the hidden copy of a dask write, whose blocks now get that guard too. |
| A handle that was idle through `recover --from` and a plain `recover` read cells older than its own. | The restore began the handle's era a second time, and nodes compared only eras' numbers. | Each recovery notes the life that it ends, and a node refuses a client that knew another life in that era. |

**Not chosen.** The recovery could delete or rename `.staging`, which would stop old clients too. But a recovery deletes nothing, a restore holds its group by id, and an import that is run again can rightly go on from the progress that the recovery point has.

**Cost.** One small listing for each saved step of an import. Recoveries by 0.7.0 noted no life, so the old rule holds across those.

**Tests.** The four in `tests/cluster/test_across_recoveries.py`. Each fails on 0.7.0. `SizedArchive.ARestoreFailsIfARecoveryComesAmidIt` covers the restore.
