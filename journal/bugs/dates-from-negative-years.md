# A drop by date freed a year too much if times counted from a negative year

**Found** by a tester, which was a model, in the unreleased 0.4.0.

**How it showed.** With Julian dates, `days since -4713-01-01 12:00`, a drop up to the fourth day freed 369 steps, with no error.

**Cause.** Every calendar had a year 0. In CF's standard and Julian calendars there is none, so -4713 is one year later than we took it for.

**Fix.** Those two calendars skip the year 0 when they read or print a date, as cftime does. All commands that take dates share that code.

**Its neighbour.** The same tester saw that a `calendar` of bytes or a list counted as none, and so as the standard one. Dates are now refused for such a coordinate.

**Cost.** None.

**Test.** `test_dates_count_from_before_the_year_one_as_cftime_does` in `tests/python/windows/test_dropping.py`, whose four such cases failed before, as did
`test_a_calendar_that_is_not_text_is_not_taken_for_the_standard_one`.
