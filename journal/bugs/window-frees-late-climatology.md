# An ensemble's window freed a climatology that joined in any way but the plainest

**Found** by a tester, which was a model.

**How it showed.** A group with other dates lost its steps to the members' window if it came by `mode="a"`, had its times stored first or brought by a
ticket, published its newest step first, or had its dates in a coordinate that is no index.

**Cause.** Dates were compared only when a whole group was renamed, or a plain commit published step 0 or 1, and only those of the index.

**Fix.** They are also compared when arrays are moved in one by one, and when any commit or part first writes the dates of those steps. Dates under
another name count, as they do for an append.

**Cost.** Such a commit lists the groups above it. That was not timed.

C++'s `WriteAsync` was left out, and [fixed later](async-dates-are-not-compared.md).

**Test.** `test_a_window_goes_by_the_dates_however_a_group_joins` in `tests/python/windows/test_joining.py`.
