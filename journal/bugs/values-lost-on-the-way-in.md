# Masks and large integers were lost on the way in

A tester, which was a model, found it in 0.3.0 (`python/masks_lost_in_lists_and_dask`,
`transaction_wraps_numpy_scalars`, `append_rounds_large_integers`). Masked arrays in a list or in dask were stored as
the numbers under their masks. A transaction stored `np.float64("nan")` as -2147483648. An append rounded `[2**63 + 1,
2**60 + 1]`.

**Cause.** Assignments, transactions and appends each called NumPy on the whole value, after looking only at its
outermost object.

**Fix.** `_values.Values` converts for all of them. It goes through lists, computes dask's arrays, keeps the masks that
`__array__` gives, leaves scalars to NumPy's checks, and copies for a transaction. An append casts item by item where
NumPy would make floats of integers. The random test found that NumPy checks a `DataArray` without dimensions as a
Python number, and not as a NumPy scalar, which the first version got wrong.

**Cost.** The types in a list are looked at once more. An appended list that mixes integers and floats is cast in
Python. Neither was timed.

**Tests.** `test_masked_cells_become_fill_in_any_container`, `test_scalars_and_lists_are_cast_as_numpy_casts_them` and
`test_an_append_keeps_the_integers_of_a_list` in `tests/python/datasets/test_values.py`.
