# A node that was told to trust the log still waited

**Found** by a model, while it made the simulated operator follow the manual.

**How it showed.** Two of three disks were empty and the archive was away, so the nodes waited. One was started with the `trust_log_through` that its log named. It then said that it was out of touch, and asked for the same setting again.

**Cause.** Where no `upwell etcd` vouches for the log, a starting node also needs the word of its peers, and that check ignored the setting. The simulated operator had hidden this. It restarted every node, with no bound, whenever they said that they waited.

**Fix.** The check honours the setting. The operator now vouches only if every node has read the whole log and waits for witnesses, and a disk is in doubt. It starts one node, with the log's last batch.

**Cost.** None.

**Test.** `SimulatedOperator.VouchesOnlyForAStartThatWaitsForDisksInDoubt`.
