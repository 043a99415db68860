# A region overwrote a coordinate of other variables

A tester, which was a model, found it in 0.3.0 (`python/region_relabels_stations`). Variables that were not written came
to belong to other stations.

**Cause.** A region compared only the coordinates that are named after their dimension.

**Fix.** Every update goes through [one comparison](../updates.md#one-comparison), where the cost is too.

**Test.** `test_a_label_is_replaced_only_with_all_that_it_labels` in `tests/python/datasets/test_updates.py`.
