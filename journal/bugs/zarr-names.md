# `/zarr` gave fill for a name with `#` or `?`

A tester, which was a model, found it in 0.3.0 (`files/zarr_serves_fill_for_names_with_hash`). The variable read as
NaN.

**Cause.** Clients put a listed name into the URL as it is. The path ended there, and 404 means fill.

**Fix.** The listing spells such names as in a URL.

**Cost.** The client shows that spelling, as it does with `/dap`.

**Test.** `test_names_that_a_url_would_cut_are_spelled_out` in `tests/python/serving/test_open_clients.py`.
