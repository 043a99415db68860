# Leads about files, Python and serving

The testers of 0.3.0, which were models, ended their notes with things that they had seen once. Those that were bugs have files `bug-NAME.md`.
The others were run again for 0.4.0.

| Lead | What it is |
| --- | --- |
| `--select` by the hour misses a float32 time that lies a moment early | Times are rounded to the millisecond, and five hours from such an axis each gave their own step. xarray missed one of them. A time that is further off lies in the hour before, as it does for xarray. |
| After `import --append` to a dataset with unwritten steps, `/published/dap` cannot be opened | The new steps go after the unwritten ones, which have their times. netCDF's client fetches small variables whole, and so meets steps that are not published. It is an error and no wrong value, and `#noprefetch` opens it, as the manual says. |
| `Array.reduce` masks the `missing_value` of an `_Unsigned` byte array, and xarray does not | The cell has the marker's bits, and xarray compares 255 with -1. `.upwell.sum()` gives xarray's answer. |
| With infinite cells, a weighted sum gives a number where xarray gives NaN | Only where such a cell's weight is zero. The nodes leave it out, as the manual says, and xarray multiplies it by zero. Matching that would take a second pass over every weighted reduction, to give a worse answer. This difference remains, and the manual names it. `std` agreed with xarray. |
| Integers with an integer `scale_factor` in `encoding` raise NumPy's `UFuncTypeError` | xarray's own `to_netcdf` raises the same. A float works. |
| `serve` keeps SQLite's WAL in the home directory | It [no longer has a database](serving.md#a-client-that-outlives-its-array). |
| `HTTP.USERAGENT` hides netCDF's client from the server | From reading, and not run. Such a client gets what others do, so it would take a reply that was cut short for a whole one. Nothing else in a request names it, and the manual now says not to set that. |
