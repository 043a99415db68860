# A delayed replacement destroyed the dataset that it was to read

**Found** in 0.3.0 by a tester, which was a model (`admitted/lazy_replace_destroys_its_source` and
`python/persisted_source_replaced_before_read`).

**How it showed.** `to_upwell(mode="w", compute=False)` put its empty frame in place at once. Tasks that opened the dataset
by its name, or had been persisted, then read NaN or failed, and the old cells were gone.

**Cause.** The old dataset was kept only if a handle or a URL of it was found in the graph.

**Fix.** The burden of proof is turned round. The frame appears at once only if the graph holds nothing but data, the array
libraries' own code, and handles to other names. Otherwise the old dataset stays until the `Delayed` has run. It refuses
regions meanwhile, because they may be meant for the frame.

Rejected: always waiting, which breaks the frames that the manual describes. Swapping back when the `Delayed` starts comes
too late for persisted tasks.

**What was left** is in two later entries, on [later writes](put-off-replace-swallows-writes.md) and on
[persisted regions](persisted-region-reads-own-writes.md).

**Cost.** A frame over an old dataset must be made of plain arrays, as by `zeros_like`. Each write of a region costs one more
listing. A `Delayed` that is never computed blocks regions until the dataset is replaced, or the group that the error names
is deleted.

**Test.** `test_a_dataset_outlasts_whatever_may_read_it` and the test after it, in `tests/python/datasets/test_planned_writes.py`.
