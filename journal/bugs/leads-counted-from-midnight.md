# A view showed a noon forecast twelve hours early

**Found by** a tester, which was a model (`times/best_shifts_a_noon_forecast_by_twelve_hours`). 0.5.0 has it too.

**How it showed.** Cycles were named by their day, and held what cfgrib gives: leads, a start at 12 UTC and valid times. The view's `time` contradicted the `valid_time` beside it.

**Cause.** Stored leads were always added to the date in the cycle's name.

**Fix.** They count from the part's own start: its `forecast_reference_time`, or else its valid times less its leads. That is the cycle's `init` if its parts agree. Lagged members, which had the same bug, line up by their valid times, with leads from the name, as parts with dates do.
A view is refused if those starts do not ascend with the names, as when a template's date was copied into each cycle. `drop_variables=` then makes it go by the names.

**Not chosen.** Refusing each start that differs from the name would leave no view of such a forecast.

**Cost.** One more small read at the opening of such a view. It was not timed.

**Tests.** The last two of `tests/python/test_views_of_parts.py`.

A [tester](../testers/part-fixes.md), which was a model, found that this fix doubled the hours of cycles that store their start as `float32` seconds since 1970. A stored date now counts as the cycle's name if its type cannot tell them apart. The test is `test_a_stored_date_that_only_misses_the_cycles_name_shifts_nothing`.
