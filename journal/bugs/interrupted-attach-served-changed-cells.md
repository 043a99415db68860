# An interrupted attach served changed cells

**Found** by the manual's own admission, and shown in 0.5.0 by a tester, which was a model.

**How it showed.** `attach` was killed while it waited for checksums. A cell then changed while the file kept its times, and reads gave the new value, also in an older snapshot.

**Cause.** The name appeared before the checksums were taken.

**Fix.** A new dataset gets its checksums while it is still hidden. An append cannot do that, since those checksums belong to committed parts. So it gives the node that records its parts the time to put all checksums into them, at 4 MiB/s and for up to a day.

The first try refused a source whose checksums failed. The tests showed that one damaged chunk then kept a whole archive out, so that only warns. But the reading then stopped there, and later damage to the rest of that array could pass unseen. It now goes on, and reports the first damaged chunk at its end.

**Cost.** A large archive cannot be used until it has been read once. An attach that is interrupted reads it again.

**Test.** `test_a_large_source_has_its_checksums_as_soon_as_it_shows` in `tests/cluster/test_source_guards.py`. The tests of datasets without checksums skip that step, to get what 0.5.0 left.
