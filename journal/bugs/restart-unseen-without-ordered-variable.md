# An open dataset missed a restart if no variable was ordered by time

**Found** before 0.4.0 by a tester, which was a model (`open-dataset-misses-restart-if-ordered-otherwise`).

**How it showed.** All variables had `order="member"`. After a restart, a dataset that was open gave hour 9's cells under hour 12.

**Cause.** To spare spatial axes, labels were remembered only for a dimension that orders a variable.

**Fix.** They are also remembered for every axis that holds times, and for any other of up to 100,000 labels. A longer axis without
times, which orders no variable, is still taken for a mesh.

**Cost.** Opening reads those coordinates once more, and dask's graphs carry them.

**Test.** `test_another_time_is_noticed_though_no_variable_is_ordered_by_it` in `tests/python/reruns/test_open_datasets.py`.
