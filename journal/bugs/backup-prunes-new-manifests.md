# After a whole cluster was put back, a backup deleted manifests that it had just copied

**Found** by a tester, which was a model, in the unreleased 0.4.0.

**How it shows.** A destination keeps a moment of a history that was then undone. Files are attached, and a later backup to that destination exits with 0.
It has no manifests, so `restore` fails for those arrays, and `up --from` refuses it.

**Cause.** Manifests were pruned by the oldest moment alone: an id below its counter, and not in its catalog, counted as gone. That assumed that ids
only grow. [The jump in ids](old-handle-after-put-back.md) made the undone history's ids higher in half of all cases.

**Fix.** A manifest goes only if its array is gone in every moment that is kept.

**Cost.** None that we know of.

**Test.** `test_a_backup_keeps_new_manifests_beside_a_moment_that_was_undone` in `tests/cluster/test_restored_clients.py`, which failed before.
