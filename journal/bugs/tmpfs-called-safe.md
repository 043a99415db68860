# A cluster in memory was called safe

**Found by** a model that tried what 0.3.0's manual admitted (`tmpfs_cluster_is_called_safe`).

**How it showed.** With the nodes' directories on tmpfs, `upwell up` was silent and `status --check` passed. A reboot then lost an acknowledged write.

**Cause.** Nodes on a loopback address were excused, as being for trials. An archive or an `etcd_dir` in memory was never looked at.

**Fix.** The excuse is gone, and a node also looks at the archive, and at `etcd_dir` if its machine hosts a member. `up` prints the verdict. `up` and
`local_cluster()` wait for shards and not for health, so both still work on tmpfs. The archive is looked at by a thread of its own, since a mount that hangs must not
keep a node from starting.

**Cost.** `status --check` and `--wait` fail for a trial cluster on tmpfs.

**What is left.** No node sees the directory of a member of etcd that runs on a machine of its own, or that gets it only by a flag.

**Tests.** `tests/cluster/test_in_memory.py`.
