# Times in months or common years raised `KeyError`

**Found** by a tester, which was a model.

**How it showed.** `to_upwell` and `--append` raised `KeyError('months')` for "months since" in the 360-day calendar. "common_years since" did the same.

**Cause.** xarray decodes those units through cftime, but its encoder does not know them.

**Fix.** `_counted` has cftime count them. They must still read back as the same dates.

**Test.** `test_times_that_count_months_or_years_are_appended` in `tests/python/files/test_series.py`.
