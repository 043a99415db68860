# A served address showed other cells when it was opened again

**Found** in 0.3.0 by testers, which were models: `serve_dap_replaced_after_close` and `serve_dap_window_shifts_in_dask_worker`.

**How it showed.** xarray and dask's workers got new cells under the old dates.

**Cause.** A cookie stood for what a client had opened, but clients open an address again without saying so, and without the cookie.

**Fix.** [The address names what it shows](../serving.md). So a name that was used twice needs its `/at/VERSION` address, and a window's
address changes as it moves.

**Tests.** `test_an_address_never_shows_cells_under_other_labels` and `test_a_window_stays_where_its_address_says` in `tests/python/serving/test_serving.py`.
