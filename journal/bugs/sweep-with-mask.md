# A sweep over a mask gave the whole array

A tester, which was a model, found it in 0.3.0 (`python/sweep_with_mask_gives_whole_array`).

**Cause.** Each bool of the mask became an index, and `a[True]` is the whole array.

**Fix.** A sweep refuses a mask. It costs nothing else.

**Test.** `test_a_sweep_refuses_a_mask` in `tests/python/datasets/test_neighbours.py`.
