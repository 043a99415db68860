# An append ignored the units of its times

**Found** by a tester, which was a model.

**How it showed.** A file in "days since" was appended step by step to a run in "hours since". Day 1 was stored as hour 1.

**Cause.** Only a value's indexes were compared as dates. A single time is no index, and the coordinate's own cells were not compared.

**Fix.** `Values`, through which all assignments and appends pass, refuses an xarray value whose units of time have another origin or length.

Spans of time and calendars are now compared too, in `test_a_handle_refuses_values_that_it_would_read_otherwise`.

**Test.** `test_a_time_in_other_units_is_refused`.
