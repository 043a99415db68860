# An exact time was rounded like a float32 (partly open)

**Found** by a tester, which was a model. [An earlier fix](one-hour-was-two-times.md) caused it.

**How it showed.** A series had once taken float32 days since 2000. Weeks later, an upsert of 00:23:00 overwrote the exact 00:22:30.

**Cause.** The note `rough` holds for the whole array, so `MeantTime` rounds each stored binary fraction of a day, even one that came exact.

**Fix.** A time halfway between two round ones stands for neither.

00:11:15 still counted as 00:11:00, so a second note, `exact`, now lists the spans of times that came exact and would be misread. Listing the rough times was rejected: every append would edit an attribute, and clients of 0.6.0 would not.

A round time halfway between two floats, such as 00:30 in minutes since 1970, is another matter, since that float may also be meant as it is. An upsert or append takes it for the round time only if all the series' floats are such times. The first test of this had the wrong hour, and could never have passed.

**Every way in.** At first only xarray's dates set that note. Now so do files, whether imported together or appended, and the numbers that Python appends, unless they are float32 or were read from it. A float32 coordinate that would round a file's
exact time is widened. A float64 may be a copy of a rough time, but we take it as it is: the error is then a step that stays apart or is refused, and never one that is overwritten.

Our first try noted every float64 that would be rounded, and five of 24 random series then held a time twice. Their clocks had drifted by up to 0.3 ms, and the note kept the drift. Such times are now left out.

**Open.** A time that was stored before the series' first float32 cannot be told from a rough one, since 0.5.0 wrote no note. To tell them apart, each new coordinate would have to say that its notes are complete.
And C, C++ and Fortran append without a note, as does a write by index.

**Tests.** `test_exact_times_stay_apart_after_float32_days`, the two after it, and `test_an_exact_time_is_not_taken_for_a_float32_however_it_comes`. `test_an_exact_time_that_came_first_is_not_taken_for_a_float32` is expected to fail.
