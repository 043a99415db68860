# An unpickled snapshot never ended

**Found** in 0.3.0 by a tester, which was a model (`protocol/pickled_snapshot_never_ends`).

**How it showed.** After one copy of its handle, the snapshot was renewed for good, and pinned its cells.

**Cause.** The caches of unpickled sessions and handles held it.

**Fix.** For a snapshot without a name those caches are weak, and copies share the process's one hold, so the last of them
releases it.

**Cost.** A worker that has dropped all its copies opens the snapshot again for the next task.

**Test.** The second of `tests/python/arrays/test_inherited.py`.
