# Comparing a handle selected the whole array

A tester, which was a model, found it in 0.3.0 (`python/handle_comparison_overwrites_all_cells`). `a[a != ""] = "x"`
overwrote every cell.

**Cause.** Only comparisons with numbers were refused. Others gave a bool, and `a[True]` is the whole array.

**Fix.** They give an object that is true or false, but raises as an index or an array. Raising at once would break
`handle in list`, and refusing `a[True]` would break an index that NumPy takes.

**Cost.** A NumPy date or bool is no longer compared with the cells. Compare `a[...]`.

**Test.** `test_the_comparison_of_a_handle_is_no_index` in `tests/python/datasets/test_values.py`.
