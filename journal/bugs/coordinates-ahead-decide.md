# A coordinate that was stored first decided the group's steps

**Found** in the unreleased 0.4.0 by a tester, which was a model (`coordinate_first_makes_all_steps_published`).

**How it showed.** A run stored `time` and `lead(time)`, and then made `sst`. After step 0, `latest()` was 9, and a window freed the only step.

**Cause.** Any published array but the index made a group count as running, so the model's own variables were late, and only `lead` decided.

**Fix.** A group is running only once an array that is no coordinate, and no bounds of one, has published. A group's window does not begin
to move while it covers only such arrays.

Counting `lead` among the labels that never decide was rejected. A track's `lat(time)` looks the same, and its steps would then be published
before it was written.

**Cost.** A commit that adds variables to a running group reads that group's attributes once, and so does a window's first move.

**Test.** The first two tests of `tests/python/windows/test_joining.py`.
