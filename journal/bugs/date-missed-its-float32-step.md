# A drop by date also freed the next hour

**Found** by a tester, which was a model.

**How it showed.** In float32 days, hour 25 is three milliseconds before 01:00, so a drop up to the hour 00 freed it. Exports chose steps in the same way.

**Cause.** Dates had a rounding of their own.

**Fix.** They use `MeantBy`, in `src/api/float_times.h`, as appends do.

**Test.** `tests/python/datasets/test_float_dates.py`.
