# A time was converted without its bounds

A tester, which was a model, found it in 0.3.0 (`files/series_time_bounds_get_other_units`,
`files/append_corrupts_stored_time_bounds`). In monthly files, April lasted 30 seconds. An append did that to bounds
which were stored rightly.

**Cause.** Each variable's encoding was chosen alone, though bounds take the units of their time.

**Fix.** A time and its bounds or climatology get one scale if any of them must be converted, and an append copies all
of them or none. The bounds of durations inherit their units too. Bounds that are put beside another file's time keep
their own units.

**Cost.** Converting reads the times and the bounds twice.

**Test.** `test_a_time_and_its_bounds_are_converted_together`, and the two after it, in
`tests/python/files/test_file_meanings.py`.

Giving the bounds units of their own was not enough, since CDO ignores those.
