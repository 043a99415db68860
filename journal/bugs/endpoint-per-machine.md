# An endpoint per machine stopped write-back

**Found** by a tester, which was a model, in [the fix of half-made copies](half-made-copy-adopted.md). Its script was lost, so
the cases here were worked out from the title.

**How it showed.** Nodes reached one bucket through a gateway on each machine. Once the archive had lost a pack, each change of
committer stopped all write-back. So did a check of one shard that took over 30 s, with nothing lost.

**Cause.** The archive named one place, by its endpoint, so each new committer took it for a copy and removed the last one's name. A
check was also cancelled with the pulse that waited for it, and began that shard again.

**Fix.** A place may have several names. A node that finds three new pulses in a row, each as soon as it is logged, adds its own. Only
a committer that has had to check the archive removes the others, and the nodes then add theirs again. The check runs to its end. The
operator's consent to a copy with holes is now an object of its own, `place/accept-…`, so that it too removes the old names.

Rejected: the marker's time of modification as the identity. Replication and `rsync` keep it.

A first version had a task of its own on every node. That changed the simulator's order of events, and two unrelated scenarios failed.

**Cost.** One look for its name by each node after each change of committer. A node with a new endpoint that becomes the committer within
its first four pulses, or within 40 s of a move of the archive, still checks the archive. A mirror that has each pulse before the log does would pass for the original, as it
already does when uploads are confirmed.

**Tests.** `MovedArchive.*`, and `test_a_gateway_on_each_machine_is_not_taken_for_a_copy` in `tests/cluster/test_last_copy.py`.
