# After a restart from before the window, appends were acknowledged and not stored

**Found** by a tester, which was a model, in 0.5.0.

**How it showed.** A run with a window restarted from an expired step with daily output in place of 6-hourly. Its next 19 appends succeeded and stored nothing,
though ten had later times than any before.

**Cause.** An append took any expired index, since "its cells would have expired". That holds only for a time that has expired.

**Fix.** A time takes an expired index only if it lies between the least and the greatest expired time. Any other goes to the first step past them. C and Fortran name the index themselves, and get `Dropped`.
An expired time goes beside the old times nearest to it, or the steps that are passed over later would leave the coordinate out of order.

**Left.** One append of many steps, of which only the first few have expired, can still leave passed-over times out of order. `published=True` and exports do not show those.

**Cost.** None, outside such a restart.

**Tests.** `test_a_restart_from_before_the_window_stores_all_times_that_have_not_expired`. A case of `test_restart_after_drop.py` had expected the loss: hour 21, after the
last expired hour 18, was to be thrown away. It expects that hour to be stored, and hour 15 took over the old case.
