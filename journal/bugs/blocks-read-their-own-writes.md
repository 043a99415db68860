# Blocks read what other blocks had overwritten

**Found** in 0.3.0 by testers, which were models: `blocks_read_own_writes_reverse` and `blocks_read_own_writes_shift`.

**How it showed.** With `atomic=False`, a reversal or a shift of the dataset's own lazy cells gave wrong cells.

**Cause.** Each block committed by itself, before later ones had read.

**Fix.** At first, data that showed its target in its graph went in one commit. Now all blocks go through
[a hidden copy](persisted-region-reads-own-writes.md).

**Test.** `test_blocks_never_read_what_other_blocks_have_overwritten` in `tests/python/datasets/test_neighbours.py`.
