# A full etcd was called healthy

**Found** on 0.3.0 by a tester, which was a model (`disks/full_etcd_is_called_healthy`, also with `request`).

**How it showed.** Nothing could commit, yet `status --check` passed, and writers were told that the committer did not answer. One
edit that was too large for an etcd's own limit stopped all commits in the same way.

**Cause.** The probes of etcd are barriers, which a full etcd allows. The appender retried for ever, and told nobody.

**Fix.** Once an append has failed for a timeout, the node reports why, and turns changes away with that reason. A batch that etcd
refuses for its size gives way to an empty one, so that no earlier try of it can land, and its change is refused.

A restart of a member needed a `put`, which a full etcd refuses, and now deletes a missing key instead. The quota of Upwell's own
members is now 8 GiB. By arithmetic, 512 MiB of small batches and two copies of a catalog of 512 MiB do not fit in 2 GiB. That
was not run at the limits. In single smaller runs, a write that had a batch to itself took 348 bytes of etcd's file before any compaction. And a catalog of
63 MiB that was rewritten at 27 MiB/s for 100 s, with a `write_window` of 2 s, took the file to 498 MiB.

**Cost.** None while etcd works.

**Tests.** `tests/cluster/test_etcd_limits.py`.
