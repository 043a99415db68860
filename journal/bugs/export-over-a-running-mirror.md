# An export over a running mirror mixed their cells

A tester, which was a model, found it with `testers/connectors/export_over_a_running_mirror_mixes_their_cells.py`. The export succeeded, and a tenth of its chunks were the mirror's.
An export claimed a name beside the store, and a mirror one within it.

In S3, an export of a store now takes the mirror's claim in place of its own. In a directory it keeps its own, since it renames the store, and also holds the mirror's
while it does so. A place that was empty is taken by a plain rename, which fails if a mirror has begun there. The mirror could not take the export's claim instead,
since it may lack the right to write beside its store, or have a whole bucket. An idle mirror in S3 holds no claim, so the export succeeds and the mirror's next update is refused.

The tester's lead held too: an export replaced a store with another group's mirror inside it. That is refused, as is a store with an Icechunk repository.

The tests are `tests/python/exports/test_export_over_mirror.py`, and `test_an_export_is_refused_amid_a_mirrors_update` in `test_buckets.py`.
