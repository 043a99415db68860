# Blocks read what other blocks had overwritten

**Found** in 0.3.0 by testers, which were models: `blocks_read_own_writes_reverse` and `blocks_read_own_writes_shift`.

**How it showed.** With `atomic=False`, a reversal or a shift of the dataset's own lazy cells gave wrong cells.

**Cause.** Each block committed by itself, before later ones had read.

**Fix.** Data that reads its own target [goes in one commit](dask-and-xarray.md), and so has a commit's limits.

**Test.** `test_blocks_never_read_what_other_blocks_have_overwritten` in `tests/python/test_neighbours.py`.
