# A dataset that was opened with `published=True` gave withdrawn steps

**Found** before 0.4.0 by a tester, which was a model.

**How it showed.** After a restart, a dataset that was open already gave the cells of a withdrawn step, also while that step was half
written again.

**Cause.** Steps were selected only at the opening. A read looked for changed labels, and for nothing else.

**Fix.** A read raises `Dropped` for a step that has been withdrawn since, until it is published again. It is repeated if a restart
came between the cells and that check. A variable that is late, or ordered otherwise, also goes by one that the model publishes.
The check begins once the dataset is decoded, and spares the index, so that a restart does not fail the opening.

**Cost.** With `published=True`, each read of such a late or otherwise ordered variable asks the cluster once or twice more.

**Test.** The first four in `tests/python/reruns/test_open_datasets.py`.
