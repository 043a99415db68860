# Series and tiles knew only the dates in an index

**Found** by a tester, which was a model.

**How it showed.** A series of 24-hour forecasts from GRIB gave the weather of 8 January for `datetime=2027-01-07`. A tile of NEMO's files showed the oldest step, and nothing could choose another.

**Cause.** The server took a dimension's own coordinate for its valid time, or else nothing. GRIB has the forecast's start there, and NEMO has zeros.

**Fix.** `dating.py` ranks the variables that may date a dimension, WRF's text among them. `datetime=`, the default of a tile and CoverageJSON's `t` go by the best, and CSV gains a column for it.
A parameter that is named after the dimension means what it did, which is why the coordinate was not simply replaced. If the variables of a series have two clocks, a request must name one in place of `datetime`.

**Test.** `test_dates_need_not_be_in_the_index`.
