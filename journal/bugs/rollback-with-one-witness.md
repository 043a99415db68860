# Nodes served an old copy of etcd if only one witness knew better

**Found** on 0.3.0 by a tester, which was a model, and listed as a known issue.

**How it showed.** etcd was put back. One node, or an archive that was away, had seen the later log. The other nodes served old cells.

**Cause.** A commit needed one synced bookmark, and any member could start alone. A directory that had been put back counted as much as any other.

**Fix.** A commit needs synced bookmarks on two machines. After a full stop, `LogWitness` holds a roll call, and needs all machines
but one, so it meets one of the two. A bookmark also holds its own file's inode and time of birth. A copy does not match those, and
counts as absent. With more than one machine in doubt, all nodes and the archive must be heard. An answer counts for the node that the
disk has served, whatever its address.

**Fixes that failed.** Waiting for every node and the archive after each full stop kept the cluster down after a power cut that took
one node. Asking two helpers for each commit cost a slow committer too much, as `LargeCluster.RelaysKeepASlowCommitterFreeForWrites` showed.
Nodes that all had new addresses waited for each other, as `test_stored.py` showed, so such a node now goes by the archive.

**A bug of the first fix.** In a large cluster the second bookmark was often asked of a node behind a relay, which gets the log late. On 256 simulated nodes,
100 writes took 2.8 to 3.0 s, against 0.6 to 0.9 s with one bookmark, over four seeds. With a relay as the helper they took 0.7 to 0.9 s, so relays are asked first.

**Cost.** Each commit waits for a call to another machine and a sync there, beside the committer's own. After a full stop with two machines
absent, even of one rack, the others wait for `trust_log_through`. So do the nodes of a copied cluster while one of them or the archive is absent.

**Tests.** `tests/cluster/test_old_etcd.py`, `OldLog.IsNotServedThoughThePowerCutKilledTheCommitter` and
`OldLog.IsNotServedByTheOneNodeWhoseDiskWentBackWithIt`. `OldLog.APowerCutThatTakesOneNodeAndTheArchiveStopsNoWrite` guards against the first failed fix.

**What remains.** Snapshots of whole disks put back etcd and all machines but one, and the archive is away or goes back too. What is left is,
bit for bit, what a power cut leaves that took that machine, and the cluster must go on after that. Nor can an old log name nodes that joined later.
That is beyond the promises, and docs/recovery.md describes it.

A later tester, also a model, showed the same with plain copies of directories that 0.3.0 had run. Their bookmarks hold no inode, so nothing tells them from originals.
Doubting all such bookmarks would make an upgrade from a full stop wait for every machine and the archive. That case is beyond the promises too.
