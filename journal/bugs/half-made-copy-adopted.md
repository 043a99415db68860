# A cluster moved to a half-made copy of its archive

**Found** in 0.3.0's own manual, and shown by a tester, which was a model (`admitted/half_made_archive_copy_is_adopted`).

**How it showed.** Nodes that were started on an unfinished copy wrote to it, and then refused the original. Neither had all cells.

**Cause.** The pulse is copied as early as any other object, and was all that a node asked of a place.

**Fix.** The archive has an empty object in `place/`, named after the directory's inodes or the endpoint, bucket and prefix. Where that name
does not fit, the committer stores no pulse until it has found every object that the log's roots and manifests name. Without a
pulse nothing counts as archived, so the original stays good. The check is repeated until the copy is whole.

Rejected: checking at every start. An original that has lost a pack would then stop all write-back.

**Cost.** One pass over the index after a move, and once after the upgrade to 0.4.0. If objects are really lost then, write-back
waits for the operator, and `status` names the object to create.

A first version left the endpoint out, and adopted a copy with the same bucket and prefix elsewhere. Adding it
[broke nodes that reach one bucket by different URLs](endpoint-per-machine.md). Until a copy
is whole, reads of what it lacks fail with `DataLoss`.

**Tests.** `MovedArchive.*`. The script did not expect `flush` to wait on such a copy, as it does while the archive is away, and stopped
there. A copy of it that gives the flush up after 30 s passes: the original has every cell.

`test_a_half_made_copy_at_another_s3_endpoint_is_not_adopted` in `tests/cluster/test_last_copy.py` covers the endpoint.
