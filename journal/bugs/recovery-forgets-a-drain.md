# A recovery forgot a drain, even after a flush

**Found** as a lead by a tester, which was a model, and then reproduced.

**How it showed.** After `drain`, `flush` and `recover`, the drained node was back in the cluster. If the recovery point had the drain, but not
a new node at the same address, that node was taken for the drained one and exited.

**Cause.** Only changes and repairs made a recovery point out of date, so the flush had nothing to do.

**Fix.** The end of a drain does so too, and so does a new node at a drained one's address. Other new nodes simply register again.

**Cost.** One checkpoint for each. A drain that follows another waits for it, and so needs the archive.

**Tests.** `tests/cluster/test_drain_recovery.py`.
