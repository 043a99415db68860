# Text lost the zero bytes at its end

A tester, which was a model, found it in 0.3.0 (`files/zarr_import_cuts_trailing_zero_bytes`). A geometry of 21 bytes
came back with 13.

**Cause.** Text of varying length is stored at a fixed width, padded with zeros.

**Fix.** Choosing that width refuses a cell that ends with a zero.

**Cost.** Such an array cannot be imported, since the store has no type for it.

**Test.** `test_text_that_ends_with_a_zero_is_refused` in `tests/python/files/test_file_meanings.py`.
