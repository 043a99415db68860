# Two exports to one place mixed their cells

**Found** in 0.5.0 by testers, which were models. The manual admitted it for S3.

**How it showed.** Both exports ended well, and the store had cells of each. A second mirror in S3 took over from one that was still writing.

**Cause and fix.** See [Claiming a destination](../claiming-a-destination.md).

**Beside it.** A netCDF file went to S3 in parts of 5 MiB, of which an upload may have 10,000, so it failed past 48.8 GiB. The parts grow with the file. That was checked on the call,
and not with such an upload. Names that begin with `__`, or are all periods, went into Zarr, whose specification reserves them. They are refused, as the manual says of forbidden names. Renaming them in
silence would break the attributes that refer to them.

**Tests.** `tests/python/exports/test_export_places.py` and `test_buckets.py`. The tests of two exports in one folder now run whole exports. That of an overtaken mirror holds up a
chunk's request, since a mirror that merely pauses before its chunks writes none.
