# `to_upwell` dropped the masks of dask's blocks

A tester, which was a model, found it in 0.3.0 (`python/to_upwell_unmasks_dask_blocks`). Land from delayed reads of
netCDF4 was stored as -999, or as 0 if packed.

**Cause.** The encoder called `np.asarray` on each block.

**Fix.** It encodes the other cells, and gives the masked ones the marker of missing cells.

**Cost.** Masked integers with no marker are refused. xarray would make floats of them, but the type is chosen before
any block is computed.

**Test.** `test_masked_blocks_of_dask_read_back_as_xarray_computes_them` in `tests/python/datasets/test_values.py`.
