# A delayed write kept the caller's buffer

A tester, which was a model, found it in 0.3.0 (`python/delayed_region_writes_reused_buffer`). Four regions from one
buffer all got the last one's cells.

**Cause.** With `compute=False`, NumPy cells that needed no encoding were kept by reference.

**Fix.** The delayed commit copies them, and the labels that it will compare again.

**Cost.** One copy in memory until it is computed.

**Test.** `test_a_delayed_write_keeps_the_cells_of_its_call` in `tests/python/datasets/test_values.py`.
