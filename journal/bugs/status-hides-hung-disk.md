# `status` called a cluster healthy while a disk hung

**Found** by a tester, which was a model (`status-is-healthy-with-a-hung-disk`).

**How it showed.** One node's file system was frozen. With two machines every write failed, and with three the node lost its shards. `status` named
nothing, and `--check` exited with 0.

**Cause.** A disk's lag went only into the heartbeat. A node's problems included only its disk's errors.

**Fix.** A node whose disk has had one job for five failure timeouts reports "its disk hangs".

**Test.** `HungDisk.IsNamedByStatusUntilItIsBack`.
