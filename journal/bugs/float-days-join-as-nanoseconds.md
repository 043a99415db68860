# Files that count fractions of days in float32 were joined in nanoseconds

**Found** by a tester, which was a model.

**How it shows.** Each file counts hours as float32 days from its own date. xarray reads the second hour as 01:00:00.000107288, so the series is stored as int64 nanoseconds.
xarray gives the right dates. But OPeNDAP refuses the variable, and CDO, which does not know those units, cannot read the dates of an export.

**Tried.** Counting float64 days from the first file's date. Of 24 hourly times, xarray then read 6 otherwise after 30 days, by 1 ns, and 16 after ten years, by up to 31 ns.
A series promises the values that xarray reads from each file alone, and appends compare them exactly, so that was not adopted. Rounding to seconds would change more.

**Fix.** Such dates, and only they, become float64 seconds. Their fractions of a second are float32's errors, which dwarf the nanoseconds that change. They are told by their values, since a float64 variable may hold them too.
Doing so for all floats of days failed 5 of the random series, in one of which a real millisecond changed by 512 ns.

**Test.** `test_float32_days_are_joined_in_units_that_other_tools_know` in `tests/python/files/test_series.py`.
