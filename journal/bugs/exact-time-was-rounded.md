# An exact time was rounded like a float32

**Found** by a tester, which was a model. [An earlier fix](one-hour-was-two-times.md) caused it.

**How it showed.** A series had once taken float32 days since 2000. Weeks later, an upsert of 00:23:00 overwrote the exact 00:22:30.

**Cause.** The note `rough` holds for the whole array, so `MeantTime` rounds each stored binary fraction of a day, even one that came exact.

**Fix.** A time halfway between two round ones stands for neither.

00:11:15 still counted as 00:11:00, so a second note, `exact`, now lists the spans of times that came exact and would be misread. Listing the rough times was rejected: every append would edit an attribute, and clients of 0.6.0 would not.

A round time halfway between two floats, such as 00:30 in minutes since 1970, is another matter, since that float may also be meant as it is. An upsert or append takes it for the round time only if all the series' floats are such times. The first test of this had the wrong hour, and could never have passed.

**Every way in.** At first only xarray's dates set that note. Now so do files, whether imported together or appended, and the numbers that Python appends, unless they are float32 or were read from it. A float32 coordinate that would round a file's
exact time is widened. A float64 may be a copy of a rough time, but we take it as it is: the error is then a step that stays apart or is refused, and never one that is overwritten.

Our first try noted every float64 that would be rounded, and five of 24 random series then held a time twice. Their clocks had drifted by up to 0.3 ms, and the note kept the drift. Such times are now left out.

**Every language.** The noting was Python's, so C, C++, Fortran and writes by index had none. It is now `src/api/exact_times.cpp`, which an append calls before it places its steps, and which every commit passes.
The default turned round with it: a written time is exact, unless the transaction says that it was a float32, which only Python can know. A write by index to a coordinate of dates costs one more barrier, since its handle may not have seen the note.
We first meant to say "was a float32" with a condition on the note, which needs no new field. A second append in the same commit would then have failed for ever.

**A time that came first.** When an array takes floats that it has not had before, its stored times that would now be misread are noted as exact, in the same commit. That is right only if the array's notes tell of every float32 that it has taken.
So a new coordinate is made with an empty note, and appended files now note their floats too, where the note does not cover them already. Stored times are no longer judged by the floats of the times that they are compared with.

**Left.** Releases up to 0.6.0 kept no list of floats. In their series an exact 00:11:15 and the float32 of 00:10 are the same bytes with the same attributes, so no rule can tell them apart. They count as floats, which is the common case.

**Tests.** `test_exact_times_stay_apart_after_float32_days` and the two after it, and the last four of `test_equal_times.py`.
