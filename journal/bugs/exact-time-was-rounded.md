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

**The default turned round.** A time still counted as a float if it came before the series' first float32, by index, or from C, C++ or Fortran, since only Python's appends noted exact times. Three ways to end that were weighed.

| Option | Why not, or why |
| --- | --- |
| Round once, on the way in, and keep no notes | It is the simplest. But a date would no longer read back as xarray reads it from its file, by up to 84 s in days since 1950. That breaks the promises of `to_upwell` and of a series, and the tests that hold them. |
| Note exact times in the C++ client, in every commit | It was built once. It takes 250 lines, and a barrier for each write by index to a time. |
| Note the floats, and let all else be exact | Chosen. Only Python can know of a float32, and it is there when one is stored. |

The note keeps its form. Its spans now cover all time but the runs of floats, so older clients read it rightly, and a time that anybody else writes before or after those is exact. When an array takes floats that it has not had, its stored times keep the meaning that they had. Appended files now note their floats too. A new float64 coordinate says that it has none, which tells it from one of 0.5.0.

A second tester, also a model, then found two gaps. A float32 coordinate noted no exact times, so they passed for floats once it was widened. And an opened dataset carried only the note of its floats, so a copy took all its times for those. Both now keep the spans.

**Cost.** An append of float32 times that are not round edits the note, and reads the stored times. Float32 times that a client of 0.7.0 appends to such a series count as exact, so a later upsert of that hour is refused or stays apart.

**Between two floats.** An exact time that was written by index, or by a rerun from C, C++ or Fortran, between two float32 times still counted as a float. We had thought that the note would have to list each float.
It need only list those exact times, which are rare. The C++ client now takes each new time that would be misread out of the note, in the commit that stores it. A number that is stored already keeps its meaning, so a rerun may write its floats again.
Python marks the writes whose times it has judged itself. Only a write of a time that would be misread costs more: it reads the stored times, and fails with `kShapeChanged` if another client edits the note just then.

**Open.** In a series of an older release, an exact time that came first has the same bytes and notes as a float, so no rule can tell them apart. To refuse each upsert that matches only by rounding would refuse all of that series' real floats.

**Tests.** `test_exact_times_stay_apart_after_float32_days` and all after it in `test_equal_times.py`. `test_an_older_releases_exact_time_is_not_taken_for_a_float` is expected to fail.
